package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input and output columns of one query. {@code ORDER BY}, {@code DISTINCT ON} and {@code GROUP
 * BY} can name either, and H2 has other preferences than PostgreSQL, so a key must have one
 * meaning.
 */
final class OutputNames {
  /** A column of {@code FROM}. {@code name} is empty if a join has merged it into another one. */
  record Input(@Nullable String table, String name) {}

  /**
   * An output column.
   *
   * @param source the input column, or null if the value is computed
   * @param isNameDerived whether only PostgreSQL knows it by {@code name}, as for {@code
   *     price::text}
   */
  private record Output(String name, @Nullable Input source, boolean isNameDerived) {}

  private final List<Input> inputs;
  private final List<Output> outputs = new ArrayList<>();

  OutputNames(List<Input> inputs) {
    this.inputs = inputs;
  }

  /** Returns the columns of a set operation. */
  static OutputNames ofNames(List<String> names) {
    OutputNames result = new OutputNames(List.of());
    names.forEach(name -> result.outputs.add(new Output(name, null, false)));
    return result;
  }

  static OutputNames ofValues(int columnCount) {
    OutputNames result = new OutputNames(List.of());
    ColumnNames.listValuesNames(columnCount)
        .forEach(name -> result.outputs.add(new Output(name, null, true)));
    return result;
  }

  List<String> getNames() {
    return outputs.stream().map(Output::name).toList();
  }

  /** Adds the columns of {@code table.*}, or of {@code *} if {@code table} is null. */
  void addAsterisk(@Nullable String table) {
    inputs.stream()
        .filter(input -> table == null ? !input.name().isEmpty() : table.equals(input.table()))
        .forEach(input -> outputs.add(new Output(input.name(), input, false)));
  }

  void addItem(List<Token> expression, @Nullable String alias) {
    Input source = findInput(expression);
    String name = alias != null ? alias : ColumnNames.deriveName(expression);
    outputs.add(new Output(name, source, alias == null && source == null));
  }

  /** PostgreSQL prefers an output column here, and H2 the first item that has or reads the name. */
  void checkSortKey(List<Token> key) {
    checkNotConstant(key, true);
    List<Token> name = stripParentheses(key);
    if (name.size() != 1 || !ExpressionGrammar.isName(name.get(0))) {
      return;
    }
    String text = name.get(0).value();
    List<Output> matches = findOutputs(text);
    if (matches.isEmpty()) {
      return;
    }
    Output match = matches.get(0);
    boolean isHidden =
        outputs.subList(0, outputs.indexOf(match)).stream()
            .map(Output::source)
            .anyMatch(
                source ->
                    source != null && source.name().equals(text) && !source.equals(match.source()));
    if (isHidden || isAmbiguous(matches)) {
      throw createAmbiguityRefusal("ORDER BY or DISTINCT ON", text);
    }
  }

  void checkDistinctKey(List<Token> key) {
    checkNotConstant(key, false);
    checkSortKey(key);
  }

  /**
   * PostgreSQL prefers an input column here, and H2 an output column, even for a qualified name.
   */
  void checkGroupKey(List<Token> key) {
    checkNotConstant(key, key.size() == 1);
    Input column = findInput(key);
    if (column == null) {
      return;
    }
    List<Output> matches = findOutputs(column.name());
    boolean isInput = inputs.stream().anyMatch(input -> input.name().equals(column.name()));
    if (isInput
        ? matches.stream()
                .anyMatch(match -> !match.isNameDerived() && !column.equals(match.source()))
            && matches.stream().noneMatch(match -> column.equals(match.source()))
        : isAmbiguous(matches)) {
      throw createAmbiguityRefusal("GROUP BY", column.name());
    }
  }

  private static boolean isAmbiguous(List<Output> matches) {
    return matches.stream().anyMatch(Output::isNameDerived)
        || (matches.size() > 1
            && matches.stream()
                .anyMatch(match -> match.source() == null || !match.equals(matches.get(0))));
  }

  private List<Output> findOutputs(String name) {
    return outputs.stream().filter(output -> output.name().equals(name)).toList();
  }

  /** Returns null unless {@code expression} is a column reference. */
  private @Nullable Input findInput(List<Token> expression) {
    List<Token> tokens = stripParentheses(expression);
    for (int index = 0; index < tokens.size(); index++) {
      if (index % 2 == 0 ? !tokens.get(index).isIdentifier() : !tokens.get(index).isSymbol(".")) {
        return null;
      }
    }
    String name = tokens.get(tokens.size() - 1).value();
    if (tokens.size() > 1) {
      return new Input(tokens.get(tokens.size() - 3).value(), name);
    } else if (!ExpressionGrammar.isName(tokens.get(0))) {
      return null;
    }
    return inputs.stream()
        .filter(input -> input.name().equals(name))
        .findFirst()
        .orElse(new Input(null, name));
  }

  static List<Token> stripParentheses(List<Token> tokens) {
    List<Token> content = tokens;
    while (content.get(0).isSymbol("(")
        && new DialectCursor(content).readGroup().size() == content.size() - 2) {
      content = content.subList(1, content.size() - 1);
    }
    return content;
  }

  /** Whether {@code key} has only literals and symbols, which H2 can fold into a position. */
  static boolean isConstant(List<Token> key) {
    return key.stream()
        .noneMatch(
            token ->
                token.isIdentifier()
                    && Stream.of("null", "true", "false").noneMatch(token::isWord));
  }

  private static void checkNotConstant(List<Token> key, boolean allowsPosition) {
    boolean isPosition =
        key.size() == 1
            && key.get(0).type() == Token.Type.NUMBER
            && key.get(0).value().matches("\\d{1,4}");
    if (isConstant(key) && !(allowsPosition && isPosition)) {
      throw Refusals.create("a constant as this sort or grouping key", "Name a column.");
    }
  }

  private static RuntimeException createAmbiguityRefusal(String clause, String name) {
    return Refusals.create(
        clause + " \"" + name + "\", which can mean several columns",
        "Give the output column an alias of its own, or use its position.");
  }
}
