package io.lazyrep.dispatcher.changestream;

import io.lazyrep.pgwire.ReplicationMessages;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether the consumer has only the start of a row's message, and lets another replica
 * complete it. That replica sends the whole row again, after the messages that introduce it. No
 * response ends inside the header of a message.
 */
final class FragmentTracker {
  /** The types of pgoutput's Begin, Relation and Type messages. */
  private static final String INTRODUCTION_TYPES = "BRY";

  /** The sent part of one message. The checksum omits the header, which has the time. */
  private static final class Prefix {
    final int messageLength;
    final CRC32C checksum = new CRC32C();
    int length = ReplicationMessages.DATA_HEADER_BYTES;

    Prefix(int messageLength) {
      this.messageLength = messageLength;
    }

    /** Takes {@code bytes} from {@code offset} up to {@code maxLength}, and returns their end. */
    int extend(byte[] bytes, int offset, int maxLength) {
      int count = Math.min(bytes.length - offset, maxLength - length);
      checksum.update(bytes, offset, count);
      length += count;
      return offset + count;
    }
  }

  /** Null between two messages. */
  private @Nullable Prefix sent;

  /** What the current replica has repeated of {@code sent}. */
  private @Nullable Prefix repeated;

  private boolean isRepeating;

  boolean isInsideMessage() {
    return sent != null;
  }

  /** Must precede the first response of each replica. */
  void beginSource() {
    isRepeating = sent != null;
    repeated = null;
  }

  /**
   * Returns the part of {@code bytes} that the consumer lacks, or null if the replica's message
   * differs from the one that the consumer has begun.
   */
  byte @Nullable [] selectNewBytes(byte[] bytes) {
    int offset = 0;
    if (isRepeating && sent != null) {
      while (repeated == null && offset < bytes.length) {
        int length = readMessageLength(bytes, offset);
        if (INTRODUCTION_TYPES.indexOf(bytes[offset + ReplicationMessages.DATA_HEADER_BYTES])
            >= 0) {
          offset += length;
        } else if (length == sent.messageLength) {
          repeated = new Prefix(length);
          offset += repeated.length;
        } else {
          return null;
        }
      }
      if (repeated != null) {
        offset = repeated.extend(bytes, offset, sent.length);
        isRepeating = repeated.length < sent.length;
        if (!isRepeating && repeated.checksum.getValue() != sent.checksum.getValue()) {
          return null;
        }
      }
    }
    recordSentBytes(bytes, offset);
    return offset == 0 ? bytes : Arrays.copyOfRange(bytes, offset, bytes.length);
  }

  private void recordSentBytes(byte[] bytes, int startOffset) {
    int offset = startOffset;
    while (offset < bytes.length) {
      if (sent != null) {
        offset = sent.extend(bytes, offset, sent.messageLength);
        sent = sent.length < sent.messageLength ? sent : null;
      } else if (readMessageLength(bytes, offset) <= bytes.length - offset) {
        offset += readMessageLength(bytes, offset);
      } else {
        sent = new Prefix(readMessageLength(bytes, offset));
        offset += sent.length;
      }
    }
  }

  /** Includes the type byte. */
  private static int readMessageLength(byte[] bytes, int offset) {
    return 1 + ByteBuffer.wrap(bytes).getInt(offset + 1);
  }
}
