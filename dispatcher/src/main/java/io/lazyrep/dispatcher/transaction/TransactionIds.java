package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.dispatcher.freshness.VersionVector;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Issues transaction and session ids, and converts transaction ids to and from the text that
 * clients see. A status query aborts an undecided id, so the text carries an authentication code: a
 * client can name only the ids that it was given.
 */
public final class TransactionIds {
  public static final int MAX_TEXT_LENGTH = 4 * 16 + 3;

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int CODE_BYTES = 8;

  private final long issuer;
  private final VersionVector versions;
  private final Mac mac;
  private long sequence;

  TransactionIds(long issuer, VersionVector versions, String clusterSecret) {
    this.issuer = issuer;
    this.versions = versions;
    try {
      mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(
          new SecretKeySpec(
              ("transaction id " + clusterSecret).getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", exception);
    }
  }

  public SessionId createSessionId() {
    return new SessionId(issuer, ++sequence);
  }

  /** Call it after a barrier, so that the certifier's window covers the origin version. */
  public TransactionId createTransactionId() {
    return new TransactionId(versions.getCommittedVersion(), issuer, ++sequence);
  }

  public String format(TransactionId id) {
    String fields =
        Long.toHexString(id.originVersion())
            + "-"
            + Long.toHexString(id.issuer())
            + "-"
            + Long.toHexString(id.sequence());
    return fields + "-" + HexFormat.of().formatHex(mac.doFinal(toBytes(fields)), 0, CODE_BYTES);
  }

  /** Throws a SqlErrorException unless a dispatcher of this cluster produced {@code text}. */
  public TransactionId parse(String text) {
    if (text.matches("([0-9a-f]{1,16}-){3}[0-9a-f]{16}")) {
      long[] fields =
          Arrays.stream(text.split("-")).mapToLong(HexFormat::fromHexDigitsToLong).toArray();
      TransactionId id = new TransactionId(fields[0], fields[1], fields[2]);
      if (MessageDigest.isEqual(toBytes(format(id)), toBytes(text))) {
        return id;
      }
    }
    throw new SqlErrorException(
        new SqlError(
            "22023",
            "the argument is not a transaction id of this cluster",
            null,
            "Pass the result of lazyrep.transaction_id(), or the id in the detail of an 08007 error."));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
