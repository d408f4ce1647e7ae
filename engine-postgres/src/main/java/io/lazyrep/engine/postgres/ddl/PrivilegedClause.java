package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A clause that the server would refuse for the database's owner: the role attributes {@code
 * BYPASSRLS} and {@code REPLICATION}, and {@code FOR ALL TABLES}. Its command runs without it, and
 * a function follows that only the owner may call.
 *
 * @param object the name of the role or publication
 * @param callTemplate the SQL of that call, with {@code %s} for the name
 */
public record PrivilegedClause(Token object, int start, int end, String callTemplate) {
  private static final int MAX_TOKEN_COUNT = 1000;
  private static final List<String> ROLE_ATTRIBUTES = List.of("bypassrls", "replication");

  /** The words that precede a role's name in the options. */
  private static final Set<String> LIST_WORDS = Set.of("role", "group", "user", "admin");

  private static final Set<String> SPECIAL_ROLES =
      Set.of("current_role", "current_user", "session_user");

  /**
   * Spaces replace the clauses of the DDL {@code text}, so that error positions stay right. It also
   * applies {@link StoredLogThreshold}.
   */
  public static String removeClauses(String text) {
    String remaining = StoredLogThreshold.renameParameter(text);
    for (PrivilegedClause clause : findClauses(text)) {
      remaining =
          remaining.substring(0, clause.start)
              + " ".repeat(clause.end - clause.start)
              + remaining.substring(clause.end);
    }
    return remaining;
  }

  /** Writes the calls that apply the clauses of {@code text}, behind that command. */
  public static void writeCalls(String text, BackendConnection connection, ReplyHandler handler) {
    for (PrivilegedClause clause : findClauses(text)) {
      if (SPECIAL_ROLES.stream().anyMatch(clause.object::isWord)) {
        connection.writeInternalStatement(
            clause.callTemplate.formatted(clause.object.value()), handler);
      } else {
        connection.writeInternalStatement(
            clause.callTemplate.formatted("$1::pg_catalog.text::pg_catalog.name"),
            handler,
            (Object) clause.object.value().getBytes(StandardCharsets.ISO_8859_1));
      }
    }
  }

  private static List<PrivilegedClause> findClauses(String text) {
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKEN_COUNT));
    if (cursor.accept("create", "publication")) {
      Token publication = cursor.acceptToken();
      return publication != null
              && publication.isIdentifier()
              && cursor.accept("for", "all", "tables")
          ? List.of(
              new PrivilegedClause(
                  publication,
                  cursor.peek(-3).start(),
                  cursor.peek(-1).end(),
                  "SELECT lazyrep_internal.publish_all_tables(%s)"))
          : List.of();
    }
    boolean isCreation = cursor.isAt("create");
    return cursor.acceptAny("create", "alter") && cursor.acceptAny("role", "user", "group")
        ? findRoleAttributes(cursor, isCreation)
        : List.of();
  }

  private static List<PrivilegedClause> findRoleAttributes(TokenCursor cursor, boolean isCreation) {
    Token role = cursor.acceptToken();
    if (role == null
        || !role.isIdentifier()
        || cursor.acceptAny("set", "reset", "rename", "for", "if")
        || cursor.isAt("in", "database")) {
      return List.of();
    }
    List<Token> options = new ArrayList<>();
    boolean isName = false;
    for (Token token = cursor.acceptToken(); token != null; token = cursor.acceptToken()) {
      if (!isName) {
        options.add(token);
      }
      isName = !isName && (token.isSymbol(",") || LIST_WORDS.stream().anyMatch(token::isWord));
    }
    List<PrivilegedClause> clauses = new ArrayList<>();
    for (String attribute : ROLE_ATTRIBUTES) {
      List<Token> matches =
          options.stream()
              .filter(token -> token.isWord(attribute) || token.isWord("no" + attribute))
              .toList();
      // The server rejects a repeated option, and needs no privilege for the default of a new role.
      if (matches.size() == 1 && (!isCreation || matches.get(0).isWord(attribute))) {
        Token option = matches.get(0);
        clauses.add(
            new PrivilegedClause(
                role,
                option.start(),
                option.end(),
                "SELECT lazyrep_internal.set_%s(%%s, %s)"
                    .formatted(attribute, option.isWord(attribute))));
      }
    }
    return clauses;
  }
}
