package io.lazyrep.engine.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelationSizesTest {
  @TempDir Path directory;
  private Path data;

  @BeforeEach
  void truncateFileAfterShutdown() throws IOException {
    data = directory.resolve("data");
    Files.createDirectories(data.resolve("base/5"));
    Files.createDirectories(data.resolve("global"));
    Files.writeString(data.resolve("global/pg_control"), "shut down");
    Files.writeString(data.resolve("base/notes"), "not a database");
    Files.write(data.resolve("base/5/16384"), new byte[16384]);
    RelationSizes.writeSizes(data);
    Files.write(data.resolve("base/5/16384"), new byte[8192]);
  }

  @Test
  void truncatedFileFailsEveryCheck() {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> RelationSizes.checkSizes(data))
          .hasMessageContaining("16384 has 8192 bytes, but had 16384");
    }
  }

  @Test
  void ignoresSizesAfterAnotherServerRun() throws IOException {
    Files.writeString(data.resolve("global/pg_control"), "shut down again");
    RelationSizes.checkSizes(data);
    assertThat(directory.resolve("relation-sizes")).doesNotExist();
  }

  @Test
  void ignoresCorruptRecord() throws IOException {
    Files.writeString(directory.resolve("relation-sizes"), "corrupt content");
    RelationSizes.checkSizes(data);
    assertThat(directory.resolve("relation-sizes")).doesNotExist();
  }
}
