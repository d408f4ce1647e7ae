package io.lazyrep.certifier.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.certification.message.CompressedRecords;
import io.lazyrep.core.certification.message.LogRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamCompressorTest {
  private final StreamCompressor compressor = new StreamCompressor(true, 10_000);

  @Test
  void compressesEachRecordOnceWhileItIsWithinTheCapacity() {
    LogRecord first = createRecord("seats", 1000, 1);
    LogRecord second = createRecord("order", 1000, 1);
    CompressedRecords compressed = compressor.compress(first);

    assertThat(compressed.data()).hasSizeLessThan(500);
    assertThat(compressed.decompress()).usingRecursiveComparison().isEqualTo(List.of(first));
    assertThat(compressor.compress(second).decompress().get(0).payload())
        .isEqualTo(second.payload());
    assertThat(compressor.compress(first)).isSameAs(compressed);

    compressor.compress(createRecord("holds", 1000, 1));
    assertThat(compressor.compress(first)).isNotSameAs(compressed);
  }

  @Test
  void skipsShortRecordsAndPartsOfLargeWritesets() {
    assertThat(compressor.isCompressible(createRecord("seats", 1000, 2))).isTrue();
    assertThat(compressor.isCompressible(createRecord("seats", 10, 1))).isFalse();
    assertThat(compressor.isCompressible(createRecord("seats", 1000, 4))).isFalse();
  }

  @Test
  void refusesToExpandBeyondTheLimit() {
    var compressed = compressor.compress(createRecord("x", CompressedRecords.MAX_BYTES, 1));

    assertThatThrownBy(compressed::decompress).hasMessageContaining("expand beyond");
  }

  private static LogRecord createRecord(String text, int repeatCount, int partCount) {
    return new LogRecord(
        5, 7, 0, partCount, false, text.repeat(repeatCount).getBytes(StandardCharsets.UTF_8));
  }
}
