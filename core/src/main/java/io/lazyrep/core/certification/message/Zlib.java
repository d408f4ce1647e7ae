package io.lazyrep.core.certification.message;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The compression of the messages that a certifier sends to many nodes. */
final class Zlib {
  private static final int BUFFER_BYTES = 16 << 10;

  private Zlib() {}

  static byte[] compress(byte[] content) {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream output = new DeflaterOutputStream(data, deflater, BUFFER_BYTES)) {
      output.write(content);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      deflater.end();
    }
    return data.toByteArray();
  }

  /** Throws if {@code data} is corrupt, or expands beyond {@code maxBytes}. */
  static byte[] decompress(byte[] data, int maxBytes) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(data))) {
      byte[] content = input.readNBytes(maxBytes + 1);
      if (content.length > maxBytes) {
        throw new IOException("compressed records expand beyond " + maxBytes + " bytes");
      }
      return content;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
