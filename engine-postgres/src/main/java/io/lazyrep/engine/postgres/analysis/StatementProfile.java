package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.StatementShape;
import io.lazyrep.sql.StatementSyntax;
import io.lazyrep.sql.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a statement tells, whatever the schema.
 *
 * @param shape present for a query or DML statement that is small enough to analyze
 * @param isReusable whether one prepared statement gives the same results as parsing it each time
 * @param preparedName the name in {@code PREPARE}, {@code EXECUTE} or {@code DEALLOCATE}; empty for
 *     {@code DEALLOCATE ALL}
 * @param runsOutsideTransaction whether it is a maintenance command, such as {@code VACUUM}
 */
public record StatementProfile(
    Statement statement,
    StatementKind kind,
    @Nullable StatementShape shape,
    boolean isReusable,
    @Nullable SettingChange settingChange,
    @Nullable String preparedName,
    boolean runsOutsideTransaction,
    boolean readsStandardInput,
    SessionEffects effects) {

  /** Longer statements are neither analyzed nor cached. */
  public static final int MAX_CACHED_LENGTH = 32 << 10;

  /** Bounds the time and memory for a statement with bulk data. */
  private static final int MAX_TOKEN_COUNT = MAX_CACHED_LENGTH;

  public static StatementProfile of(Statement statement) {
    StatementSyntax syntax =
        StatementSyntax.parse(statement.text(), MAX_TOKEN_COUNT).skipLeadingSemicolons();
    List<Token> tokens = syntax.tokens();
    StatementKind kind = syntax.kind();
    if (syntax.isTruncated() && tokens.size() < MAX_TOKEN_COUNT) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a statement of " + MAX_TOKEN_COUNT + " or more tokens cannot start with a semicolon");
    }
    SqlError refusal =
        switch (kind) {
          // Only a prefix of these is tokenized.
          case QUERY, DML, DECLARE, EXPLAIN, PREPARE, EXECUTE, COPY_OUT -> null;
          default -> TokenLimit.findRefusal(statement.text());
        };
    if (refusal != null) {
      throw new SqlErrorException(refusal);
    }
    String text =
        NotifyRewriter.rewriteDefinition(
            kind == StatementKind.DDL
                ? UnloggedRewriter.removeUnlogged(statement.text(), tokens)
                : statement.text(),
            tokens);
    if (!text.equals(statement.text())) {
      return of(new Statement(text, statement.parameterTypes(), statement.signature()));
    }
    boolean isAnalyzable = syntax.isQueryOrDml() && statement.text().length() < MAX_CACHED_LENGTH;
    return new StatementProfile(
        statement,
        kind,
        isAnalyzable ? syntax.createShape() : null,
        isAnalyzable && !syntax.hasRelativeTime(),
        kind == StatementKind.SET ? SettingChange.parse(tokens, 0) : null,
        findPreparedName(kind, tokens),
        kind == StatementKind.MAINTENANCE,
        kind == StatementKind.COPY_IN && hasStandardInputSource(tokens),
        SessionEffects.ofStatement(
            tokens, kind == StatementKind.PROCEDURAL || kind == StatementKind.DDL));
  }

  /** Whether it can call a routine, other than a deferred trigger of an earlier statement. */
  public boolean canRunCode() {
    return switch (kind) {
      case SET, LOCK, NOTIFY, DISCARD -> false;
      default -> true;
    };
  }

  /** Whether it can change what the text of a later statement in its transaction means. */
  public boolean affectsParsing() {
    return effects.affectsParsing()
        || switch (kind) {
          case DDL, EXPLAIN, EXECUTE, DISCARD, OTHER -> true;
          default -> false;
        };
  }

  /** The server reads {@code FROM STDOUT} as {@code FROM STDIN}. */
  private static boolean hasStandardInputSource(List<Token> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index - 1).isWord("from")
          && (tokens.get(index).isWord("stdin") || tokens.get(index).isWord("stdout"))) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable String findPreparedName(StatementKind kind, List<Token> tokens) {
    int index =
        switch (kind) {
          case PREPARE, EXECUTE -> 1;
          case DEALLOCATE ->
              tokens.size() > 2 && tokens.get(1).isWord("prepare") && tokens.get(2).isIdentifier()
                  ? 2
                  : 1;
          case EXPLAIN, DDL -> findNestedExecute(kind, tokens) + 1;
          default -> 0;
        };
    if (index == 0 || index >= tokens.size() || !tokens.get(index).isIdentifier()) {
      return null;
    }
    String name = tokens.get(index).value();
    return tokens.get(index).isWord("all") ? "" : SqlText.truncateIdentifier(name);
  }

  /** Returns the index of the keyword in {@code EXPLAIN EXECUTE} or {@code AS EXECUTE}, or -1. */
  private static int findNestedExecute(StatementKind kind, List<Token> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index).isWord("execute")
          && (kind == StatementKind.EXPLAIN || tokens.get(index - 1).isWord("as"))) {
        return index;
      }
    }
    return -1;
  }
}
