package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Follows the values of the {@code tid} variables of one routine. PL/pgSQL converts any value that
 * it assigns to them without a cast, so each must come from a {@code ctid} or such a variable.
 *
 * <p>{@link CodeIndex} adds declarations for the routine's parameters of that type, for the
 * functions that return it, and for the name {@code return} if the routine does.
 */
final class AddressAssignments {
  private static final Set<String> COMMAND_ENDS = Set.of(";", "declare", "begin", "loop");
  private static final Set<String> COMMAND_PREFIXES = Set.of("then", "else");
  private static final Set<String> TYPE_PREFIXES = Set.of("constant", "pg_catalog", ".");
  private static final Set<String> EMPTY_VALUE_WORDS =
      Set.of("null", "array", "[", "]", "::", "tid");
  private static final Set<String> LIST_STARTS = Set.of("select", "returning");
  private static final Set<String> LIST_ENDS =
      Set.of("from", "into", "in", "where", "order", "limit", "using", "for", "select", "values");

  private final Set<String> variables = new HashSet<>();

  private final Map<String, List<String>> queriesByCursor = new HashMap<>();

  /** {@code ctid} and its aliases. */
  private final Set<String> columns = new HashSet<>(Set.of("ctid"));

  private final List<List<String>> assignedValues = new ArrayList<>();

  private AddressAssignments() {}

  /** Whether the routine assigns a {@code tid} variable a value that can be stored. */
  static boolean assignsStoredAddress(List<Token> tokens) {
    AddressAssignments routine = new AddressAssignments();
    List<String> words = tokens.stream().flatMap(AddressAssignments::streamWords).toList();
    boolean isDeclaration = false;
    int start = 0;
    for (int index = 0; index < words.size(); index++) {
      String word = words.get(index);
      if (COMMAND_ENDS.contains(word)) {
        routine.addCommand(words.subList(start, index), isDeclaration);
        isDeclaration = word.equals("declare") || (isDeclaration && word.equals(";"));
        start = index + 1;
      }
    }
    return !routine.assignedValues.stream().allMatch(routine::isAddress);
  }

  /** Expands a string that is a query with {@code ctid}. Any other string counts as NULL. */
  private static Stream<String> streamWords(Token token) {
    if (token.type() != Token.Type.STRING) {
      return Stream.of(token.value());
    }
    List<String> words =
        SqlLexer.tokenize(token.value(), CodeWords.MAX_TOKEN_COUNT).stream()
            .map(Token::value)
            .toList();
    return words.contains("ctid") && !words.contains("begin")
        ? words.stream().filter(word -> !word.equals(";"))
        : Stream.of("null");
  }

  private void addCommand(List<String> command, boolean isDeclaration) {
    for (int index = 0; index < command.size(); index++) {
      List<String> rest = command.subList(index, command.size());
      if (LIST_STARTS.contains(rest.get(0))) {
        listOutputs(rest).forEach(this::addAlias);
      }
      if (index == 0 && isDeclaration) {
        addDeclaration(rest);
      } else if (index == 0 || COMMAND_PREFIXES.contains(command.get(index - 1))) {
        addAssignments(rest);
      }
    }
  }

  private void addAlias(List<String> output) {
    int last = output.size() - 1;
    if (last > 0
        && !output.get(last - 1).matches("\\.|::")
        && output.get(last).matches("\\w.*")
        && isAddress(output.subList(0, last))) {
      columns.add(output.get(last));
    }
  }

  private void addDeclaration(List<String> declaration) {
    String type =
        declaration.stream().skip(1).dropWhile(TYPE_PREFIXES::contains).findFirst().orElse("");
    if (type.equals("tid")
        || (declaration.contains("%")
            && declaration.contains("ctid")
            && !declaration.contains("select"))) {
      variables.add(declaration.get(0));
      addAssignedValue(declaration, Set.of("=", "default"));
    } else {
      queriesByCursor.put(declaration.get(0), declaration);
    }
  }

