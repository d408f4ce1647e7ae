package io.lazyrep.cli;

import java.util.regex.Pattern;

/** Prints lines that can contain the names and values of clients. */
final class TerminalLines {
  /** Control characters, line separators and changes of the writing direction. */
  private static final Pattern UNSAFE_CHARACTERS =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  private TerminalLines() {}

  static String escapeLine(String line) {
    return UNSAFE_CHARACTERS.matcher(line).replaceAll("?");
  }

  static void printLine(String line) {
    System.out.println(escapeLine(line));
  }
}
