package io.lazyrep.system.support;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.util.Base64;

/** The client's side of SCRAM-SHA-256, for test clients that write protocol messages themselves. */
public final class ScramProof {
  /** The first message, without its header {@code n,,}. */
  public static final String CLIENT_FIRST = "n=,r=nonce";

  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

  private ScramProof() {}

  public static String createClientFinal(String serverFirst, String password) {
    String[] fields = serverFirst.split(",", -1);
    byte[] salt = Base64.getDecoder().decode(fields[1].substring(2));
    int iterationCount = Integer.parseInt(fields[2].substring(2));
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.NO_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    byte[] key = ScramFunctions.clientKey(MECHANISM, saltedPassword);
    String prefix = "c=biws," + fields[0];
    String transcript = String.join(",", CLIENT_FIRST, serverFirst, prefix);
    byte[] signature =
        ScramFunctions.clientSignature(
            MECHANISM, ScramFunctions.storedKey(MECHANISM, key), transcript);
    return prefix
        + ",p="
        + Base64.getEncoder().encodeToString(ScramFunctions.clientProof(key, signature));
  }
}