  private void addAssignedValue(List<String> command, Set<String> operators) {
    List<String> value =
        command.stream().dropWhile(word -> !operators.contains(word)).skip(1).toList();
    if (!value.isEmpty()) {
      assignedValues.add(value);
    }
  }

  private void addAssignments(List<String> command) {
    if (command.size() < 2) {
      return;
    }
    String first = command.get(0);
    if (first.equals("return")
        && variables.contains(first)
        && !command.equals(List.of("return", "next"))) {
      addAssignedValue(command, Set.of(first));
    } else if (variables.contains(first) && command.get(1).matches("[:=\\[]")) {
      addAssignedValue(command, Set.of("="));
    } else if (first.equals("foreach") && variables.contains(command.get(1))) {
      addAssignedValue(command, Set.of("array"));
    } else if (first.equals("open") && command.contains("for")) {
      queriesByCursor.put(command.get(1), command);
    } else if (first.equals("for")) {
      addQueryTargets(splitList(command, 1), command);
    } else if (first.equals("select") && command.get(1).equals("into") && command.size() > 3) {
      if (variables.contains(command.get(2))) {
        assignedValues.add(splitList(command, 3).get(0));
      }
    } else if (command.lastIndexOf("into") > 0) {
      int intoIndex = command.lastIndexOf("into");
      addQueryTargets(
          splitList(command, intoIndex + 1),
          first.equals("fetch")
              ? queriesByCursor.getOrDefault(command.get(intoIndex - 1), List.of())
              : command);
    }
  }

  private void addQueryTargets(List<List<String>> targets, List<String> query) {
    List<List<String>> outputs = listOutputs(query);
    for (int index = 0; index < targets.size(); index++) {
      List<String> target = targets.get(index);
      if (!target.contains("(") && target.stream().anyMatch(variables::contains)) {
        assignedValues.add(index < outputs.size() ? outputs.get(index) : List.of());
      }
    }
  }

  private boolean isAddress(List<String> expression) {
    int queryIndex = expression.indexOf("select");
    if (queryIndex >= 0) {
      return splitList(expression, queryIndex + 1).stream().allMatch(this::isAddress);
    }
    String previous = "";
    for (String word : expression) {
      if (columns.contains(word) || (variables.contains(word) && !previous.equals("."))) {
        return true;
      }
      previous = word;
    }
    return !expression.isEmpty() && EMPTY_VALUE_WORDS.containsAll(expression);
  }

  /** Returns the output columns of the outermost query of {@code command}. */
  private static List<List<String>> listOutputs(List<String> command) {
    int start = -1;
    int minDepth = Integer.MAX_VALUE;
    int depth = 0;
    for (int index = 0; index < command.size() && depth >= 0; index++) {
      String word = command.get(index);
      depth += getDepthChange(word);
      if (LIST_STARTS.contains(word)
          && (depth < minDepth || (depth == minDepth && word.equals("returning")))) {
        start = index + 1;
        minDepth = depth;
      }
    }
    return start < 0 ? List.of() : splitList(command, start);
  }

  private static List<List<String>> splitList(List<String> words, int start) {
    List<List<String>> items = new ArrayList<>();
    int itemStart = start;
    int index = start;
    for (int depth = 0; index < words.size(); index++) {
      String word = words.get(index);
      depth += getDepthChange(word);
      if (depth < 0 || (depth == 0 && LIST_ENDS.contains(word))) {
        break;
      } else if (depth == 0 && word.equals(",")) {
        items.add(words.subList(itemStart, index));
        itemStart = index + 1;
      }
    }
    items.add(words.subList(itemStart, index));
    return items;
  }

  private static int getDepthChange(String word) {
    return switch (word) {
      case "(", "[" -> 1;
      case ")", "]" -> -1;
      default -> 0;
    };
  }
}
