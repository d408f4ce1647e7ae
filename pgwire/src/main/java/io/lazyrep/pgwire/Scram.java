package io.lazyrep.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
public final class Scram {
  public static final String MECHANISM = "SCRAM-SHA-256";

  private static final ScramMechanism SHA_256 = ScramMechanism.SCRAM_SHA_256;
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern VERIFIER =
      Pattern.compile("SCRAM-SHA-256\\$(\\d+):([^$]+)\\$([^:]+):(.+)");
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("([ny],,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final Matcher verifier;
  private final Matcher clientFirst;
  private final String nonce;

  /** Starts an exchange. Throws 08P01 if {@code clientFirstMessage} is malformed. */
  public Scram(String verifierText, String clientFirstMessage) {
    verifier = VERIFIER.matcher(verifierText);
    if (!verifier.matches()) {
      throw new IllegalArgumentException("the stored password is not a SCRAM-SHA-256 verifier");
    }
    clientFirst = match(CLIENT_FIRST, clientFirstMessage);
    nonce = clientFirst.group(3) + encode(createRandomBytes(18));
  }

  /** Returns a verifier in the format of {@code pg_authid.rolpassword}. */
  public static String createVerifier(String password) {
    byte[] salt = createRandomBytes(SALT_BYTES);
    byte[] salted =
        ScramFunctions.saltedPassword(
            SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATION_COUNT);
    return formatVerifier(
        salt,
        ScramFunctions.storedKey(SHA_256, ScramFunctions.clientKey(SHA_256, salted)),
        ScramFunctions.serverKey(SHA_256, salted));
  }

  /**
   * Returns a verifier that no password matches. Its salt is constant for {@code user}, so the
   * exchange does not reveal that the user is unknown.
   */
  public static String createMockVerifier(String secret, String user) {
    byte[] digest =
        ScramFunctions.hmac(
            SHA_256,
            secret.getBytes(StandardCharsets.UTF_8),
            ("mock salt " + user).getBytes(StandardCharsets.UTF_8));
    return formatVerifier(
        Arrays.copyOf(digest, SALT_BYTES), createRandomBytes(32), createRandomBytes(32));
  }

  public String getServerFirstMessage() {
    return "r=" + nonce + ",s=" + verifier.group(2) + ",i=" + verifier.group(1);
  }

  /**
   * Returns the server's final message, or null if the password is wrong. Throws 08P01 if
   * malformed.
   */
  public @Nullable String verifyProof(String clientFinalMessage) {
    Matcher clientFinal = match(CLIENT_FINAL, clientFinalMessage);
    String header = encode(clientFirst.group(1).getBytes(StandardCharsets.ISO_8859_1));
    if (!clientFinal.group(2).equals(header) || !clientFinal.group(3).equals(nonce)) {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION, "SCRAM channel binding or nonce does not match");
    }
    String authMessage =
        clientFirst.group(2) + "," + getServerFirstMessage() + "," + clientFinal.group(1);
    Base64.Decoder decoder = Base64.getDecoder();
    if (!ScramFunctions.verifyClientProof(
        SHA_256,
        decoder.decode(clientFinal.group(4)),
        decoder.decode(verifier.group(3)),
        authMessage)) {
      return null;
    }
    return "v="
        + encode(
            ScramFunctions.serverSignature(
                SHA_256, decoder.decode(verifier.group(4)), authMessage));
  }

  private static Matcher match(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String formatVerifier(byte[] salt, byte[] storedKey, byte[] serverKey) {
    return MECHANISM
        + "$"
        + ITERATION_COUNT
        + ":"
        + encode(salt)
        + "$"
        + encode(storedKey)
        + ":"
        + encode(serverKey);
  }

  private static byte[] createRandomBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
