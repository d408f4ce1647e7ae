package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.ParseResult;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The statements of SQL {@code PREPARE}. The session stores their text and signature, and a backend
 * has one only during a transaction that names it, so the server itself produces every reply and
 * error.
 */
public final class SqlPreparedStatements {
  private static final String KEY_PREFIX = SessionState.PREPARED_TEXT_PREFIX;
  private static final String SIGNATURE_KEY_PREFIX = "signature:";
  private static final int MAX_HEADER_TOKENS = 10_000;
  private static final String PORTAL = "lazyrep:prepare";

  private final SessionVariables variables;
  private final BackendConnection connection;
  private final SignatureWriter signatures;
  private final ReplyCollector replies;
  private final Set<String> usedNames = new HashSet<>();

  public SqlPreparedStatements(
      SessionVariables variables,
      BackendConnection connection,
      SignatureWriter signatures,
      ReplyCollector replies) {
    this.variables = variables;
    this.connection = connection;
    this.signatures = signatures;
    this.replies = replies;
  }

  /** Returns the text of the session's {@code PREPARE} of {@code name}, or null. */
  public @Nullable String findText(String name) {
    return variables.getAll().get(KEY_PREFIX + name);
  }

  /**
   * Makes the backend agree with the session about the statement {@code name} of {@code profile},
   * and then runs {@code next}.
   */
  public void writeDefinition(int index, StatementProfile profile, String name, Runnable next) {
    ReplyHandler handler = replies.createHandler(index, ReplyCollector.Filter.NONE);
    String text = findText(name);
    if (!name.isEmpty()) {
      usedNames.add(name);
      connection.writeClose('S', name, handler);
    }
    if (text == null) {
      next.run();
    } else if (profile.kind() == StatementKind.PREPARE
        || profile.kind() == StatementKind.DEALLOCATE) {
      // Only the name matters, and the text may no longer be valid.
      writePrepare("PREPARE " + SqlText.quoteIdentifier(name) + " AS SELECT", handler);
      next.run();
    } else {
      String encoded = Objects.requireNonNull(variables.getAll().get(SIGNATURE_KEY_PREFIX + name));
      ParseResult fixed = ParseResult.decodeBody(PooledBackend.toBytes(encoded));
      if (!fixed.isReusable()) {
        StatementRefusals.writeError(ParseResult.NOT_REUSABLE, connection, handler);
        return;
      }
      Statement statement = fixed.createStatement(text);
      signatures.writeParse(
          index, statement, () -> writeStatement(name, statement.text(), fixed, handler));
      if (signatures.isVerified(fixed.signature(), name)) {
        next.run();
      } else {
        signatures.writeCheck(index, fixed.signature(), name, UnaryOperator.identity(), next);
      }
    }
  }

  private void writeStatement(String name, String text, ParseResult fixed, ReplyHandler handler) {
    // Only the header of the PREPARE can name a user-defined type on every replica.
    if (!fixed.parameterTypes().contains(0)) {
      List<Token> tokens = SqlLexer.tokenize(text, MAX_HEADER_TOKENS);
      for (int index = 1; index < tokens.size(); index++) {
        if (tokens.get(index - 1).isWord("as")) {
          String body = text.substring(tokens.get(index - 1).end());
          connection.writeParse(name, body, fixed.parameterTypes(), handler);
          return;
        }
      }
    }
    writePrepare(text, handler);
  }

  private void writePrepare(String text, ReplyHandler handler) {
    connection.writeParse("", text, List.of(), handler);
    connection.writeBind(PORTAL, "", OperationWriter.NO_ARGUMENTS, handler);
    connection.writeExecute(PORTAL, 0, handler);
    connection.writeClose('P', PORTAL, handler);
  }

  /** Records the effect of executing {@code profile} as the operation {@code operationIndex}. */
  public void recordExecution(StatementProfile profile, String name, int operationIndex) {
    String text = profile.statement().text();
    if (profile.kind() == StatementKind.PREPARE) {
      signatures.writeCapture(
          operationIndex,
          Statement.of(text),
          name,
          fixed ->
              variables.update(
                  operationIndex,
                  map -> {
                    map.put(KEY_PREFIX + name, text);
                    map.put(
                        SIGNATURE_KEY_PREFIX + name,
                        new String(fixed.encodeBody(), StandardCharsets.ISO_8859_1));
                  }));
    } else if (profile.kind() == StatementKind.DEALLOCATE && name.isEmpty()) {
      variables.update(
          operationIndex,
          map ->
              map.keySet()
                  .removeIf(
                      key -> key.startsWith(KEY_PREFIX) || key.startsWith(SIGNATURE_KEY_PREFIX)));
      connection.clearStatementCache();
    } else if (profile.kind() == StatementKind.DEALLOCATE) {
      variables.update(
          operationIndex,
          map -> map.keySet().removeAll(Set.of(KEY_PREFIX + name, SIGNATURE_KEY_PREFIX + name)));
    }
  }

  /**
   * Removes the session's statements from the backend before its next use. Returns false if the
   * backend must have none: under the encoding of that use, another name than an ASCII one can be
   * invalid or name another statement.
   */
  public boolean tryDiscardDefinitions() {
    usedNames.stream().filter(SqlText::isAscii).forEach(connection::closeStatementLater);
    return usedNames.stream().allMatch(SqlText::isAscii);
  }
}
