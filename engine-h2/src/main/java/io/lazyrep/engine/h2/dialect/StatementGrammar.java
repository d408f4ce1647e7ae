package io.lazyrep.engine.h2.dialect;

import static io.lazyrep.engine.h2.dialect.ExpressionGrammar.isAtSubquery;
import static io.lazyrep.engine.h2.dialect.ExpressionGrammar.isName;
import static io.lazyrep.engine.h2.dialect.ExpressionGrammar.readList;
import static io.lazyrep.engine.h2.dialect.ExpressionGrammar.readName;

import io.lazyrep.engine.h2.dialect.OutputNames.Input;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.h2.table.Column;
import org.h2.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * The forms of query and DML statement that the engine accepts. H2 gets no text that this grammar
 * has not accepted, so its own extensions, and forms that it evaluates differently, are refused.
 */
final class StatementGrammar {
  private final NameScope scope;
  private final ExpressionGrammar expressions = new ExpressionGrammar(this::readWholeQuery);
  private Map<String, List<String>> columnsByWithQuery = new HashMap<>();

  private StatementGrammar(NameScope scope) {
    this.scope = scope;
  }

  static void checkQuery(NameScope scope, List<Token> tokens) {
    new StatementGrammar(scope).readWholeQuery(tokens);
  }

  static void checkDml(NameScope scope, List<Token> tokens) {
    readAll(tokens, new StatementGrammar(scope)::readDml);
  }

  static void checkExpression(NameScope scope, List<Token> tokens) {
    readAll(tokens, new StatementGrammar(scope).expressions::readValue);
  }

  private static void readAll(List<Token> tokens, Consumer<DialectCursor> production) {
    DialectCursor cursor = new DialectCursor(tokens);
    production.accept(cursor);
    cursor.expectEnd();
  }

  private void readDml(DialectCursor cursor) {
    if (cursor.accept("insert", "into")) {
      readInsert(cursor);
    } else {
      boolean isUpdate = !cursor.accept("delete", "from");
      if (isUpdate) {
        cursor.expect("update");
      }
      cursor.accept("only");
      ObjectName.read(cursor);
      if (!cursor.isAt("set")) {
        readAlias(cursor);
      }
      if (isUpdate) {
        readAssignments(cursor);
      }
      if (cursor.isAt("from") || cursor.isAt("using")) {
        throw Refusals.create("UPDATE with FROM and DELETE with USING", "Use a subquery.");
      }
      readFilter(cursor, "where");
    }
    if (cursor.accept("returning")) {
      readList(cursor, this::readItem);
    }
  }

  private void readInsert(DialectCursor cursor) {
    ObjectName.read(cursor);
    if (cursor.accept("as")) {
      readName(cursor);
    }
    if (cursor.isAt("(") && !isAtSubquery(cursor)) {
      cursor.readIdentifierList();
    }
    cursor.accept("overriding", "system", "value");
    if (cursor.accept("values")) {
      readList(cursor, this::readAssignedRow);
    } else if (!cursor.accept("default", "values")) {
      readQuery(cursor);
    }
    if (cursor.accept("on", "conflict")) {
      // DmlPlan parses the arbiter.
      cursor.readUntil("do");
      if (!cursor.accept("do", "nothing")) {
        cursor.expect("do", "update");
        readAssignments(cursor);
        readFilter(cursor, "where");
      }
    }
  }

  private void readAssignments(DialectCursor cursor) {
    cursor.expect("set");
    do {
      if (!cursor.isAt("(")) {
        readName(cursor);
        cursor.expect("=");
        readAssignedValue(cursor);
        continue;
      }
      boolean hasOneColumn = cursor.readIdentifierList().size() == 1;
      cursor.expect("=");
      if (isAtSubquery(cursor)) {
        expressions.readSubquery(cursor);
      } else if (hasOneColumn) {
        throw cursor.createRefusal();
      } else {
        cursor.accept("row");
        readAssignedRow(cursor);
      }
    } while (cursor.accept(","));
  }

  private void readAssignedRow(DialectCursor cursor) {
    expressions.readGroup(cursor, row -> readList(row, this::readAssignedValue));
  }

  private void readAssignedValue(DialectCursor cursor) {
    if (!cursor.accept("default")) {
      expressions.readValue(cursor);
    }
  }

  private void readFilter(DialectCursor cursor, String keyword) {
    if (cursor.accept(keyword)) {
      expressions.readFilter(cursor);
    }
  }

  /** Returns the names of the query's columns, as do the other productions of a query. */
  private List<String> readWholeQuery(List<Token> tokens) {
    List<String> names = new ArrayList<>();
    expressions.runNested(() -> readAll(tokens, cursor -> names.addAll(readQuery(cursor))));
    return names;
  }

