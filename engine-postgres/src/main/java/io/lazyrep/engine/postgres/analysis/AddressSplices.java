package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that code splices into a comparison with {@code ctid} in dynamic SQL. Such a
 * value passes through no cast of {@code row-addresses.sql}, so it must have the type {@code tid}.
 */
final class AddressSplices {
  private static final String OPERATOR = "\\s*(?:[=<>!]{1,2}|(?:not\\s+)?in\\b|between\\b)";
  private static final String OPENING = "(?:[\\s(\\['\"{]|any\\b|array\\b|values\\b)*+";
  private static final String PLACEHOLDER = "%(?:(\\d{1,4})\\$)?-?\\d*[Ls]";
  static final String LEADING_COLUMN = "\\bctid\\b\"?" + OPERATOR + OPENING;
  private static final String TRAILING_COLUMN = "['\\s]*[=<>!]{1,2}\\s*(?:\\w+\\.)?\"?ctid\\b";

  private static final Pattern ANY_PLACEHOLDER =
      Pattern.compile("%%|%(?:(\\d{1,4})\\$)?-?\\d*[ILs]");
  private static final Pattern FORMATTED_VALUE =
      compile(
          "%s(?<after>%s)|(?<before>%2$s)%s"
              .formatted(LEADING_COLUMN, PLACEHOLDER, TRAILING_COLUMN));
  private static final Pattern APPENDED_VALUE = compile(LEADING_COLUMN + "$");
  private static final Pattern PREPENDED_VALUE = compile("^" + TRAILING_COLUMN);

  /** A declaration of the type, or an alias of the column or of an aggregate of it. */
  private static final Pattern ADDRESS_NAME =
      compile(
          "(\\w+)\"?\\s+(?:constant\\s+)?(?:pg_catalog\\.)?tid\\b"
              + "|\\bctid\\b\\)?(?:::text)?\\s+(?:as\\s+)?\"?(\\w+)"
              + "|\\b(min|max|array_agg)\\(\\s*(?:\\w+\\.)?ctid\\s*\\)");

  /** Words that can surround an address without being the source of one. */
  private static final Set<String> CONVERSION_WORDS =
      Set.of(
          "pg_catalog",
          "quote_literal",
          "quote_nullable",
          "array_to_string",
          "coalesce",
          "cast",
          "as",
          "text",
          "varchar");

  private static final Set<String> OPERAND_ENDS =
      Set.of("|", ",", ";", "into", "using", "loop", "then", "else", "end");

  private final String text;
  private final List<Token> tokens;
  private final ScanBudget budget;
  private @Nullable Set<String> addressNames;

  private AddressSplices(String text, List<Token> tokens, ScanBudget budget) {
    this.text = text;
    this.tokens = budget.meterTokens(tokens);
    this.budget = budget;
  }

  /**
   * Whether a string among {@code tokens} gets a value that need not be a selected {@code ctid}.
   * Past {@code budget}, that holds for each string with that name.
   */
  static boolean hasForeignValue(String text, List<Token> tokens, ScanBudget budget) {
    AddressSplices splices = new AddressSplices(text, tokens, budget);
    return IntStream.range(0, tokens.size())
        .filter(index -> namesAddress(tokens.get(index)) && !isRoutineBody(tokens, index))
        .anyMatch(
            index ->
                budget.runScan(
                    () -> !splices.listValues(index).stream().allMatch(splices::isAddress), true));
  }

  private static boolean namesAddress(Token token) {
    return token.type() == Token.Type.STRING
        && token.value().toLowerCase(Locale.ROOT).contains("ctid");
  }

  /** The caller reads a body as code of its own. */
  private static boolean isRoutineBody(List<Token> tokens, int index) {
    return (index > 0 && (tokens.get(index - 1).isWord("do") || tokens.get(index - 1).isWord("as")))
        || (index > 1 && tokens.get(index - 2).isWord("language"));
  }

  private static Pattern compile(String expression) {
    return Pattern.compile(expression, Pattern.CASE_INSENSITIVE);
  }

  /** An empty expression stands for a value that was not found. */
  private List<List<Token>> listValues(int index) {
    CharSequence template = budget.meterText(tokens.get(index).value());
    List<List<Token>> values = new ArrayList<>();
    for (Matcher value = FORMATTED_VALUE.matcher(template); value.find(); ) {
      int offset = value.start(value.group("after") != null ? "after" : "before");
      values.addAll(listFormatArguments(index, findArgumentNumber(template, offset)));
    }
    if (APPENDED_VALUE.matcher(template).find()) {
      if (isSymbol(index + 1, "|")) {
        values.add(readOperand(index + 3, 1));
      } else if (isSymbol(index + 1, ",")) {
        values.add(readOperand(index + 2, 1));
      } else {
        values.add(List.of());
      }
    }
    if (PREPENDED_VALUE.matcher(template).find()) {
      values.add(readOperand(index - (isSymbol(index - 1, "|") ? 3 : 2), -1));
    }
    return values;
  }

