package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps a client session's state between transactions, as a dispatcher does. */
final class TestSession {
  /** The end of a run, with all of its output. */
  record Result(byte[] output, Completion completion) {
    Outcome getOutcome() {
      return completion.outcome();
    }

    /** The SQLSTATE of the outcome, or "ok". */
    String getSqlState() {
      if (getOutcome() instanceof Outcome.Failed failed) {
        return failed.sqlState();
      } else if (getOutcome() instanceof Outcome.Aborted aborted) {
        return aborted.error().sqlState();
      }
      return getOutcome() instanceof Outcome.SessionLost ? "lost" : "ok";
    }

    String getMessageTypes() {
      StringBuilder types = new StringBuilder();
      forEachMessage((type, body) -> types.append(type));
      return types.toString();
    }

    /** Each row as its text values, separated by "|". */
    List<String> getRows() {
      List<String> rows = new ArrayList<>();
      forEachMessage(
          (type, body) -> {
            if (type == 'D') {
              rows.add(
                  WireFormat.readValues(body).stream()
                      .map(
                          value ->
                              value == null ? "NULL" : new String(value, StandardCharsets.UTF_8))
                      .collect(Collectors.joining("|")));
            }
          });
      return rows;
    }

    private void forEachMessage(BiConsumer<Character, ByteBuf> consumer) {
      ByteBuf input = Unpooled.wrappedBuffer(output);
      while (input.isReadable()) {
        consumer.accept((char) input.readByte(), input.readSlice(input.readInt() - Integer.BYTES));
      }
    }

    @Override
    public String toString() {
      return getOutcome() instanceof Outcome.Failed failed
          ? new String(failed.errorResponse(), StandardCharsets.UTF_8).replace('\0', ' ')
          : getOutcome().toString();
    }
  }

  /** One attempt. */
  final class Transaction implements TransactionListener {
    final BlockingQueue<Integer> chunkSizes = new LinkedBlockingQueue<>();
    final CompletableFuture<Void> copyFailure = new CompletableFuture<>();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
    private final EngineTransaction transaction;

    private Transaction(boolean isExplicit) {
      this(isExplicit, false);
    }

    private Transaction(boolean isExplicit, boolean isReadCommitted) {
      TransactionStart start =
          new TransactionStart(
              id,
              state,
              0,
              isExplicit,
              false,
              isPinned,
              TransactionStart.Mode.NORMAL,
              isReadCommitted,
              false,
              null);
      transaction =
          replica.await(() -> CompletableFuture.completedFuture(replica.engine.begin(start, this)));
    }

    void call(Consumer<EngineTransaction> action) {
      replica.reactor.execute(() -> action.accept(transaction));
    }

    <T> T await(Function<EngineTransaction, CompletableFuture<T>> action) {
      return replica.await(() -> action.apply(transaction));
    }

    Transaction send(List<Operation> operations, boolean finish) {
      call(target -> target.run(operations, finish));
      return this;
    }

    /** Waits for the end of the run, and commits a finished transaction. */
    Result awaitResult() {
      Result result = takeResult();
      if (result.completion().variables() != null) {
        state =
            new SessionState(
                state.user(),
                state.startupParameters(),
                state.settings(),
                result.completion().variables());
      }
      if (result.getOutcome() instanceof Outcome.Finished finished) {
        if (finished.writeset() != null) {
          replica.commit(
              finished.writeset(),
              version -> {
                if (finished.awaitsVerdict()) {
                  call(target -> target.commitLocalState(version));
                }
              });
        } else if (finished.awaitsVerdict()) {
          call(target -> target.commitLocalState(0));
        }
        if (finished.awaitsVerdict()) {
          Result resolved = takeResult();
          if (finished.writeset() == null && !(resolved.getOutcome() instanceof Outcome.Finished)) {
            return resolved;
          }
          assertThat(resolved.getOutcome()).isInstanceOf(Outcome.Finished.class);
          isPinned = ((Outcome.Finished) resolved.getOutcome()).isPinned();
        } else {
          isPinned = finished.isPinned();
        }
        if (finished.settings() != null) {
          state =
              new SessionState(
                  state.user(), state.startupParameters(), finished.settings(), state.variables());
        }
      }
      return result;
    }

    Result run(String... statements) {
      return send(toQueries(statements), false).awaitResult();
    }

    List<String> query(String... statements) {
      return requireSuccess(run(statements)).getRows();
    }

    Result commit() {
      return send(List.of(), true).awaitResult();
    }

    /** Finishes the transaction, and leaves its writeset to the caller. */
    Writeset finishWithoutCommit() {
      return ((Outcome.Finished) send(List.of(), true).takeResult().getOutcome()).writeset();
    }

    boolean hasResult() {
      return !results.isEmpty();
    }

    Result takeResult() {
      try {
        return Objects.requireNonNull(results.poll(30, TimeUnit.SECONDS), "the run has not ended");
      } catch (InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
    }

    @Override
    public void onOutput(byte[] messages) {
      output.writeBytes(messages);
      chunkSizes.add(messages.length);
    }

    @Override
    public void onComplete(byte[] messages, Completion completion) {
      output.writeBytes(messages);
      results.add(new Result(output.toByteArray(), completion));
      output.reset();
    }

    @Override
    public void onCopyFailure() {
      copyFailure.complete(null);
    }

    @Override
    public void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
      resultCallback.accept(true);
    }
  }

  final SessionId id;
  SessionState state;
  boolean isPinned;
  private final TestReplica replica;

  TestSession(TestReplica replica, SessionId id, SessionState state) {
    this.replica = replica;
    this.id = id;
    this.state = state;
  }

  Transaction begin() {
    return new Transaction(true);
  }

  /** Begins a transaction at READ COMMITTED outside the lease. */
  Transaction beginReadCommitted() {
    return new Transaction(true, true);
  }

  /** Begins a transaction under the lease of {@code home}. */
  Transaction beginLeased(boolean isReadCommitted, HomeContext home) {
    Transaction transaction = new Transaction(true, isReadCommitted);
    transaction.call(target -> target.enterLease(home));
    return transaction;
  }

  /** Starts {@code statements} as one implicit transaction. */
  Transaction send(String... statements) {
    return new Transaction(false).send(toQueries(statements), true);
  }

  Result run(List<Operation> operations) {
    return new Transaction(false).send(operations, true).awaitResult();
  }

  Result run(String... statements) {
    return send(statements).awaitResult();
  }

  /** Runs {@code statements} as one transaction that must succeed, and returns their rows. */
  List<String> query(String... statements) {
    return requireSuccess(run(statements)).getRows();
  }

  Analysis analyze(String text) {
    return replica.await(() -> replica.engine.analyze(state, Statement.of(text)));
  }

  static List<Operation> toQueries(String... statements) {
    return Stream.of(statements)
        .<Operation>map(text -> new Operation.Query(Statement.of(WireFormat.encodeUtf8(text))))
        .toList();
  }

  private static Result requireSuccess(Result result) {
    assertThat(result.getSqlState()).as("%s", result).isEqualTo("ok");
    return result;
  }
}
