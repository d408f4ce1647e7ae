package io.lazyrep.dispatcher.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A value of {@code DateStyle} can name only the format or the field order, and keeps the other.
 */
final class DateStyles {
  static final String NAME = "datestyle";

  private static final Pattern FORMAT = Pattern.compile("\\b(iso|sql|postgres\\w*|german)\\b");
  private static final Pattern ORDER =
      Pattern.compile("\\b(ymd|dmy|mdy|us|euro\\w*|noneuro\\w*)\\b");

  private DateStyles() {}

  /** Returns one value with the effect of assigning {@code earlier} and then {@code later}. */
  static String mergeValues(String earlier, String later) {
    String earlierWords = addImpliedOrder(earlier.toLowerCase(Locale.ROOT));
    String laterWords = addImpliedOrder(later.toLowerCase(Locale.ROOT));
    if (laterWords.contains("default")) {
      return later;
    }
    List<String> parts = new ArrayList<>(later.isBlank() ? List.of() : List.of(later));
    for (Pattern component : List.of(FORMAT, ORDER)) {
      if (!component.matcher(laterWords).find()) {
        component.matcher(earlierWords).results().forEach(word -> parts.add(word.group()));
      }
    }
    return String.join(", ", parts);
  }

  private static String addImpliedOrder(String words) {
    return words.contains("german") && !ORDER.matcher(words).find() ? words + ", dmy" : words;
  }
}
