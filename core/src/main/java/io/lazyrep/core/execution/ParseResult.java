package io.lazyrep.core.execution;

import io.lazyrep.core.codec.Codec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What an engine has fixed at an {@link Operation.Parse}. It travels as the body of the
 * ParseComplete message, and so stays with its statement in a cached or grouped result.
 *
 * @param parameterTypes the declared or inferred type ids; 0 for an inferred user-defined type
 */
public record ParseResult(List<Integer> parameterTypes, Signature signature) {
  private static final Codec<ParseResult> CODEC = Codec.of(ParseResult.class);

  public static ParseResult decodeBody(byte[] body) {
    return CODEC.decode(body);
  }

  public byte[] encodeBody() {
    return CODEC.encode(this);
  }

  public byte[] encodeMessage() {
    byte[] body = encodeBody();
    return ByteBuffer.allocate(1 + Integer.BYTES + body.length)
        .put((byte) '1')
        .putInt(Integer.BYTES + body.length)
        .put(body)
        .array();
  }

  /** Returns the form in which the statement {@code text} runs after its Parse. */
  public Statement createStatement(String text) {
    return new Statement(text, parameterTypes, signature);
  }
}
