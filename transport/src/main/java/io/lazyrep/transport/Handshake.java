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
import java.util.List;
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

  /** Every release has this message and {@link Rejected}, so that each can refuse any other. */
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
  record Challenge(byte[] nonce, Compatibility compatibility) implements Handshake {}

  /** Has a code for each secret of its sender, which has two during a rotation. */
  @Tag(0xc223)
  record Proof(List<byte[]> macs) implements Handshake {}

  /**
   * The server closes the connection.
   *
   * @param isTransient whether the server is only starting
   */
  @Tag(0xe570)
  record Rejected(String reason, boolean isTransient) implements Handshake {}

  /** What both proofs cover. */
  record Transcript(Hello hello, Challenge challenge, boolean isFromServer) {
    Proof sign(List<String> secrets) {
      byte[] message = Codec.of(Transcript.class).encode(this);
      return new Proof(secrets.stream().map(secret -> computeMac(secret, message)).toList());
    }

    boolean isSignedByAny(List<String> secrets, Proof proof) {
      return sign(secrets).macs().stream()
          .anyMatch(
              expected ->
                  proof.macs().stream().anyMatch(mac -> MessageDigest.isEqual(expected, mac)));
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
