package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.TableReference;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the {@link TableLockRequest}s of one transaction to what a replica cannot look up before a
 * batch runs: the tables that the transaction has created, and the batch's own search path.
 */
public final class TableLockReferences {
  private static final int MAX_TOKENS = 200;
  private static final int MAX_CREATED_NAMES = 10_000;
  private static final Pattern RESOLUTION_CHANGE =
      Pattern.compile(
          "search_path|\\b(re)?set\\s+(\\w+\\s+)?(role|all)\\b(?!\\s*=)", Pattern.CASE_INSENSITIVE);

  private final Set<String> createdNames = new HashSet<>(0);

  /**
   * Returns the tables to lease for {@code statements}, the next batch of the transaction. {@code
   * decoder} converts a name from the client's encoding.
   */
  public List<TableReference> addBatch(
      List<ParsedStatement> statements, boolean hasTableLocks, UnaryOperator<String> decoder) {
    if (!hasTableLocks) {
      statements.forEach(this::recordCreation);
      return List.of();
    }
    Set<TableReference> references = new LinkedHashSet<>();
    List<String> searchPath = null;
    for (ParsedStatement statement : statements) {
      searchPath = updateSearchPath(statement, searchPath);
      recordCreation(statement);
      for (TableReference reference : statement.tableLocks().tables()) {
        if (reference.schemas() != null) {
          references.add(reference);
        } else if (!createdNames.contains(reference.name())) {
          references.add(new TableReference(searchPath, reference.name()));
        }
      }
    }
    return references.stream().map(reference -> decodeNames(reference, decoder)).toList();
  }

  private static TableReference decodeNames(
      TableReference reference, UnaryOperator<String> decoder) {
    List<String> schemas = reference.schemas();
    return new TableReference(
        schemas == null ? null : schemas.stream().map(decoder).toList(),
        decoder.apply(reference.name()));
  }

  private void recordCreation(ParsedStatement statement) {
    if (statement.kind() != StatementKind.DDL || createdNames.size() >= MAX_CREATED_NAMES) {
      return;
    }
    CommandCursor cursor = createCursor(statement);
    if (!cursor.accept("create")) {
      return;
    }
    cursor.acceptAny("global", "local", "unlogged");
    boolean isTemporary = cursor.acceptAny("temp", "temporary");
    if (cursor.accept("table") && (!cursor.accept("if", "not", "exists") || isTemporary)) {
      List<String> name = cursor.acceptQualifiedName();
      if (name.size() == 1) {
        createdNames.add(name.get(0));
      }
    }
  }

  /** The argument and the result are as {@link TableReference#schemas}. */
  private static @Nullable List<String> updateSearchPath(
      ParsedStatement statement, @Nullable List<String> searchPath) {
    CommandCursor cursor = createCursor(statement);
    if (cursor.accept("set")) {
      cursor.acceptAny("local", "session");
      if ((cursor.accept("schema") || (cursor.accept("search_path") && cursor.acceptAny("to", "=")))
          && !cursor.isAt("default")) {
        return cursor.readUntil(";").stream()
            .filter(token -> !token.isSymbol(","))
            .map(Token::value)
            .toList();
      }
    }
    return switch (statement.kind()) {
      case SET, QUERY, PROCEDURAL ->
          RESOLUTION_CHANGE.matcher(statement.statement().text()).find() ? List.of() : searchPath;
      default -> searchPath;
    };
  }

  private static CommandCursor createCursor(ParsedStatement statement) {
    return new CommandCursor(SqlLexer.tokenize(statement.statement().text(), MAX_TOKENS));
  }
}
