package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an engine with the table {@code t}, which holds the rows 1 and 2. */
abstract class EngineTest {
  @TempDir Path directory;
  TestEngine database;

  @BeforeEach
  void startEngine() {
    database = new TestEngine(directory);
    database.executeSuccessfully(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)");
  }

  @AfterEach
  void stopEngine() {
    database.close();
  }

  /** Returns the data rows of a formatted result. */
  static List<String> getRows(String result) {
    List<String> parts = List.of(result.split(" \\| ", -1));
    assertThat(parts).hasSizeGreaterThan(1);
    return parts.subList(1, parts.size() - 1);
  }
}
