package io.lazyrep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class ScramTest {
  private static final String CLIENT_FIRST_BARE = "n=,r=clientnonce";

  @Test
  void acceptsOnlyTheRightPassword() {
    String verifier = Scram.createVerifier("pencil");
    assertThat(authenticate(verifier, "pencil")).startsWith("v=");
    assertThat(authenticate(verifier, "pen")).isNull();
    assertThat(authenticate(Scram.createMockVerifier("secret", "nobody"), "pencil")).isNull();
  }

  @Test
  void rejectsAProofForAnotherNonce() {
    Scram exchange = new Scram(Scram.createVerifier("pencil"), "n,," + CLIENT_FIRST_BARE);
    assertThatThrownBy(() -> exchange.verifyProof("c=biws,r=clientnonce,p=" + "A".repeat(43) + "="))
        .hasMessageContaining("08P01");
  }

  private static String authenticate(String verifier, String password) {
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    Scram exchange = new Scram(verifier, "n,," + CLIENT_FIRST_BARE);
    String[] attributes = exchange.getServerFirstMessage().split(",", -1);
    byte[] salt = Base64.getDecoder().decode(attributes[1].substring(2));
    byte[] salted =
        ScramFunctions.saltedPassword(
            mechanism, StringPreparation.NO_PREPARATION, password.toCharArray(), salt, 4096);
    byte[] clientKey = ScramFunctions.clientKey(mechanism, salted);
    String withoutProof = "c=biws," + attributes[0];
    byte[] signature =
        ScramFunctions.clientSignature(
            mechanism,
            ScramFunctions.storedKey(mechanism, clientKey),
            CLIENT_FIRST_BARE + "," + exchange.getServerFirstMessage() + "," + withoutProof);
    return exchange.verifyProof(
        withoutProof
            + ",p="
            + Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature)));
  }
}
