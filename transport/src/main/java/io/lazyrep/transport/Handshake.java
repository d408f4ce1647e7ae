package io.lazyrep.transport;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.codec.Tag;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The messages with which two processes prove that they know the cluster secret: Hello, Challenge,
 * the client's Proof, and the server's Proof. The server proves last, so a stranger gets nothing
 * from which to guess the secret.
 */
sealed interface Handshake {
  int MAX_MESSAGE_BYTES = 4096;
  Duration TIMEOUT = Duration.ofSeconds(10);

  @Tag(0x9df8)
  record Hello(
      int messageVersion,
      String clusterId,
      String protocol,
      String clientId,
      String serverId,
      byte[] nonce)
      implements Handshake {}

  @Tag(0xca3a)
  record Challenge(byte[] nonce) implements Handshake {}

  @Tag(0xc223)
  record Proof(byte[] mac) implements Handshake {}

  /**
   * The server closes the connection.
   *
   * @param isTransient whether the server is only starting
   */
  @Tag(0xe570)
  record Rejected(String reason, boolean isTransient) implements Handshake {}

  /** What both proofs cover. */
  record Transcript(Hello hello, Challenge challenge, boolean isFromServer) {
    Proof sign(String secret) {
      return new Proof(computeMac(secret, Codec.of(Transcript.class).encode(this)));
    }

    boolean isSignedBy(String secret, Proof proof) {
      return MessageDigest.isEqual(sign(secret).mac(), proof.mac());
    }
  }

  static byte[] computeMac(String secret, byte[] message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
      return mac.doFinal(message);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("HMAC-SHA-256 is unavailable", exception);
    }
  }

  static byte[] createNonce() {
    byte[] nonce = new byte[16];
    new SecureRandom().nextBytes(nonce);
    return nonce;
  }

  default void sendTo(Channel channel) {
    ByteBuf output = channel.alloc().buffer();
    FrameDecoder.writeFrame(output, Codec.of(Handshake.class), this);
    channel.writeAndFlush(output);
  }
}
