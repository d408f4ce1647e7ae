package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlScript;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the SQL that replicas run for each DDL command of one transaction, in command order. */
public final class DdlResolver {
  private static final String CONTEXT_PREFIX = "SQL statement \"";
  private static final String CONTEXT_SUFFIX = "\"\nPL/pgSQL function ";

  /** The objects whose commands fire no event trigger. */
  private static final Set<String> SHARED_OBJECTS =
      Set.of("role", "user", "group", "database", "tablespace", "owned", "parameter");

  /** The number of commands that have ended in each nested context. */
  private final Map<String, Integer> commandCounts = new HashMap<>();

  /** The commands in the SQL of each context in which one was needed. */
  private final Map<String, List<String>> scripts = new HashMap<>();

  /**
   * Returns the SQL for one command, or null if replicas run none.
   *
   * @param source the statement, or the error context if it {@code isNested} in a function
   * @param decision from {@code lazyrep_internal.on_ddl_end}: the action, the replacement, the
   *     command tag and the partition bounds
   */
  public @Nullable String resolve(String source, boolean isNested, List<String> decision) {
    int commandIndex = isNested ? commandCounts.merge(source, 1, Integer::sum) - 1 : 0;
    Supplier<String> statement =
        () -> isNested ? findNestedStatement(source, commandIndex, decision.get(2)) : source;
    return switch (decision.get(0)) {
      case "skip" -> null;
      case "replace" -> decision.get(1);
      case "omit_data" -> DdlRewriter.omitData(statement.get());
      case "replace_bounds" ->
          DdlRewriter.replaceBounds(statement.get(), decision.subList(3, decision.size()));
      case "repeat" -> statement.get();
      default -> throw new IllegalArgumentException("unknown DDL action in " + decision);
    };
  }

  /** Refuses the transaction unless the server has reported every command of each script. */
  public void verifyScripts() {
    scripts.forEach(
        (context, commands) -> {
          if (Objects.requireNonNull(commandCounts.get(context)) % commands.size() != 0) {
            throw createScriptRefusal();
          }
        });
  }

  /**
   * A dynamic SQL string can hold several commands, which all have the same context. It runs to its
   * end each time, because an error would have removed its events.
   */
  private String findNestedStatement(String context, int commandIndex, String commandTag) {
    List<String> commands = scripts.computeIfAbsent(context, DdlResolver::listCommands);
    String command = commands.get(commandIndex % commands.size());
    String verb = commandTag.split(" ", 2)[0].toLowerCase(Locale.ROOT);
    if (!SqlLexer.tokenize(command, 1).get(0).isWord(verb)) {
      throw createScriptRefusal();
    }
    return command;
  }

  private static List<String> listCommands(String context) {
    List<String> statements = SqlScript.split(extractQuotedSql(context));
    List<String> commands =
        statements.size() == 1
            ? statements
            : statements.stream().filter(DdlResolver::firesEventTriggers).toList();
    if (commands.isEmpty()) {
      throw createRefusal();
    }
    return commands;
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
      return isSelectInto(tokens);
    }
    boolean hasOnClause = tokens.get(0).value().matches("grant|revoke|comment");
    int objectIndex = 1;
    if (hasOnClause) {
      // GRANT without ON grants a role.
      while (objectIndex < tokens.size() && !tokens.get(objectIndex).isWord("on")) {
        objectIndex++;
      }
      objectIndex++;
    }
    if (objectIndex + 1 >= tokens.size()) {
      return false;
    }
    Token object = tokens.get(objectIndex);
    Token next = tokens.get(objectIndex + 1);
    boolean namesTable =
        hasOnClause && (!next.isIdentifier() || next.isWord("to") || next.isWord("from"));
    return object.type() != Token.Type.WORD
        || !SHARED_OBJECTS.contains(object.value())
        || namesTable
        || (tokens.get(0).isWord("drop") && object.isWord("owned"));
  }

  /** {@code INTO} is reserved, so elsewhere it follows a verb or is the label of a column. */
  private static boolean isSelectInto(List<Token> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      if (tokens.get(index).isWord("into")
          && !previous.isSymbol(".")
          && Stream.of("insert", "merge", "as").noneMatch(previous::isWord)) {
        return !tokens.get(0).isWord("explain") && !tokens.get(0).isWord("prepare");
      }
    }
    return false;
  }

  private static SqlErrorException createScriptRefusal() {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "the schema changes that the server reported do not match the statements of an EXECUTE",
            "Use one EXECUTE for each statement."));
  }

  private static SqlErrorException createRefusal() {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "DDL inside a function is replicated only for LANGUAGE plpgsql",
            "Use a PL/pgSQL function, a DO block or a plain statement."));
  }
}
