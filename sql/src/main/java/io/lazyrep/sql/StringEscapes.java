package io.lazyrep.sql;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes the escapes of {@code E''} and {@code U&''} literals. A Unicode escape becomes its UTF-8
 * bytes, one char each. An invalid escape stays as it is, because the engine reports it.
 */
final class StringEscapes {
  private static final Pattern BACKSLASH_ESCAPE =
      Pattern.compile(
          "\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(u\\p{XDigit}{4}(?:\\\\u[dD][c-fC-F]\\p{XDigit}{2})?|U00(?:0\\p{XDigit}|10)\\p{XDigit}{4})|(.))",
          Pattern.DOTALL);

  /** A format whose argument matches the escape character. */
  private static final String UNICODE_ESCAPE =
      "%1$s(?:(\\p{XDigit}{4}(?:%1$s[dD][c-fC-F]\\p{XDigit}{2})?|\\+(?:0\\p{XDigit}|10)\\p{XDigit}{4})|%1$s)";

  /** By the escape character. A text can have a million such strings. */
  private static final Map<String, Pattern> UNICODE_PATTERNS = new ConcurrentHashMap<>();

  private static final Pattern HEX_DIGITS = Pattern.compile("\\p{XDigit}+");

  private StringEscapes() {}

  static String decodeBackslashes(String body) {
    return BACKSLASH_ESCAPE
        .matcher(body)
        .replaceAll(
            match -> {
              String decoded;
              if (match.group(1) != null) {
                decoded = Character.toString(Integer.parseInt(match.group(1), 8) & 0xff);
              } else if (match.group(2) != null) {
                decoded = Character.toString(Integer.parseInt(match.group(2), 16));
              } else if (match.group(3) != null) {
                decoded = encodeCodePoints(match.group(3));
              } else {
                int controlIndex = "bfnrt".indexOf(match.group(4));
                decoded =
                    controlIndex < 0
                        ? match.group(4)
                        : "\b\f\n\r\t".substring(controlIndex, controlIndex + 1);
              }
              return Matcher.quoteReplacement(decoded);
            });
  }

  static String decodeUnicode(String body, char escape) {
    String escapeText = String.valueOf(escape);
    return UNICODE_PATTERNS
        .computeIfAbsent(
            escapeText, text -> Pattern.compile(UNICODE_ESCAPE.formatted(Pattern.quote(text))))
        .matcher(body)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) == null ? escapeText : encodeCodePoints(match.group(1))));
  }

  private static String encodeCodePoints(String escapes) {
    StringBuilder decoded = new StringBuilder();
    HEX_DIGITS
        .matcher(escapes)
        .results()
        .forEach(digits -> decoded.appendCodePoint(Integer.parseInt(digits.group(), 16)));
    return new String(
        decoded.toString().getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }
}
