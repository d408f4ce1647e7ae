package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.TableReference;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.ConstraintValidation;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The tables whose other writers a statement must stop so that it can commit under load. They come
 * from its text alone: a table that is missed costs a retry, never a wrong result.
 *
 * @param waits false for {@code NOWAIT}
 */
public record FenceRequest(Set<TableReference> tables, boolean waits) {
  public static final FenceRequest NONE = new FenceRequest(Set.of(), true);

  private static final int MAX_BLOCK_TOKENS = 10_000;

  /** The words after which a statement can start in PL/pgSQL. */
  private static final Set<String> BLOCK_WORDS = Set.of("begin", "then", "else", "loop");

  static FenceRequest parse(StatementKind kind, List<Token> tokens) {
    if (kind != StatementKind.PROCEDURAL || !tokens.get(0).isWord("do")) {
      return parseStatement(kind, tokens);
    }
    return tokens.stream()
        .filter(token -> token.type() == Token.Type.STRING)
        .map(body -> parseBlock(SqlLexer.tokenize(body.value(), MAX_BLOCK_TOKENS)))
        .reduce(NONE, FenceRequest::merge);
  }

  /** Returns the fences of the static statements in the body of a {@code DO} block. */
  private static FenceRequest parseBlock(List<Token> tokens) {
    FenceRequest fences = NONE;
    int start = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isSymbol(";")) {
        List<Token> statement = tokens.subList(start, index);
        fences = fences.merge(parseStatement(StatementKind.classify(statement), statement));
      }
      if (token.isSymbol(";")
          || (token.type() == Token.Type.WORD && BLOCK_WORDS.contains(token.value()))) {
        start = index + 1;
      }
    }
    // The block may skip a statement with NOWAIT, or catch its error.
    return new FenceRequest(fences.tables, true);
  }

  private static FenceRequest parseStatement(StatementKind kind, List<Token> tokens) {
    if (kind != StatementKind.DDL && kind != StatementKind.TRUNCATE && kind != StatementKind.LOCK) {
      return NONE;
    }
    if (ConstraintValidation.matches(tokens)) {
      return NONE;
    }
    CommandCursor cursor = new CommandCursor(tokens);
    Set<TableReference> tables = new HashSet<>();
    if (cursor.acceptAny("truncate", "lock")
        || cursor.accept("drop", "table")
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
    while (kind == StatementKind.DDL && !cursor.isAtEnd()) {
      if (cursor.accept("references") || cursor.accept("partition", "of")) {
        addTable(cursor, tables);
      } else {
        cursor.readToken();
      }
    }
    return new FenceRequest(Set.copyOf(tables), !cursor.skipPast("nowait"));
  }

  /** Returns a request for the tables of both. */
  public FenceRequest merge(FenceRequest other) {
    if (other.tables.isEmpty()) {
      return this;
    }
    Set<TableReference> union = new HashSet<>(tables);
    union.addAll(other.tables);
    return new FenceRequest(union, waits && other.waits);
  }

  private static void addTable(CommandCursor cursor, Set<TableReference> tables) {
    cursor.accept("if", "exists");
    cursor.accept("only");
    List<String> name = cursor.acceptQualifiedName().stream().map(WireFormat::decodeUtf8).toList();
    if (!name.isEmpty()) {
      tables.add(
          new TableReference(
              name.size() == 1 ? null : List.of(name.get(name.size() - 2)),
              name.get(name.size() - 1)));
    }
    cursor.accept("*");
  }
}
