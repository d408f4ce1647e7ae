package io.lazyrep.core.execution;

import io.lazyrep.core.codec.Recurring;
import java.util.List;

/**
 * One SQL statement as the client wrote it.
 *
 * @param text one char for each byte (ISO 8859-1), so that it passes through unchanged in any
 *     ASCII-safe client encoding
 * @param parameterTypes the type OIDs of the Parse message, where 0 is unspecified
 */
@Recurring
public record Statement(String text, List<Integer> parameterTypes) {
  public static Statement of(String text) {
    return new Statement(text, List.of());
  }
}
