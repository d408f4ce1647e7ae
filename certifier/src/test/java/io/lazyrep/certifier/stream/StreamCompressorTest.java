package io.lazyrep.certifier.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.certification.message.CompressedRecords;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.StreamResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamCompressorTest {
  private static final LogCursor NEXT = new LogCursor(8, 0);

  private final StreamCompressor compressor = new StreamCompressor(true);

  @Test
  void compressesTheNewestRecordsOnceForAllSubscribers() {
    List<LogRecord> records = createRecords("seats", 1000);
    var first = (StreamResponse.Compressed) compressor.createMessage(1, records, NEXT, 7);
    var second = (StreamResponse.Compressed) compressor.createMessage(2, records, NEXT, 7);
    List<LogRecord> others = createRecords("order", 1000);
    var third = (StreamResponse.Compressed) compressor.createMessage(2, others, NEXT, 7);

    assertThat(first.records().data()).hasSizeLessThan(500).isSameAs(second.records().data());
    assertThat(second.decompress())
        .usingRecursiveComparison()
        .isEqualTo(new StreamResponse.Records(2, records, NEXT));
    assertThat(third.decompress().records().get(0).payload()).isEqualTo(others.get(0).payload());
  }

  @Test
  void sendsShortLongAndOldRecordsAsTheyAre() {
    assertThat(
            List.of(
                compressor.createMessage(1, createRecords("seats", 10), NEXT, 7),
                compressor.createMessage(1, createRecords("seats", 50_000), NEXT, 7),
                compressor.createMessage(1, createRecords("seats", 1000), NEXT, 8)))
        .hasOnlyElementsOfType(StreamResponse.Records.class);
  }

  @Test
  void refusesToExpandBeyondTheLimit() {
    var compressed = CompressedRecords.compress(createRecords("x", CompressedRecords.MAX_BYTES));

    assertThatThrownBy(compressed::decompress).hasMessageContaining("expand beyond");
  }

  private static List<LogRecord> createRecords(String text, int repeatCount) {
    return List.of(
        new LogRecord(
            5, 7, 0, 1, false, text.repeat(repeatCount).getBytes(StandardCharsets.UTF_8)));
  }
}
