package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Refusals;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text or CSV format of {@code COPY}. A null field is SQL NULL. */
record CopyFormat(boolean isCsv, char delimiter, String nullText, boolean hasHeader) {
  private static final String ESCAPE_LETTERS = "bfnrtv";
  private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013";

  /** Reads the options, in parentheses or in the older form without them. */
  static CopyFormat read(DialectCursor statement) {
    statement.accept("with");
    DialectCursor cursor =
        new DialectCursor(statement.isAt("(") ? statement.readGroup() : statement.readUntil());
    statement.expectEnd();
    boolean isCsv = false;
    boolean hasHeader = false;
    String delimiter = null;
    String nullText = null;
    while (!cursor.isAtEnd()) {
      if (cursor.accept("format", "csv") || cursor.accept("csv")) {
        isCsv = true;
      } else if (cursor.accept("header")) {
        hasHeader = readFlag(cursor);
      } else if (cursor.accept("freeze")) {
        readFlag(cursor);
      } else if (cursor.accept("delimiter", "as") || cursor.accept("delimiter")) {
        delimiter = cursor.next().value();
      } else if (cursor.accept("null", "as") || cursor.accept("null")) {
        nullText = cursor.next().value();
      } else if (!cursor.accept(",")) {
        cursor.expect("format", "text");
      }
    }
    if (delimiter != null && !delimiter.matches("[\\t ,;|:]")) {
      throw Refusals.create(
          "the COPY delimiter \"" + delimiter + "\"", "Use a tab, a space or one of , ; | :");
    }
    return new CopyFormat(
        isCsv,
        delimiter != null ? delimiter.charAt(0) : isCsv ? ',' : '\t',
        Objects.requireNonNullElse(nullText, isCsv ? "" : "\\N"),
        hasHeader);
  }

  private static boolean readFlag(DialectCursor cursor) {
    return cursor.accept("true")
        || cursor.accept("on")
        || !(cursor.accept("false") || cursor.accept("off"));
  }

  String formatLine(List<@Nullable String> fields) {
    return fields.stream()
        .map(field -> field == null ? nullText : isCsv ? quoteField(field) : escapeField(field))
        .collect(Collectors.joining(String.valueOf(delimiter), "", "\n"));
  }

  private String quoteField(String field) {
    boolean needsQuotes =
        field.equals(nullText)
            || field.equals("\\.")
            || field
                .chars()
                .anyMatch(character -> character == delimiter || "\"\r\n".indexOf(character) >= 0);
    return needsQuotes ? '"' + field.replace("\"", "\"\"") + '"' : field;
  }

  private String escapeField(String field) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < field.length(); i++) {
      char character = field.charAt(i);
      int escapeIndex = ESCAPED_CHARACTERS.indexOf(character);
      if (escapeIndex >= 0 || character == '\\' || character == delimiter) {
        text.append('\\');
      }
      text.append(escapeIndex >= 0 ? ESCAPE_LETTERS.charAt(escapeIndex) : character);
    }
    return text.toString();
  }

  /**
   * Passes the fields of each data line to {@code consumer}. Lines end with LF, CRLF or CR, and all
   * like the first.
   */
  void parseLines(String data, Consumer<List<@Nullable String>> consumer) {
    if (data.startsWith("\uFEFF") && !hasHeader) {
      throw Refusals.create(
          "COPY data that starts with a byte order mark", "Save the file as UTF-8 without one.");
    }
    boolean skipsLine = hasHeader;
    String lineEnding = "";
    int index = 0;
    for (; index < data.length() && !isEndMarker(data, index); skipsLine = false) {
      List<@Nullable String> fields = new ArrayList<>();
      do {
        StringBuilder field = new StringBuilder();
        int end = isCsv ? readCsvField(data, index, field) : readTextField(data, index, field);
        fields.add(
            end - index == nullText.length() && data.startsWith(nullText, index)
                ? null
                : field.toString());
        index = end + 1;
      } while (index <= data.length() && data.charAt(index - 1) == delimiter);
      lineEnding = readLineEnding(data, index - 1, lineEnding);
      index += lineEnding.equals("\r\n") ? 1 : 0;
      if (!skipsLine) {
        consumer.accept(fields);
      }
    }
    if (isEndMarker(data, index)) {
      readLineEnding(data, index + 2, lineEnding);
    }
  }

  /**
   * Returns the line ending at {@code index}, which is empty at the end of {@code data}. One that
   * differs from a non-empty {@code expected} is a line break inside a field, and an error.
   */
  private String readLineEnding(String data, int index, String expected) {
    if (index == data.length()) {
      return "";
    }
    String ending = data.startsWith("\r\n", index) ? "\r\n" : data.substring(index, index + 1);
    if (!expected.isEmpty() && !ending.equals(expected)) {
      throw new SqlErrorException(
          "22P04",
          "%s %s found in data"
              .formatted(
                  isCsv ? "unquoted" : "literal",
                  ending.equals("\n") || expected.equals("\r") ? "newline" : "carriage return"));
    }
    return ending;
  }

  private static boolean isEndMarker(String data, int index) {
    return data.startsWith("\\.", index)
        && (index + 2 == data.length() || isLineBreak(data.charAt(index + 2)));
  }

  /** Returns the index after the field. */
  private int readTextField(String data, int start, StringBuilder field) {
    int index = start;
    for (; index < data.length() && !endsField(data.charAt(index)); index++) {
      char character = data.charAt(index);
      if (character == '\\' && index + 1 < data.length()) {
        character = data.charAt(++index);
        if ("x01234567".indexOf(character) >= 0) {
          throw Refusals.create(
              "octal and hexadecimal escapes in COPY data", "Write the character itself.");
        } else if (character == '.') {
          throw new SqlErrorException("22P04", "end-of-copy marker is not alone on its line");
        }
        int escapeIndex = ESCAPE_LETTERS.indexOf(character);
        character = escapeIndex >= 0 ? ESCAPED_CHARACTERS.charAt(escapeIndex) : character;
      }
      field.append(character);
    }
    return index;
  }

  /** Returns the index after the field. */
  private int readCsvField(String data, int start, StringBuilder field) {
    boolean isQuoted = false;
    int index = start;
    for (; index < data.length() && (isQuoted || !endsField(data.charAt(index))); index++) {
      if (isQuoted && data.startsWith("\"\"", index)) {
        field.append(data.charAt(++index));
      } else if (data.charAt(index) == '"') {
        isQuoted = !isQuoted;
      } else {
        field.append(data.charAt(index));
      }
    }
    if (isQuoted) {
      throw new SqlErrorException("22P04", "unterminated CSV quoted field");
    }
    return index;
  }

  private boolean endsField(char character) {
    return character == delimiter || isLineBreak(character);
  }

  private static boolean isLineBreak(char character) {
    return character == '\n' || character == '\r';
  }
}
