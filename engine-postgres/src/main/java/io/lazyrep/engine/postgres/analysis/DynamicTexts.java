package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells whether a routine's own text determines the conditions of the statement that an {@code
 * EXECUTE} runs. Data may then supply only quoted values, tables, limits and the values that {@link
 * AddressSplices} checks.
 */
final class DynamicTexts {
  /** Matches a text after which any value may follow. */
  private static final Pattern VALUE_POSITION =
      Pattern.compile(
          "(?:\\b(?:from|update|into|join|only|limit|offset)\\s+\"?|\\.\"?|"
              + AddressSplices.LEADING_COLUMN
              + ")$",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern RAW_PLACEHOLDER = Pattern.compile("%(?:\\d+\\$)?-?\\d*[sI]");
  private static final Set<String> QUOTING_FUNCTIONS = Set.of("quote_literal", "quote_nullable");
  private static final Set<String> EXPRESSION_ENDS = Set.of(";", "into", "using", "loop");
  private static final Set<String> STATEMENT_STARTS =
      Set.of(";", "declare", "begin", "then", "else", "loop");

  /** What precedes a variable that a query or a loop assigns. */
  private static final Set<String> TARGET_WORDS = Set.of("into", "strict", "for", "foreach");

  private final List<Token> tokens;
  private final ScanBudget budget;
  private final Set<String> visitedVariables = new HashSet<>();

  private DynamicTexts(List<Token> tokens, ScanBudget budget) {
    this.tokens = budget.meterTokens(tokens);
    this.budget = budget;
  }

  /**
   * Whether data can supply a condition of the {@code EXECUTE} at {@code index}. True past {@code
   * budget}.
   */
  static boolean dependsOnData(List<Token> tokens, int index, ScanBudget budget) {
    DynamicTexts texts = new DynamicTexts(tokens, budget);
    return budget.runScan(() -> !texts.isKnown(texts.readExpression(index + 1)), true);
  }

  private boolean isKnown(List<Token> expression) {
    List<List<Token>> operands =
        isCall(expression, "concat")
            ? splitOperands(getArguments(expression), ",")
            : splitOperands(expression, "|");
    return budget.runNested(() -> areKnown(operands));
  }

  private boolean areKnown(List<List<Token>> operands) {
    boolean acceptsAnyValue = false;
    for (List<Token> operand : operands) {
      if (!acceptsAnyValue && !isKnownOperand(operand)) {
        return false;
      }
      acceptsAnyValue =
          isString(operand)
              && VALUE_POSITION.matcher(budget.meterText(operand.get(0).value())).find();
    }
    return !operands.isEmpty();
  }

  private boolean isKnownOperand(List<Token> operand) {
    if (isString(operand)) {
      // The string can be a template of format.
      CharSequence text = budget.meterText(operand.get(0).value());
      return RAW_PLACEHOLDER
          .matcher(text)
          .results()
          .allMatch(match -> VALUE_POSITION.matcher(text).region(0, match.start()).find());
    } else if (isCall(operand, "format")) {
      List<List<Token>> arguments = splitOperands(getArguments(operand), ",");
      return !arguments.isEmpty() && isKnown(arguments.get(0));
    } else if (operand.size() == 1 && operand.get(0).isIdentifier()) {
      return isKnownVariable(operand.get(0).value());
    }
    return QUOTING_FUNCTIONS.stream().anyMatch(name -> isCall(operand, name));
  }

  /** Whether only assignments of known texts give the variable a value. */
  private boolean isKnownVariable(String name) {
    if (!visitedVariables.add(name)) {
      return true;
    }
    boolean isAssigned = false;
    boolean isInTargetList = false;
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      isInTargetList =
          TARGET_WORDS.contains(previous.value())
              || (isInTargetList && (previous.isSymbol(",") || tokens.get(index).isSymbol(",")));
      if (!tokens.get(index).isIdentifier() || !tokens.get(index).value().equals(name)) {
        continue;
      }
      if (isInTargetList) {
        return false;
      } else if (STATEMENT_STARTS.contains(previous.value())) {
        int valueIndex = findAssignedValue(index);
        if (valueIndex >= 0 && !isKnown(readExpression(valueIndex))) {
          return false;
        }
        isAssigned = true;
      }
    }
    // A parameter has no declaration, so an assignment need not precede each of its uses.
    return isAssigned && isDeclared(name);
  }

  private boolean isDeclared(String name) {
    for (int index = 1; index + 1 < tokens.size(); index++) {
      if (tokens.get(index).value().equals(name)
          && STATEMENT_STARTS.contains(tokens.get(index - 1).value())
          && tokens.get(index + 1).isIdentifier()
          && !tokens.get(index + 1).isWord("alias")) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the value in an assignment or a declaration, or -1 if it has none. */
  private int findAssignedValue(int nameIndex) {
    for (int index = nameIndex;
        index < tokens.size() && !tokens.get(index).isSymbol(";");
        index++) {
      if (tokens.get(index).isSymbol("=") || tokens.get(index).isWord("default")) {
        return index + 1;
      }
    }
    return -1;
  }

  private List<Token> readExpression(int startIndex) {
    int endIndex = startIndex;
    while (endIndex < tokens.size()
        && (tokens.get(endIndex).type() == Token.Type.STRING
            || !EXPRESSION_ENDS.contains(tokens.get(endIndex).value()))) {
      endIndex++;
    }
    return tokens.subList(startIndex, endIndex);
  }

  /** Splits {@code expression} at each {@code separator} outside parentheses. */
  private static List<List<Token>> splitOperands(List<Token> expression, String separator) {
    List<List<Token>> operands = new ArrayList<>();
    int depth = 0;
    int startIndex = 0;
    for (int index = 0; index <= expression.size(); index++) {
      if (index == expression.size() || (depth == 0 && expression.get(index).isSymbol(separator))) {
        if (index > startIndex) {
          operands.add(expression.subList(startIndex, index));
        }
        startIndex = index + 1;
      } else {
        depth += AddressSplices.getDepthChange(expression.get(index));
      }
    }
    return operands;
  }

  private static boolean isString(List<Token> operand) {
    return operand.size() == 1 && operand.get(0).type() == Token.Type.STRING;
  }

  private static boolean isCall(List<Token> operand, String functionName) {
    return operand.size() > 2
        && operand.get(0).isWord(functionName)
        && operand.get(operand.size() - 1).isSymbol(")")
        && splitOperands(operand, "|").size() == 1;
  }

  private static List<Token> getArguments(List<Token> call) {
    return call.subList(2, call.size() - 1);
  }
}