  private List<String> readQuery(DialectCursor cursor) {
    Map<String, List<String>> outerQueries = columnsByWithQuery;
    if (cursor.accept("with")) {
      columnsByWithQuery = new HashMap<>(outerQueries);
      cursor.accept("recursive");
      readList(cursor, this::readWithQuery);
    }
    boolean isEnclosed = cursor.isAt("(");
    OutputNames columns = readTerm(cursor);
    boolean isSetOperation = false;
    while (cursor.acceptAny("union", "intersect", "except")) {
      cursor.acceptAny("all", "distinct");
      readTerm(cursor);
      columns = OutputNames.ofNames(columns.getNames());
      isSetOperation = true;
    }
    // H2 would replace the clauses inside the parentheses with those that follow them.
    if (isSetOperation || !isEnclosed) {
      readOrder(cursor, columns, isSetOperation);
      readLimits(cursor);
    }
    columnsByWithQuery = outerQueries;
    return columns.getNames();
  }

  private void readWithQuery(DialectCursor cursor) {
    String name = readName(cursor);
    List<String> aliases = readColumnAliases(cursor);
    columnsByWithQuery.put(name, aliases);
    cursor.expect("as");
    columnsByWithQuery.put(name, renameColumns(readWholeQuery(cursor.readGroup()), aliases));
  }

  private void readOrder(DialectCursor cursor, OutputNames columns, boolean isSetOperation) {
    if (cursor.accept("order", "by")) {
      do {
        List<Token> key = cursor.capture(expressions::readValue);
        if (isSetOperation && key.size() > 1) {
          throw Refusals.create("ORDER BY an expression after UNION, INTERSECT or EXCEPT");
        }
        columns.checkSortKey(key);
        ExpressionGrammar.readDirection(cursor);
      } while (cursor.accept(","));
    }
  }

  /** H2 rejects a repeated clause, and most orders other than the standard's. */
  private void readLimits(DialectCursor cursor) {
    while (true) {
      if (cursor.accept("limit")) {
        expressions.readValue(cursor);
      } else if (cursor.accept("offset")) {
        expressions.readValue(cursor);
        cursor.acceptAny("row", "rows");
      } else if (cursor.accept("fetch", "first") || cursor.accept("fetch", "next")) {
        if (!cursor.acceptAny("row", "rows")) {
          expressions.readValue(cursor);
          cursor.acceptAny("row", "rows");
        }
        if (!cursor.accept("with", "ties")) {
          cursor.expect("only");
        }
      } else if (Stream.of("update", "no key update", "share", "key share")
          .anyMatch(mode -> cursor.accept(("for " + mode).split(" ", -1)))) {
        if (cursor.accept("of")) {
          readList(cursor, ExpressionGrammar::readName);
        }
        if (!cursor.accept("nowait")) {
          cursor.accept("skip", "locked");
        }
      } else {
        return;
      }
    }
  }

  private OutputNames readTerm(DialectCursor cursor) {
    if (cursor.isAt("(")) {
      return OutputNames.ofNames(readWholeQuery(cursor.readGroup()));
    } else if (cursor.accept("table")) {
      return OutputNames.ofNames(listColumns(ObjectName.read(cursor)));
    } else if (!cursor.accept("values")) {
      return readSelect(cursor);
    }
    List<List<Token>> row;
    do {
      row = DialectCursor.splitAtCommas(cursor.readGroup());
      row.forEach(value -> readAll(value, expressions::readValue));
    } while (cursor.accept(","));
    return OutputNames.ofValues(row.size());
  }

  private OutputNames readSelect(DialectCursor cursor) {
    cursor.expect("select");
    List<List<Token>> distinctKeys = new ArrayList<>();
    if (cursor.accept("distinct", "on")) {
      expressions.readGroup(
          cursor,
          keys -> readList(keys, key -> distinctKeys.add(key.capture(expressions::readValue))));
    } else {
      cursor.acceptAny("distinct", "all");
    }
    List<Consumer<OutputNames>> items = new ArrayList<>();
    readList(cursor, item -> items.add(readItem(item)));
    List<Input> inputs = new ArrayList<>();
    if (cursor.accept("from")) {
      Set<String> outerTables = new HashSet<>();
      readList(cursor, item -> inputs.addAll(readJoins(item, outerTables)));
      if (inputs.stream().anyMatch(input -> outerTables.contains(input.table()))) {
        throw Refusals.create(
            "a join condition that names a table outside its join", "Move it to WHERE.");
      }
    }
    OutputNames columns = new OutputNames(inputs);
    items.forEach(item -> item.accept(columns));
    distinctKeys.forEach(columns::checkDistinctKey);
    readFilter(cursor, "where");
    if (cursor.accept("group", "by")) {
      readList(cursor, key -> columns.checkGroupKey(key.capture(expressions::readValue)));
    }
    readFilter(cursor, "having");
    if (cursor.accept("window")) {
      do {
        readName(cursor);
        cursor.expect("as");
        expressions.readGroup(cursor, expressions::readWindow);
      } while (cursor.accept(","));
    }
    return columns;
  }

