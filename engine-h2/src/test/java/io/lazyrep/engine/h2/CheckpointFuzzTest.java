package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.fuzz.Mutator;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.h2.storage.CheckpointFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterProperty;

class CheckpointFuzzTest {
  private final Path directory = Files.createTempDirectory("lazyrep-fuzz-");
  private final Path file = directory.resolve(H2Engine.CHECKPOINT_FILE_NAME);
  private final byte[] validBytes;

  CheckpointFuzzTest() throws IOException {
    TestEngine database = new TestEngine(directory);
    database.executeSuccessfully(
        "CREATE TABLE t (id serial PRIMARY KEY, name text UNIQUE); INSERT INTO t (name) VALUES ('a'), (NULL)");
    database.close();
    validBytes = Files.readAllBytes(file);
  }

  @AfterProperty
  void deleteFiles() throws IOException {
    RecordFiles.deleteTree(directory);
  }

  @Property(tries = 3000)
  void reportsEveryDamagedCheckpointAsCorrupt(@ForAll Random random) throws IOException {
    byte[] bytes = Mutator.mutateBytes(validBytes, random);
    Files.write(file, bytes);
    // Bytes after the last row are never read.
    if (Arrays.equals(
        Arrays.copyOf(bytes, Math.min(bytes.length, validBytes.length)), validBytes)) {
      assertThat(CheckpointFile.read(file, TestEngine.CLUSTER_ID).getPosition().version())
          .isEqualTo(1);
    } else {
      assertThatThrownBy(() -> CheckpointFile.read(file, TestEngine.CLUSTER_ID))
          .isInstanceOf(CheckpointFile.CorruptionException.class);
    }
  }
}
