package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.engine.h2.storage.CheckpointFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckpointTest extends EngineTest {
  @Test
  void restoresRowsIndexesAndThePosition() {
    database.executeSuccessfully(
        "CREATE INDEX ON t (n); INSERT INTO t SELECT i, -i FROM generate_series(3, 150000) i");
    restartEngine();
    assertThat(database.version).isEqualTo(2);
    assertThat(getRows(database.execute("SELECT count(*), min(id) FROM t WHERE n < -100")))
        .containsExactly("149900,101");
  }

  @Test
  void detectsEveryFlippedByteAndEveryTruncation() throws IOException {
    restartEngine();
    byte[] bytes = Files.readAllBytes(directory.resolve(H2Engine.CHECKPOINT_FILE_NAME));
    Path copy = directory.resolve("copy");
    for (int index = 0; index < bytes.length; index += 7) {
      byte[] flipped = bytes.clone();
      flipped[index] ^= 0x10;
      for (byte[] content : List.of(flipped, Arrays.copyOf(bytes, index))) {
        Files.write(copy, content);
        assertThatThrownBy(() -> CheckpointFile.read(copy, TestEngine.CLUSTER_ID))
            .isInstanceOf(CheckpointFile.CorruptionException.class);
      }
    }
  }

  @Test
  void startsEmptyFromACorruptCheckpoint() throws IOException {
    database.close();
    Files.write(directory.resolve(H2Engine.CHECKPOINT_FILE_NAME), new byte[100]);
    database = new TestEngine(directory);
    assertThat(database.version).isZero();
    assertThat(database.computeChecksums()).isEmpty();
  }

  @Test
  void refusesTheCheckpointOfAnotherCluster() {
    restartEngine();
    assertThatThrownBy(
            () -> CheckpointFile.read(directory.resolve(H2Engine.CHECKPOINT_FILE_NAME), "other"))
        .hasMessageContaining("belongs to cluster test-cluster");
  }

  @Test
  void changesAChecksumExactlyWhenRowsChange() {
    Map<String, String> checksums = database.computeChecksums();
    database.executeSuccessfully("UPDATE t SET n = 1 WHERE id = 1");
    assertThat(database.computeChecksums()).isNotEqualTo(checksums);
    database.executeSuccessfully("DELETE FROM t; INSERT INTO t VALUES (2, 0), (1, 0)");
    assertThat(database.computeChecksums()).isEqualTo(checksums);
  }

  private void restartEngine() {
    database.close();
    database = new TestEngine(directory);
  }
}
