package io.lazyrep.certifier.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class SegmentedLogTest {
  private static final int SEGMENT_BYTES = 4096;

  private final FaultyDisk disk = new FaultyDisk();
  @TempDir Path directory;

  /** Runs one test in a process of its own, for {@code InjectedFaultTest}. */
  public static void main(String[] arguments) throws IOException {
    SegmentedLogTest test = new SegmentedLogTest();
    test.directory = Path.of(arguments[0]);
    test.keepsAppendedEntriesThroughPowerLoss();
  }

  @Test
  void keepsAppendedEntriesThroughPowerLoss() throws IOException {
    try (SegmentedLog log = openLog()) {
      log.append(List.of(createEntry(1, 1, 100)));
    }
    disk.losePower(() -> true);
    try (SegmentedLog log = openLog()) {
      assertThat(log.getLastIndex()).as("the last index after a power loss").isEqualTo(1);
    }
  }

  /** Each cycle ends with a power loss that keeps random sectors of the last batch. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesListThroughTruncationsAndTornWrites(long seed) throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, StoredEntry> expected = new TreeMap<>();
    List<StoredEntry> tornBatch = List.of();
    for (int term = 1; term < 200; term += 10) {
      try (SegmentedLog log = openLog()) {
        tornBatch.stream()
            .filter(entry -> entry.id().index() <= log.getLastIndex())
            .forEach(entry -> expected.put(entry.id().index(), entry));
        assertContent(log, expected);
        for (int step = 0; step < 9; step++) {
          List<StoredEntry> batch = createBatch(log, term + step, random);
          log.append(batch);
          batch.forEach(entry -> expected.put(entry.id().index(), entry));
          long index = random.nextLong(expected.firstKey(), expected.lastKey() + 1);
          switch (random.nextInt(12)) {
            case 0 -> {
              log.truncatePrefix(index);
              expected.headMap(index).clear();
            }
            case 1, 2 -> {
              log.truncateSuffix(index);
              expected.tailMap(index, false).clear();
            }
            case 3 -> {
              log.reset(index + 5);
              expected.clear();
              log.append(List.of(createEntry(term, index + 5, 10)));
              expected.put(index + 5, createEntry(term, index + 5, 10));
            }
            default -> {}
          }
          assertContent(log, expected);
        }
        tornBatch = createBatch(log, term + 9, random);
        disk.ignoreSyncs();
        log.append(tornBatch);
      }
      disk.losePower(() -> random.nextInt(3) == 0);
    }
  }

  @Test
  void detectsFlippedBitInEveryByteBeforeLastBatch() throws IOException {
    try (SegmentedLog log = openLog()) {
      log.append(List.of(createEntry(1, 1, 8)));
      log.append(List.of(createEntry(1, 2, 8)));
    }
    Path file = listSegments().get(0);
    for (int offset = 0; offset < LogSegment.HEADER_BYTES + 8; offset++) {
      FaultyDisk.flipBit(file, offset);
      assertThatThrownBy(this::openLog, "offset %d", offset)
          .isInstanceOf(CorruptStorageException.class);
      FaultyDisk.flipBit(file, offset);
    }
  }

  @Test
  void detectsMissingSegment() throws IOException {
    try (SegmentedLog log = openLog()) {
      for (int index = 1; index <= 3; index++) {
        log.append(List.of(createEntry(1, index, SEGMENT_BYTES)));
      }
    }
    Files.delete(listSegments().get(1));
    assertThatThrownBy(this::openLog).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void prefixTruncationDeletesSegments() throws IOException {
    try (SegmentedLog log = openLog()) {
      for (int index = 1; index <= 3; index++) {
        log.append(List.of(createEntry(1, index, SEGMENT_BYTES)));
      }
      log.truncatePrefix(3);
      assertThat(listSegments()).hasSize(1);
      assertThat(log.readEntry(2)).isNull();
    }
  }

  private SegmentedLog openLog() throws IOException {
    return new SegmentedLog(directory, SEGMENT_BYTES, disk);
  }

  private List<Path> listSegments() throws IOException {
    return RecordFiles.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(LogSegment.SUFFIX))
        .toList();
  }

  private static void assertContent(SegmentedLog log, NavigableMap<Long, StoredEntry> expected)
      throws IOException {
    assertThat(log.getLastIndex()).isEqualTo(expected.isEmpty() ? 0 : expected.lastKey());
    for (StoredEntry entry : expected.values()) {
      StoredEntry actual = log.readEntry(entry.id().index());
      assertThat(actual.id()).isEqualTo(entry.id());
      assertThat(actual.data()).isEqualTo(entry.data());
    }
  }

  private static List<StoredEntry> createBatch(SegmentedLog log, long term, Random random) {
    return LongStream.rangeClosed(1, random.nextInt(1, 5))
        .mapToObj(number -> createEntry(term, log.getLastIndex() + number, random.nextInt(1500)))
        .toList();
  }

  private static StoredEntry createEntry(long term, long index, int byteCount) {
    byte[] data = new byte[byteCount];
    new Random(term * 1_000_003 + index).nextBytes(data);
    return new StoredEntry(new EntryId(term, index), 1, data);
  }
}
