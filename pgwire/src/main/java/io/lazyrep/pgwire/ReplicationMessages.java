package io.lazyrep.pgwire;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The messages that carry a replication stream. */
public final class ReplicationMessages {
  /** What {@link #beginData} writes. */
  public static final int DATA_HEADER_BYTES = WireFormat.HEADER_BYTES + 1 + 3 * Long.BYTES;

  private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  /** A consumer's status. {@code flushedLsn} is 0 if it confirms nothing. */
  public record Feedback(long flushedLsn, boolean requestsReply) {}

  private ReplicationMessages() {}

  /** Returns PostgreSQL's form of {@code time}. */
  public static long toTimestamp(Instant time) {
    return ChronoUnit.MICROS.between(EPOCH, time);
  }

  public static void writeCopyBothResponse(ByteBuf output) {
    int lengthIndex = WireFormat.beginMessage(output, 'W');
    output.writeByte(0).writeShort(0);
    WireFormat.endMessage(output, lengthIndex);
  }

  /** Starts an XLogData message, and returns the index for {@link WireFormat#endMessage}. */
  public static int beginData(ByteBuf output, long lsn, long sendTimestamp) {
    int lengthIndex = WireFormat.beginMessage(output, 'd');
    output.writeByte('w').writeLong(lsn).writeLong(lsn).writeLong(sendTimestamp);
    return lengthIndex;
  }

  public static void writeKeepalive(
      ByteBuf output, long endLsn, Instant sendTime, boolean requestsReply) {
    int lengthIndex = WireFormat.beginMessage(output, 'd');
    output.writeByte('k').writeLong(endLsn).writeLong(toTimestamp(sendTime));
    output.writeBoolean(requestsReply);
    WireFormat.endMessage(output, lengthIndex);
  }

  /** Reads the body of a consumer's CopyData. Hot standby feedback confirms nothing. */
  public static Feedback readFeedback(ByteBuf body) {
    int type = body.isReadable() ? body.readByte() : 0;
    if (type == 'h') {
      return new Feedback(0, false);
    } else if (type != 'r' || body.readableBytes() < 4 * Long.BYTES + 1) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid standby message");
    }
    long flushedLsn = body.skipBytes(Long.BYTES).readLong();
    return new Feedback(flushedLsn, body.skipBytes(2 * Long.BYTES).readBoolean());
  }
}
