package io.lazyrep.core.activity;

import java.util.HexFormat;

/** Quotes a client's text as printable ASCII, which cannot start a line or control a terminal. */
public final class JsonText {
  private JsonText() {}

  public static String quoteString(String text) {
    StringBuilder json = new StringBuilder("\"");
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"' || character == '\\') {
        json.append('\\').append(character);
      } else if (character == '\n') {
        json.append("\\n");
      } else if (character < ' ' || character > '~') {
        json.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        json.append(character);
      }
    }
    return json.append('"').toString();
  }
}
