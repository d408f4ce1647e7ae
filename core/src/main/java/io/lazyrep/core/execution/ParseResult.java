package io.lazyrep.core.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.codec.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an engine has fixed at an {@link Operation.Parse}. It travels as the body of the
 * ParseComplete message, and so stays with its statement in a cached or grouped result.
 *
 * @param parameterTypes the declared or inferred type ids; 0 for an inferred user-defined type
 * @param fixedText the text with the values of literals such as {@code 'now'}; null if it has none
 * @param isReusable false if it may have such literals, and the engine has not fixed them
 */
public record ParseResult(
    List<Integer> parameterTypes,
    Signature signature,
    @Nullable String fixedText,
    boolean isReusable) {
  public static final SqlError NOT_REUSABLE =
      SqlError.ofUnsupported(
          "a prepared statement has too many literals that contain now, today, tomorrow or yesterday",
          "Pass those values as parameters.");

  private static final Codec<ParseResult> CODEC = Codec.of(ParseResult.class);

  public ParseResult(List<Integer> parameterTypes, Signature signature) {
    this(parameterTypes, signature, null, true);
  }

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
    return new Statement(fixedText == null ? text : fixedText, parameterTypes, signature);
  }
}
