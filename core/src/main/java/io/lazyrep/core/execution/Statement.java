package io.lazyrep.core.execution;

import io.lazyrep.core.codec.Recurring;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement as the client wrote it.
 *
 * @param text one char for each byte (ISO 8859-1), so that it passes through unchanged in any
 *     ASCII-safe client encoding
 * @param parameterTypes the type OIDs of the Parse message, where 0 is unspecified
 * @param signature present once its Parse has been answered
 */
@Recurring
public record Statement(String text, List<Integer> parameterTypes, @Nullable Signature signature) {
  public Statement(String text, List<Integer> parameterTypes) {
    this(text, parameterTypes, null);
  }

  public static Statement of(String text) {
    return new Statement(text, List.of());
  }

  /** Omits {@code signature}, which is costly to hash on each Bind and seldom differs by itself. */
  @Override
  public int hashCode() {
    return 31 * text.hashCode() + parameterTypes.hashCode();
  }
}
