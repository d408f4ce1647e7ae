package io.lazyrep.sql;

import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Finds values of the type {@code tid} in a text. A value is its page times 2^16 plus its offset.
 */
public final class RowAddresses {
  private static final Pattern ADDRESS =
      Pattern.compile("\\(\\s{0,9}(\\d{1,10})\\s{0,9},\\s{0,9}(\\d{1,5})\\s{0,9}\\)");

  private RowAddresses() {}

  public static boolean occursIn(String text) {
    return ADDRESS.matcher(text).find();
  }

  public static LongStream findAll(String text) {
    return ADDRESS
        .matcher(text)
        .results()
        .mapToLong(
            match ->
                (Long.parseLong(match.group(1)) << Short.SIZE) + Long.parseLong(match.group(2)));
  }
}
