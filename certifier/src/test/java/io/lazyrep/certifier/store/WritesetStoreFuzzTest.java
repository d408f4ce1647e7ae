package io.lazyrep.certifier.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.storage.FileOpener;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.fuzz.Mutator;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WritesetStoreFuzzTest {
  private static final int LAST_VERSION = 12;
  private static final int SEGMENT_BYTES = 500;

  @Property(tries = 200)
  void returnsOnlyIntactRecordsAndReportsTheRestAsGaps(@ForAll Random random) throws IOException {
    checkDamagedStore(bytes -> Mutator.mutateBytes(bytes, random), random.nextBoolean());
  }

  @Example
  void detectsARecordThatIsMissingBetweenIntactOnes() throws IOException {
    checkDamagedStore(
        bytes -> {
          int recordBytes = 2 * Integer.BYTES + ByteBuffer.wrap(bytes).getInt();
          System.arraycopy(bytes, 2 * recordBytes, bytes, recordBytes, recordBytes);
          return bytes;
        },
        false);
  }

  private static void checkDamagedStore(UnaryOperator<byte[]> damage, boolean isUnsealed)
      throws IOException {
    Path root = Files.createTempDirectory("lazyrep-fuzz-");
    try {
      Path directory = root.resolve("writesets");
      try (WritesetStore store = new WritesetStore(directory, SEGMENT_BYTES, FileOpener.DEFAULT)) {
        store.appendRecords(
            LongStream.rangeClosed(1, LAST_VERSION)
                .mapToObj(WritesetStoreFuzzTest::createRecord)
                .toList());
      }
      Path file = RecordFiles.listDirectory(directory).get(0);
      Files.write(file, damage.apply(Files.readAllBytes(file)));
      if (isUnsealed) {
        Files.move(
            file, file.resolveSibling(file.getFileName().toString().replaceFirst("-.*", ".open")));
      }
      try (WritesetStore store = new WritesetStore(directory, SEGMENT_BYTES, FileOpener.DEFAULT)) {
        for (long version = 1; version <= LAST_VERSION; version++) {
          List<LogRecord> records =
              store.readRecords(new LogCursor(version, 0), new WritesetStore.Bookmark());
          assertThat(store.findGap(version, version).isPresent()).isEqualTo(records.isEmpty());
          assertThat(records)
              .usingRecursiveComparison()
              .isEqualTo(
                  LongStream.range(version, version + records.size())
                      .mapToObj(WritesetStoreFuzzTest::createRecord)
                      .toList());
        }
      }
    } finally {
      RecordFiles.deleteTree(root);
    }
  }

  /** All records have one size, so a deleted or repeated range can be exactly a record. */
  private static LogRecord createRecord(long version) {
    return new LogRecord(
        version,
        version,
        0,
        1,
        false,
        "%030d".formatted(version).getBytes(StandardCharsets.US_ASCII));
  }
}
