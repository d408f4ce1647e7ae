package io.lazyrep.system.simulation;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A read of one list, or an append to it. The text is SQL, because the dispatcher finds the scope
 * of a statement in its conditions.
 *
 * @param row the table and the key, separated by a space
 * @param element null for a read
 */
record ListStatement(String row, @Nullable String element) {
  private static final Pattern TEXT =
      Pattern.compile(
          "(?:SELECT list FROM|UPDATE) (\\w+)(?: SET list = list \\|\\| '(\\w+),')? WHERE id = (\\d+)");

  static String formatRead(String row) {
    return "SELECT list FROM " + row.replace(" ", " WHERE id = ");
  }

  static String formatAppend(String row, String element) {
    return "UPDATE " + row.replace(" ", " SET list = list || '" + element + ",' WHERE id = ");
  }

  static ListStatement parse(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw new AssertionError("unexpected statement " + text);
    }
    return new ListStatement(matcher.group(1) + " " + matcher.group(3), matcher.group(2));
  }
}
