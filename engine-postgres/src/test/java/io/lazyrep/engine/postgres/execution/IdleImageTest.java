package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleImageTest {
  /** The end of the base copy switches the WAL segment, and nothing then writes to the next one. */
  @Test
  void everyFinalFileOfAnIdleServerIsReadable(@TempDir Path directory) throws IOException {
    try (TestReplica replica = new TestReplica(directory, Map.of())) {
      EngineImage image = replica.await(replica.engine::openImage);
      replica.await(image::endBaseCopy);
      replica.await(image::capture);
      List<ImageFile> files = replica.await(image::listFinalFiles);
      assertThat(files).anyMatch(file -> file.path().contains("pg_wal"));
      for (ImageFile file : files) {
        assertThat(image.readRange(file.path(), 0, 64)).hasSize(64);
      }
    }
  }
}
