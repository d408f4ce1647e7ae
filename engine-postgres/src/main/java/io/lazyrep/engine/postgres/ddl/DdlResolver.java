package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlScript;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the SQL that replicas run for each DDL command of one transaction, in command order. */
public final class DdlResolver {
  private static final String CONTEXT_PREFIX = "SQL statement \"";
  private static final String CONTEXT_SUFFIX = "\"\nPL/pgSQL function ";

  /** The objects whose commands fire no event trigger. */
  private static final Set<String> SHARED_OBJECTS =
      Set.of("role", "user", "group", "database", "tablespace", "owned");

  private String previousContext = "";
  private int repetitionCount;

  /**
   * Returns the SQL for one command, or null if replicas run none.
   *
   * @param source the statement, or the error context if it {@code isNested} in a function
   * @param action what {@code lazyrep_internal.on_ddl_end} decided
   */
  public @Nullable String resolve(
      String source, boolean isNested, String action, String replacement) {
    repetitionCount = isNested && source.equals(previousContext) ? repetitionCount + 1 : 0;
    previousContext = source;
    return switch (action) {
      case "skip" -> null;
      case "replace" -> replacement;
      case "omit_data" -> DdlRewriter.omitData(isNested ? findNestedStatement(source) : source);
      case "repeat" -> isNested ? findNestedStatement(source) : source;
      default -> throw new IllegalArgumentException("unknown DDL action \"" + action + "\"");
    };
  }

  /** A dynamic SQL string can hold several commands, which all have the same context. */
  private String findNestedStatement(String context) {
    List<String> statements = SqlScript.split(extractQuotedSql(context));
    List<String> commands =
        statements.size() == 1
            ? statements
            : statements.stream().filter(DdlResolver::firesEventTriggers).toList();
    if (commands.isEmpty()) {
      throw createRefusal();
    }
    return commands.get(repetitionCount % commands.size());
  }

  /** The context does not escape the SQL, which ends at the first suffix outside a literal. */
  private static String extractQuotedSql(String context) {
    if (!context.startsWith(CONTEXT_PREFIX)) {
      throw createRefusal();
    }
    int end = context.indexOf(CONTEXT_SUFFIX);
    for (; end >= 0; end = context.indexOf(CONTEXT_SUFFIX, end + 1)) {
      String sql = context.substring(CONTEXT_PREFIX.length(), end);
      if (SqlLexer.tokenize(sql).stream()
          .noneMatch(token -> token.type() == Token.Type.UNTERMINATED)) {
        return sql;
      }
    }
    throw createRefusal();
  }

  private static boolean firesEventTriggers(String statement) {
    List<Token> tokens = SqlLexer.tokenize(statement);
    if (StatementKind.classify(tokens) != StatementKind.DDL) {
      return false;
    }
    int objectIndex = 1;
    if (tokens.get(0).value().matches("grant|revoke|comment")) {
      // GRANT without ON grants a role.
      while (objectIndex < tokens.size() && !tokens.get(objectIndex).isWord("on")) {
        objectIndex++;
      }
      objectIndex++;
    }
    if (objectIndex >= tokens.size()) {
      return false;
    }
    Token object = tokens.get(objectIndex);
    return object.type() != Token.Type.WORD
        || !SHARED_OBJECTS.contains(object.value())
        || (tokens.get(0).isWord("drop") && object.isWord("owned"));
  }

  private static SqlErrorException createRefusal() {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "DDL inside a function is replicated only for LANGUAGE plpgsql",
            "Use a PL/pgSQL function, a DO block or a plain statement."));
  }
}
