package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.writeset.TransactionId;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Issues transaction and session ids, and converts transaction ids to and from the text that
 * clients see. A status query aborts an undecided id, so the text carries an authentication code: a
 * client can name only the ids that it was given. During a rotation it has a code for each secret.
 */
public final class TransactionIds {
  public static final int MAX_TEXT_LENGTH = (3 + ClusterConfig.MAX_SECRETS) * 17 - 1;

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int CODE_BYTES = 8;

  private final long issuer;
  private final VersionVector versions;
  private final List<Mac> macs;
  private long sequence;
  private long sessionCount;

  public TransactionIds(long issuer, VersionVector versions, List<String> clusterSecrets) {
    this.issuer = issuer;
    this.versions = versions;
    macs = clusterSecrets.stream().map(TransactionIds::createMac).toList();
  }

  private static Mac createMac(String clusterSecret) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(
          new SecretKeySpec(
              ("transaction id " + clusterSecret).getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", exception);
    }
  }

  /** {@code processId} is 0 for a session without a client. */
  public SessionId createSessionId(int processId) {
    return new SessionId(issuer, (++sessionCount << Integer.SIZE) | processId);
  }

  /** Call it after a barrier, so that the certifier's window covers the origin version. */
  public TransactionId createTransactionId() {
    return new TransactionId(versions.getCommittedVersion(), issuer, ++sequence);
  }

  public String format(TransactionId id) {
    return formatFields(id) + "-" + String.join("-", computeCodes(id));
  }

  private static String formatFields(TransactionId id) {
    return Long.toHexString(id.originVersion())
        + "-"
        + Long.toHexString(id.issuer())
        + "-"
        + Long.toHexString(id.sequence());
  }

  private List<String> computeCodes(TransactionId id) {
    byte[] fields = toBytes(formatFields(id));
    return macs.stream()
        .map(mac -> HexFormat.of().formatHex(mac.doFinal(fields), 0, CODE_BYTES))
        .toList();
  }

  /** Throws a SqlErrorException unless a dispatcher of this cluster produced {@code text}. */
  public TransactionId parse(String text) {
    if (text.matches("[0-9a-f]{1,16}(-[0-9a-f]{1,16}){2}(-[0-9a-f]{16}){1,2}")) {
      List<String> parts = List.of(text.split("-"));
      long[] fields = parts.stream().mapToLong(HexFormat::fromHexDigitsToLong).toArray();
      TransactionId id = new TransactionId(fields[0], fields[1], fields[2]);
      for (String expected : computeCodes(id)) {
        if (parts.stream()
            .skip(3)
            .anyMatch(code -> MessageDigest.isEqual(toBytes(expected), toBytes(code)))) {
          return id;
        }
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