  /** Returns the step that adds the item's columns, once {@code FROM} has been read. */
  private Consumer<OutputNames> readItem(DialectCursor cursor) {
    if (cursor.accept("*")) {
      return columns -> columns.addAsterisk(null);
    } else if (cursor.peek(1).isSymbol(".") && cursor.peek(2).isSymbol("*")) {
      String table = readName(cursor);
      cursor.expect(".", "*");
      return columns -> columns.addAsterisk(table);
    }
    List<Token> expression = cursor.capture(expressions::readValue);
    String alias = cursor.accept("as") ? cursor.readIdentifier() : readAlias(cursor);
    return columns -> columns.addItem(expression, alias);
  }

  private static @Nullable String readAlias(DialectCursor cursor) {
    return cursor.accept("as") || isName(cursor.peek(0)) ? readName(cursor) : null;
  }

  /**
   * Adds the qualifiers that its conditions use, but that it has not joined, to {@code
   * outerTables}.
   */
  private List<Input> readJoins(DialectCursor cursor, Set<String> outerTables) {
    List<Input> inputs = new ArrayList<>(readTable(cursor, outerTables));
    while (Stream.of("join", "inner", "left", "right", "cross", "natural").anyMatch(cursor::isAt)) {
      boolean isCross = cursor.accept("cross");
      boolean isNatural = !isCross && cursor.accept("natural");
      if (!isCross && !cursor.accept("inner") && cursor.acceptAny("left", "right")) {
        cursor.accept("outer");
      }
      cursor.expect("join");
      List<Input> right = readTable(cursor, outerTables);
      List<String> merged = List.of();
      if (isNatural) {
        List<String> rightNames = right.stream().map(Input::name).toList();
        merged = inputs.stream().map(Input::name).filter(rightNames::contains).toList();
      } else if (!isCross && cursor.accept("using")) {
        merged = cursor.readIdentifierList();
      } else if (!isCross) {
        cursor.expect("on");
        DialectCursor condition = new DialectCursor(cursor.capture(expressions::readFilter));
        while (!condition.isAtEnd()) {
          String name = condition.next().value();
          if (condition.isAt(".")
              && Stream.concat(inputs.stream(), right.stream())
                  .noneMatch(input -> name.equals(input.table()))) {
            outerTables.add(name);
          }
        }
      }
      for (String name : merged) {
        if (inputs.stream().filter(input -> input.name().equals(name)).count() > 1
            || right.stream().filter(input -> input.name().equals(name)).count() > 1) {
          throw Refusals.create("a join on the ambiguous column \"" + name + "\"", "Use ON.");
        }
      }
      for (Input input : right) {
        inputs.add(merged.contains(input.name()) ? new Input(input.table(), "") : input);
      }
    }
    return inputs;
  }

  private List<Input> readTable(DialectCursor cursor, Set<String> outerTables) {
    List<String> names;
    String name = null;
    if (isAtSubquery(cursor)) {
      names = readWholeQuery(cursor.readGroup());
    } else if (cursor.isAt("(")) {
      List<Input> inputs = new ArrayList<>();
      expressions.readGroup(cursor, content -> inputs.addAll(readJoins(content, outerTables)));
      return inputs;
    } else if (cursor.isAt("generate_series", "(") || cursor.isAt("pg_sleep", "(")) {
      name = cursor.peek(0).value();
      expressions.readCall(cursor);
      names =
          List.of(
              cursor.isAt("as")
                  ? cursor.peek(1).value()
                  : isName(cursor.peek(0)) ? cursor.peek(0).value() : name);
    } else if (isName(cursor.peek(0))) {
      ObjectName relation = ObjectName.read(cursor);
      name = relation.name();
      names = listColumns(relation);
    } else {
      throw cursor.createRefusal();
    }
    String alias = readAlias(cursor);
    if (alias != null) {
      names = renameColumns(names, readColumnAliases(cursor));
    } else if (name == null) {
      throw Refusals.create("a subquery in FROM without an alias", "Add an alias.");
    }
    String table = alias != null ? alias : name;
    return names.stream().map(column -> new Input(table, column)).toList();
  }

  private static List<String> readColumnAliases(DialectCursor cursor) {
    return cursor.isAt("(") ? cursor.readIdentifierList() : List.of();
  }

  private static List<String> renameColumns(List<String> names, List<String> aliases) {
    return Stream.concat(aliases.stream(), names.stream().skip(aliases.size())).toList();
  }

  /** Returns no names for an unknown relation, which H2 reports. */
  private List<String> listColumns(ObjectName name) {
    List<String> withColumns = name.schema() == null ? columnsByWithQuery.get(name.name()) : null;
    if (withColumns != null) {
      return withColumns;
    }
    Table relation = scope.findRelation(name);
    if (relation == null && name.name().equals("dual")) {
      throw NameScope.createMissingRelationError(name);
    }
    return relation == null
        ? List.of()
        : Arrays.stream(relation.getColumns()).map(Column::getName).toList();
  }
}
