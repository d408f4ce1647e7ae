package io.lazyrep.core.certification.message;

import io.lazyrep.core.codec.Codec;
import java.util.List;

/** Consecutive records in the zlib format. Only the stream uses it: records are stored as is. */
public record CompressedRecords(byte[] data) {
  /** The limit on the encoded records before compression. */
  public static final int MAX_BYTES = 1 << 20;

  private static final Codec<Content> CODEC = Codec.of(Content.class);

  /** The encoded form before compression. */
  public record Content(List<LogRecord> records) {}

  public static CompressedRecords compress(List<LogRecord> records) {
    return new CompressedRecords(Zlib.compress(CODEC.encode(new Content(records))));
  }

  /** Throws if {@code data} is corrupt, or expands beyond {@link #MAX_BYTES}. */
  public List<LogRecord> decompress() {
    return CODEC.decode(Zlib.decompress(data, MAX_BYTES)).records();
  }
}
