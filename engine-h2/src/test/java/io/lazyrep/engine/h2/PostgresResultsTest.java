package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresResultsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"postgres-results.txt", "postgres-analysis.txt", "postgres-migrations.txt"})
  void givesPostgresResultsOrRefuses(String fileName, @TempDir Path directory) throws IOException {
    List<String> lines =
        Files.readAllLines(Path.of("src/test/resources", fileName)).stream()
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .toList();
    assertThat(lines).isNotEmpty();
    SoftAssertions softly = new SoftAssertions();
    Map<String, String> checksums;
    try (TestEngine database = new TestEngine(directory)) {
      for (int i = 0; i < lines.size(); i += 2) {
        String actual = database.execute(lines.get(i));
        softly
            .assertThat(actual)
            .as("%s [%s]", lines.get(i), database.lastErrorText)
            .isEqualTo(lines.get(i + 1).substring(2));
      }
      checksums = database.computeChecksums();
    }
    softly.assertAll();
    try (TestEngine restarted = new TestEngine(directory)) {
      assertThat(restarted.computeChecksums()).isEqualTo(checksums);
    }
  }
}
