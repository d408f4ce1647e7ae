package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.TableReference;
import io.lazyrep.sql.ConstraintValidation;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The tables whose other writers a statement must stop so that it can commit under load. They come
 * from its text alone: a table that is missed costs a retry, never a wrong result.
 *
 * @param tables their names as the client has encoded them, with one char for each byte
 * @param waits false for {@code NOWAIT}
 */
public record TableLockRequest(Set<TableReference> tables, boolean waits, Purpose purpose) {
  /** Decides which writers of a partition tree the statement conflicts with. */
  public enum Purpose {
    TRUNCATE,
    ATTACH_PARTITION,
    /** An {@code ALTER TABLE} in {@code SHARE UPDATE EXCLUSIVE} mode, which aborts no writer. */
    MAINTENANCE_OPTIONS,
    /** DDL of a view, which unlike {@code LOCK TABLE} does not lock the view's tables. */
    VIEW_DEFINITION,
    OTHER
  }

  public static final TableLockRequest NONE = new TableLockRequest(Set.of(), true, Purpose.OTHER);

  private static final int MAX_BLOCK_TOKENS = 10_000;

  /** The words after which a statement can start in PL/pgSQL. */
  private static final Set<String> BLOCK_WORDS = Set.of("begin", "then", "else", "loop");

  static TableLockRequest parse(StatementKind kind, List<Token> tokens) {
    if (kind != StatementKind.PROCEDURAL || !tokens.get(0).isWord("do")) {
      return parseStatement(kind, tokens);
    }
    return tokens.stream()
        .filter(token -> token.type() == Token.Type.STRING)
        .map(body -> parseBlock(SqlLexer.tokenize(body.value(), MAX_BLOCK_TOKENS)))
        .reduce(NONE, TableLockRequest::merge);
  }

  /** Returns the table locks of the static statements in the body of a {@code DO} block. */
  private static TableLockRequest parseBlock(List<Token> tokens) {
    TableLockRequest tableLocks = NONE;
    int start = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isSymbol(";")) {
        List<Token> statement = tokens.subList(start, index);
        tableLocks = tableLocks.merge(parseStatement(StatementKind.classify(statement), statement));
      }
      if (token.isSymbol(";")
          || (token.type() == Token.Type.WORD && BLOCK_WORDS.contains(token.value()))) {
        start = index + 1;
      }
    }
    // The block may skip a statement with NOWAIT, or catch its error.
    return new TableLockRequest(tableLocks.tables, true, tableLocks.purpose);
  }

  private static TableLockRequest parseStatement(StatementKind kind, List<Token> tokens) {
    if (kind != StatementKind.DDL && kind != StatementKind.TRUNCATE && kind != StatementKind.LOCK) {
      return NONE;
    }
    if (ConstraintValidation.matches(tokens)) {
      return NONE;
    }
    CommandCursor cursor = new CommandCursor(tokens);
    Set<TableReference> tables = new HashSet<>();
    if (cursor.accept("create", "or", "replace", "view")
        || cursor.accept("create", "or", "replace", "recursive", "view")
        || cursor.accept("alter", "view")
        || cursor.accept("drop", "view")) {
      do {
        addTable(cursor, tables);
      } while (cursor.accept(","));
      return new TableLockRequest(Set.copyOf(tables), true, Purpose.VIEW_DEFINITION);
    } else if (cursor.acceptAny("truncate", "lock")
        || cursor.accept("drop", "table")
        || (!cursor.isAt("drop", "index", "concurrently") && cursor.accept("drop", "index"))
        || cursor.accept("alter", "table")
        || cursor.accept("alter", "sequence")) {
      cursor.accept("table");
      do {
        addTable(cursor, tables);
      } while (cursor.accept(","));
    } else if (cursor.acceptAny("create", "alter", "drop")) {
      cursor.accept("or", "replace");
      cursor.acceptAny("unique", "constraint");
      if (cursor.acceptAny("index", "trigger", "policy") && cursor.skipPast("on")) {
        addTable(cursor, tables);
      }
    }
    // Writers hold ROW EXCLUSIVE, which does not conflict with these modes.
    if (kind == StatementKind.LOCK
        && (cursor.accept("in", "access", "share")
            || cursor.accept("in", "row")
            || cursor.accept("in", "share", "update"))) {
      return NONE;
    }
    Purpose purpose = kind == StatementKind.TRUNCATE ? Purpose.TRUNCATE : Purpose.OTHER;
    if (new CommandCursor(tokens).accept("alter", "table") && acceptMaintenanceActions(cursor)) {
      purpose = Purpose.MAINTENANCE_OPTIONS;
    }
    while (kind == StatementKind.DDL && !cursor.isAtEnd()) {
      if (cursor.accept("references") || cursor.accept("partition", "of")) {
        addTable(cursor, tables);
      } else if (cursor.accept("attach", "partition")) {
        purpose = Purpose.ATTACH_PARTITION;
      } else {
        cursor.readToken();
      }
    }
    return new TableLockRequest(Set.copyOf(tables), !cursor.skipPast("nowait"), purpose);
  }

  /** Whether {@code statement} is a {@code LOCK TABLE} in the mode that excludes readers. */
  public static boolean isAccessExclusiveLock(ParsedStatement statement) {
    if (statement.kind() != StatementKind.LOCK) {
      return false;
    }
    CommandCursor cursor =
        new CommandCursor(SqlLexer.tokenize(statement.statement().text(), MAX_BLOCK_TOKENS));
    return !cursor.skipPast("in") || cursor.accept("access", "exclusive");
  }

  /** Returns those of {@code resolvedTables}, which include the tables of views, that it locks. */
  public List<String> selectLockedTables(
      List<String> resolvedTables, UnaryOperator<String> decoder) {
    return purpose != Purpose.VIEW_DEFINITION
        ? resolvedTables
        : resolvedTables.stream()
            .filter(
                name ->
                    tables.stream()
                        .anyMatch(view -> name.endsWith("." + decoder.apply(view.name()))))
            .toList();
  }

  /** Returns a request for the tables of both. */
  public TableLockRequest merge(TableLockRequest other) {
    if (other.tables.isEmpty()) {
      return this;
    }
    Set<TableReference> union = new HashSet<>(tables);
    union.addAll(other.tables);
    return new TableLockRequest(
        union,
        waits && other.waits,
        tables.isEmpty() || purpose == other.purpose ? other.purpose : Purpose.OTHER);
  }

  /** Returns false at the first action of an {@code ALTER TABLE} that can stop writers. */
  private static boolean acceptMaintenanceActions(CommandCursor cursor) {
    do {
      if (cursor.accept("alter")) {
        cursor.accept("column");
        cursor.acceptToken();
      }
      boolean setsOptions =
          cursor.isAt("set", "(")
              || cursor.isAt("reset", "(")
              || cursor.isAt("set", "statistics")
              || cursor.isAt("cluster", "on")
              || cursor.isAt("set", "without", "cluster");
      // user_catalog_table needs ACCESS EXCLUSIVE.
      if (!setsOptions
          || cursor.readUntil(",").stream()
              .anyMatch(token -> token.value().equals("user_catalog_table"))) {
        return false;
      }
    } while (cursor.accept(","));
    return true;
  }

  private static void addTable(CommandCursor cursor, Set<TableReference> tables) {
    cursor.accept("if", "exists");
    cursor.accept("only");
    List<String> name = cursor.acceptQualifiedName();
    if (!name.isEmpty()) {
      tables.add(
          new TableReference(
              name.size() == 1 ? null : List.of(name.get(name.size() - 2)),
              name.get(name.size() - 1)));
    }
    cursor.accept("*");
  }
}
