package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.ParseResult;
import io.lazyrep.core.execution.Signature;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.reply.ReplyCollector.Filter;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.LiteralSettings;
import io.lazyrep.engine.postgres.session.StatementDescription;
import io.lazyrep.engine.postgres.session.UserTypes;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a statement that a backend parses again mean what it meant at the client's Parse.
 *
 * <p>Each statement of a backend is described once, and the server then keeps its types itself. The
 * run pauses for that reply, so that a statement whose types have changed is never executed.
 */
public final class SignatureWriter {
  private static final int MAX_DESCRIPTIONS = 2048;
  private static final byte[] PARSE_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeParseComplete);

  /** A Parse of the current run, whose result the dispatcher lacked for the later operations. */
  private record RunParse(int index, CompletableFuture<ParseResult> result) {}

  private final Map<Statement, RunParse> runParses = new HashMap<>();
  private final UserTypes userTypes;
  private final ClientSettings settings;
  private final BackendConnection connection;
  private final Map<String, StatementDescription> descriptions;
  private final TransactionEffects effects;
  private final ReplyCollector replies;
  private @Nullable Runnable continuation;
  private boolean hasMismatch;
  private boolean areResultsDiscardable;

  SignatureWriter(
      UserTypes userTypes,
      ClientSettings settings,
      PooledBackend backend,
      TransactionEffects effects,
      ReplyCollector replies) {
    this.userTypes = userTypes;
    this.settings = settings;
    connection = backend.connection;
    descriptions = backend.descriptions;
    this.effects = effects;
    this.replies = replies;
  }

  /** Whether the literals of {@code statement} read the same under {@code settings}. */
  public static boolean acceptsSettings(Statement statement, ClientSettings settings) {
    Signature signature = statement.signature();
    return signature == null
        || signature.literalSettings() == null
        || signature.literalSettings().equals(settings.literalSettings);
  }

  /** Writes a Parse of {@code statement} under the settings of its signature. */
  public void writeParse(int index, Statement statement, Runnable parser) {
    Signature signature = statement.signature();
    String values = signature == null ? null : signature.literalSettings();
    if (values == null || (!effects.isParsingAltered() && acceptsSettings(statement, settings))) {
      parser.run();
    } else {
      LiteralSettings.writeUnder(values, connection, createHandler(index), parser);
    }
  }

  /**
   * Answers a client's Parse, whose statement the backend has as {@code name}.
   *
   * @param filter hides the columns that the engine has added
   */
  void writeParseReply(
      int index, StatementProfile profile, String name, UnaryOperator<ReplyHandler> filter) {
    Statement statement = profile.statement();
    boolean readsLiterals =
        switch (profile.kind()) {
          case QUERY, DML, EXPLAIN, DECLARE -> true;
          default -> false;
        };
    boolean hasParameters =
        switch (profile.kind()) {
          case DDL, PROCEDURAL -> statement.text().contains("$1");
          default -> false;
        };
    if (!readsLiterals && !hasParameters) {
      replies.addLocalReply(index, PARSE_COMPLETE);
      return;
    }
    CompletableFuture<@Nullable String> values =
        findLiteralSettings(readsLiterals ? statement.text() : "");
    RelativeTimeLiterals times = RelativeTimeLiterals.enqueueQueries(statement, connection);
    CompletableFuture<ParseResult> result = new CompletableFuture<>();
    runParses.put(statement, new RunParse(index, result));
    StatementDescription known = descriptions.get(name);
    if (known != null && values.isDone() && times.isEmpty()) {
      result.complete(createResult(statement, known, values, times));
      replies.addLocalReply(index, result.join().encodeMessage());
      return;
    }
    ReplyHandler output = replies.createHandler(index, Filter.ALL);
    writeDescribe(
        index,
        name,
        filter,
        description -> {
          result.complete(createResult(statement, description, values, times));
          output.onMessage((byte) '1', Unpooled.wrappedBuffer(result.join().encodeMessage()));
        });
  }

  void beginRun() {
    runParses.clear();
  }

  /**
   * Pauses the run if it has the Parse of {@code statement} before {@code executionIndex}, an
   * execution that may have changed the schema or a setting. {@code next} then gets the statement
   * as that Parse has fixed it.
   */
  boolean awaitParseResult(Statement statement, int executionIndex, Consumer<Statement> next) {
    RunParse parse = statement.signature() == null ? runParses.get(statement) : null;
    if (parse == null || parse.index() > executionIndex) {
      return false;
    }
    continuation = () -> next.accept(parse.result().join().createStatement(statement.text()));
    return true;
  }

  /** Pauses the run, and passes on what the SQL {@code PREPARE} of {@code name} has fixed. */
  public void writeCapture(
      int index, Statement statement, String name, Consumer<ParseResult> next) {
    CompletableFuture<@Nullable String> values = findLiteralSettings(statement.text());
    RelativeTimeLiterals times = RelativeTimeLiterals.enqueueQueries(statement, connection);
    CompletableFuture<StatementDescription> description = new CompletableFuture<>();
    writeDescribe(index, name, UnaryOperator.identity(), description::complete);
    continuation = () -> next.accept(createResult(statement, description.join(), values, times));
  }

  /** Whether the backend's statement {@code name} is known to have the types of the signature. */
  public boolean isVerified(@Nullable Signature signature, String name) {
    if (signature == null || signature.typeHash() == Signature.UNCHECKED) {
      return true;
    }
    StatementDescription known = descriptions.get(name);
    return known != null && known.matches(signature, userTypes);
  }

  /** Runs {@code next} if the statement {@code name} has the types of {@code signature}. */
  public void writeCheck(
      int index,
      Signature signature,
      String name,
      UnaryOperator<ReplyHandler> filter,
      Runnable next) {
    writeDescribe(
        index,
        name,
        filter,
        description -> hasMismatch |= !description.matches(signature, userTypes));
    if (areResultsDiscardable || effects.getCaptureMode() == null) {
      // Only plain reads run outside a transaction block, and their result can be discarded.
      next.run();
      return;
    }
    continuation =
        () -> {
          if (hasMismatch) {
            hasMismatch = false;
            StatementRefusals.writeError(
                SqlError.RESULT_TYPE_CHANGED, connection, createHandler(index));
          } else {
            next.run();
          }
        };
  }

  /** Declares that a run with {@link #hasMismatch} is rolled back, so that no check pauses. */
  void setResultsDiscardable() {
    areResultsDiscardable = true;
  }

  /** Whether a statement with a discardable result has run with other types. */
  boolean hasMismatch() {
    return hasMismatch;
  }

  /** Whether nothing more can be written until the backend has answered. */
  boolean isPaused() {
    return continuation != null;
  }

  /** Ends the pause, and returns what to write if the requests so far have succeeded. */
  @Nullable Runnable takeContinuation() {
    Runnable taken = continuation;
    continuation = null;
    return taken;
  }

  private CompletableFuture<@Nullable String> findLiteralSettings(String text) {
    if (!LiteralSettings.canAffect(text)) {
      return CompletableFuture.completedFuture(null);
    }
    return effects.isParsingAltered()
        ? LiteralSettings.enqueueQuery(connection).<@Nullable String>thenApply(values -> values)
        : CompletableFuture.completedFuture(settings.literalSettings);
  }

  private ParseResult createResult(
      Statement statement,
      StatementDescription description,
      CompletableFuture<@Nullable String> literalSettings,
      RelativeTimeLiterals times) {
    ParseResult types =
        description.createResult(statement.parameterTypes(), userTypes, literalSettings.join());
    return new ParseResult(
        types.parameterTypes(), types.signature(), times.createFixedText(), times.isResolvable());
  }

  private void storeDescription(String name, StatementDescription description) {
    if (descriptions.size() >= MAX_DESCRIPTIONS) {
      descriptions.clear();
    }
    if (connection.mentionsCachedStatement(name)) {
      descriptions.put(name, description);
    }
  }

  private void writeDescribe(
      int index,
      String name,
      UnaryOperator<ReplyHandler> filter,
      Consumer<StatementDescription> consumer) {
    StatementDescription description = new StatementDescription();
    ReplyHandler errorHandler = createHandler(index);
    connection.writeDescribe(
        'S',
        name,
        filter.apply(
            new ReplyHandler() {
              @Override
              public void onMessage(byte type, ByteBuf message) {
                if (type != 'A' && description.addReply(type, message)) {
                  storeDescription(name, description);
                  consumer.accept(description);
                }
              }

              @Override
              public void onError(PostgresException error) {
                errorHandler.onError(error);
              }

              @Override
              public void onSkipped(PostgresException cause) {
                errorHandler.onSkipped(cause);
              }
            }));
  }

  private ReplyHandler createHandler(int index) {
    return replies.createHandler(index, Filter.NONE);
  }
}
