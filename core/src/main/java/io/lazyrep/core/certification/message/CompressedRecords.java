package io.lazyrep.core.certification.message;

import io.lazyrep.core.codec.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Consecutive records in the zlib format. Only the stream uses it: records are stored as is. */
public record CompressedRecords(byte[] data) {
  /** The limit on the encoded records before compression. */
  public static final int MAX_BYTES = 1 << 20;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final Codec<Content> CODEC = Codec.of(Content.class);

  /** The encoded form before compression. */
  public record Content(List<LogRecord> records) {}

  public static CompressedRecords compress(List<LogRecord> records) {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream output = new DeflaterOutputStream(data, deflater, BUFFER_BYTES)) {
      output.write(CODEC.encode(new Content(records)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      deflater.end();
    }
    return new CompressedRecords(data.toByteArray());
  }

  /** Throws if {@code data} is corrupt, or expands beyond {@link #MAX_BYTES}. */
  public List<LogRecord> decompress() {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(data))) {
      byte[] encoded = input.readNBytes(MAX_BYTES + 1);
      if (encoded.length > MAX_BYTES) {
        throw new IOException("compressed records expand beyond " + MAX_BYTES + " bytes");
      }
      return CODEC.decode(encoded).records();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
