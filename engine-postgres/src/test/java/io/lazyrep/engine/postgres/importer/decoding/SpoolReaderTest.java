package io.lazyrep.engine.postgres.importer.decoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolReaderTest {
  @Test
  void deliversEachChangeOnceWhereverTheWriterWasKilled(@TempDir Path parent) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(encodeTransaction(100, "a", "b\n"));
    stream.write(encodeTransaction(200, "c", "d", "e"));
    byte[] bytes = stream.toByteArray();
    for (int length = 0; length <= bytes.length; length++) {
      Path directory = Files.createDirectory(parent.resolve("length-" + length));
      Files.write(directory.resolve("1.changes"), Arrays.copyOf(bytes, length));
      List<String> values = new ArrayList<>();
      SpoolPosition position = readValues(directory, SpoolPosition.START, values);
      Files.write(directory.resolve("2.changes"), bytes);
      readValues(directory, position, values);
      assertThat(values).as("length %d", length).containsExactly("a", "b\n", "c", "d", "e");
    }
  }

  @Test
  void deliversEachChangeOnceWhereverAPowerLossLeftZeros(@TempDir Path parent) throws IOException {
    String longValue = "x".repeat(600);
    byte[] bytes = encodeTransaction(100, "a", longValue, "b");
    for (int offset = 0; offset <= bytes.length; offset++) {
      Path directory = Files.createDirectory(parent.resolve("offset-" + offset));
      byte[] damaged = Arrays.copyOf(bytes, Math.max(bytes.length, offset + 512));
      Arrays.fill(damaged, offset, offset + 512, (byte) 0);
      Files.write(directory.resolve("1.changes"), damaged);
      List<String> values = new ArrayList<>();
      SpoolPosition position = readValues(directory, SpoolPosition.START, values);
      Files.write(directory.resolve("2.changes"), bytes);
      readValues(directory, position, values);
      assertThat(values).as("offset %d", offset).containsExactly("a", longValue, "b");
    }
  }

  @Test
  void waitsForTheRestOfAValueThatExceedsItsBuffer(@TempDir Path directory) throws IOException {
    String value = "x".repeat(5 << 20);
    byte[] bytes = encodeTransaction(100, value);
    Path file = Files.write(directory.resolve("1.changes"), Arrays.copyOf(bytes, 3 << 20));
    try (SpoolReader reader = new SpoolReader(directory, SpoolPosition.START)) {
      assertThat(reader.readNext()).isNull();
      Files.write(
          file, Arrays.copyOfRange(bytes, 3 << 20, bytes.length), StandardOpenOption.APPEND);
      assertThat(reader.readNext()).isEqualTo(new SourceMessage.RowChange(1, null, List.of(value)));
    }
  }

  private static SpoolPosition readValues(Path directory, SpoolPosition start, List<String> values)
      throws IOException {
    try (SpoolReader reader = new SpoolReader(directory, start)) {
      while (reader.readNext() instanceof SourceMessage.RowChange change) {
        values.addAll(Objects.requireNonNull(change.newValues()));
      }
      return reader.getPosition();
    }
  }

  private static byte[] encodeTransaction(long commitLsn, String... insertedValues)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeBytes("B");
    output.writeLong(commitLsn);
    output.writeBytes("\0".repeat(12) + "\n");
    for (String value : insertedValues) {
      output.writeBytes("I\0\0\0\1N\0\1t");
      output.writeInt(value.length());
      output.writeBytes(value + "\n");
    }
    output.writeBytes("C" + "\0".repeat(25) + "\n");
    return bytes.toByteArray();
  }
}