  /** Returns the number of the argument of the placeholder at {@code offset}, from 1. */
  private static int findArgumentNumber(CharSequence template, int offset) {
    int number = 0;
    for (Matcher placeholder = ANY_PLACEHOLDER.matcher(template);
        placeholder.find() && placeholder.start() <= offset; ) {
      if (placeholder.group(1) != null) {
        number = Integer.parseInt(placeholder.group(1));
      } else if (!placeholder.group().equals("%%")) {
        number++;
      }
    }
    return number;
  }

  /** A template that is no direct argument can reach each call whose template is no literal. */
  private List<List<Token>> listFormatArguments(int templateIndex, int number) {
    if (isFormatCall(templateIndex - 2)) {
      return List.of(readArgument(templateIndex, number));
    }
    List<List<Token>> arguments = new ArrayList<>();
    for (int index = 0; index + 2 < tokens.size(); index++) {
      if (isFormatCall(index)
          && !(tokens.get(index + 2).type() == Token.Type.STRING && isSymbol(index + 3, ","))) {
        arguments.add(readArgument(index + 2, number));
      }
    }
    return arguments.isEmpty() ? List.of(List.of()) : arguments;
  }

  private boolean isFormatCall(int index) {
    return isSymbol(index + 1, "(") && index >= 0 && tokens.get(index).isWord("format");
  }

  private List<Token> readArgument(int firstIndex, int number) {
    List<Token> argument = new ArrayList<>();
    int depth = 0;
    int commaCount = 0;
    for (int index = firstIndex; index < tokens.size(); index++) {
      depth += getDepthChange(tokens.get(index));
      if (depth < 0) {
        break;
      } else if (depth == 0 && isSymbol(index, ",")) {
        commaCount++;
      } else if (commaCount == number) {
        argument.add(tokens.get(index));
      }
    }
    return argument;
  }

  /** Reads one operand of a concatenation, backwards if {@code step} is -1. */
  private List<Token> readOperand(int firstIndex, int step) {
    List<Token> operand = new ArrayList<>();
    int depth = 0;
    for (int index = firstIndex; index >= 0 && index < tokens.size(); index += step) {
      Token token = tokens.get(index);
      depth += step * getDepthChange(token);
      if (depth < 0
          || (depth == 0
              && token.type() != Token.Type.STRING
              && OPERAND_ENDS.contains(token.value()))) {
        break;
      }
      operand.add(token);
    }
    if (step < 0) {
      Collections.reverse(operand);
    }
    return operand;
  }

  private boolean isAddress(List<Token> expression) {
    if (addressNames == null) {
      addressNames = listAddressNames();
    }
    boolean hasAddress = false;
    for (int index = 0; index < expression.size(); index++) {
      Token token = expression.get(index);
      boolean isQualifier =
          index + 1 < expression.size() && expression.get(index + 1).isSymbol(".");
      boolean isSubscript = index > 0 && expression.get(index - 1).isSymbol("[");
      if (token.type() == Token.Type.PARAMETER) {
        return false;
      } else if (token.isIdentifier() && !isQualifier && !isSubscript) {
        boolean isAddressName = addressNames.contains(token.value().toLowerCase(Locale.ROOT));
        if (!isAddressName && !CONVERSION_WORDS.contains(token.value())) {
          return false;
        }
        hasAddress |= isAddressName;
      }
    }
    return hasAddress;
  }

  private Set<String> listAddressNames() {
    Set<String> names = new HashSet<>(Set.of("ctid"));
    for (Matcher name = ADDRESS_NAME.matcher(budget.meterText(text)); name.find(); ) {
      for (int group = 1; group <= name.groupCount(); group++) {
        if (name.group(group) != null) {
          names.add(name.group(group).toLowerCase(Locale.ROOT));
        }
      }
    }
    return names;
  }

  static int getDepthChange(Token token) {
    if (token.isSymbol("(") || token.isSymbol("[")) {
      return 1;
    }
    return token.isSymbol(")") || token.isSymbol("]") ? -1 : 0;
  }

  private boolean isSymbol(int index, String symbol) {
    return index >= 0 && index < tokens.size() && tokens.get(index).isSymbol(symbol);
  }
}
