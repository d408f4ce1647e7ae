package io.lazyrep.replica.lease;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.sql.Constants;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the request that has caused a lease. Readers of the status need no SQL privilege. */
final class LeaseCauses {
  static final int MAX_LENGTH = 400;

  private static final int MAX_STATEMENT_COUNT = 32;
  private static final int MAX_SOURCE_LENGTH = 4096;
  private static final String ELLIPSIS = " ...";

  private LeaseCauses() {}

  /** Returns the statements that name {@code table}, or all if none does, without any literal. */
  static String describeCause(List<Operation> operations, String table) {
    List<String> statements =
        operations.stream()
            .flatMap(LeaseCauses::streamText)
            .distinct()
            .limit(MAX_STATEMENT_COUNT)
            .map(LeaseCauses::redactLiterals)
            .distinct()
            .toList();
    String name = table.substring(table.indexOf('.') + 1).toLowerCase(Locale.ROOT);
    boolean isNamed = statements.stream().anyMatch(text -> containsName(text, name));
    String cause =
        statements.stream()
            .filter(text -> !isNamed || containsName(text, name))
            .collect(Collectors.joining("; "));
    return cause.length() > MAX_LENGTH ? cause.substring(0, MAX_LENGTH) + ELLIPSIS : cause;
  }

  private static boolean containsName(String text, String lowerCaseName) {
    return text.toLowerCase(Locale.ROOT).contains(lowerCaseName);
  }

  private static Stream<String> streamText(Operation operation) {
    if (operation instanceof Operation.Query query) {
      return Stream.of(query.statement().text());
    } else if (operation instanceof Operation.Parse parse) {
      return Stream.of(parse.statement().text());
    }
    return operation instanceof Operation.Bind bind
        ? Stream.of(bind.statement().text())
        : Stream.empty();
  }

  /** Also omits comments, which can contain values too. */
  private static String redactLiterals(String text) {
    String source = text.substring(0, Math.min(text.length(), MAX_SOURCE_LENGTH));
    StringBuilder redacted = new StringBuilder();
    boolean isTruncated = source.length() < text.length();
    int previousEnd = 0;
    for (Token token : Constants.tokenize(source)) {
      String spelling = source.substring(token.start(), token.end());
      redacted.append(token.start() > previousEnd && !redacted.isEmpty() ? " " : "");
      previousEnd = token.end();
      redacted.append(Constants.isConstant(token) ? "?" : spelling);
      // The end of such a literal depends on standard_conforming_strings.
      if (token.type() == Token.Type.STRING && spelling.contains("\\'")) {
        isTruncated = true;
        break;
      }
    }
    byte[] bytes = redacted.toString().getBytes(StandardCharsets.ISO_8859_1);
    return new String(bytes, StandardCharsets.UTF_8).replaceAll("\\p{Cc}", "?")
        + (isTruncated ? ELLIPSIS : "");
  }
}
