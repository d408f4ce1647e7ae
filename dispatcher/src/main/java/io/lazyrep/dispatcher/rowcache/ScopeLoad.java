package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.rowcache.CachedTable.Patch;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.WireFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one scope, and of any {@link AdjacentScopes}, from a replica, with the role and
 * settings of a session that has missed it. No client waits for it, so it is neither hedged nor
 * retried.
 */
final class ScopeLoad implements Attempt.Listener, Watchdog.Watched {
  private static final long TIMEOUT_NANOS = 1_000_000_000;
  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final List<Boolean> ALL_BINARY = List.of(true);

  /** A registered scope, with the prefix of its entry. */
  record Target(RowCache.PendingLoad pending, RowBuffer prefix) {}

  private final RowCache cache;
  private final LoopContext loop;
  private final LoadBudget budget;
  private final ReadTemplate template;
  private final CachedTable table;
  private final List<Target> targets;
  private final Attempt attempt;
  private boolean hasEnded;

  ScopeLoad(
      RowCache cache,
      LoopContext loop,
      LoadBudget budget,
      ReadTemplate template,
      CachedTable table,
      List<Target> targets,
      ReplicaConnection replica) {
    this.cache = cache;
    this.loop = loop;
    this.budget = budget;
    this.template = template;
    this.table = table;
    this.targets = targets;
    attempt = replica.createAttempt(Runnable::run);
  }

  void start(SessionId sessionId, SessionState state, long requiredVersion) {
    int keyIndex = targets.get(0).prefix().bytes[0];
    table.markKeyLoaded(keyIndex);
    budget.recordStart(targets.size());
    loop.watchdog().add(this);
    loop.metrics().recordRowCacheLoad();
    byte[] arguments = encodeArguments(table.layout.indexedKeys().get(keyIndex));
    Statement statement =
        (isBlock() ? table.blockLoadStatements : table.loadStatements).get(keyIndex);
    attempt.run(
        new TransactionStart(
            sessionId, state, requiredVersion, false, false, false, TransactionStart.Mode.NORMAL),
        0,
        List.of(new Operation.Bind("", statement, arguments), new Operation.Execute("", 0)),
        true,
        null,
        this);
  }

  private byte[] encodeArguments(ScopeKey key) {
    Row keyValues = new Row(key.columns().size());
    keyValues.parse(targets.get(0).prefix().bytes, 1);
    List<byte @Nullable []> values = new ArrayList<>();
    for (int index = 0; index < key.columns().size(); index++) {
      boolean isInteger = key.columns().get(index).type() == ScopeType.INTEGER;
      RowBuffer value = new RowBuffer();
      (isInteger ? ValueType.BIGINT : ValueType.TEXT).writeBinary(value, keyValues, index);
      values.add(value.toArray());
    }
    if (isBlock()) {
      values.set(values.size() - 1, encodeLastValues(key));
    }
    return new BindArguments(ALL_BINARY, values, ALL_BINARY).encode();
  }

  private boolean isBlock() {
    return targets.size() > 1;
  }

  /** Returns the binary form of a {@code bigint[]} with the last key column of each target. */
  private byte[] encodeLastValues(ScopeKey key) {
    RowBuffer array = new RowBuffer();
    // The dimension count, the flag for NULL, the element type, the length and the lower bound
    for (int field : new int[] {1, 0, 20, targets.size(), 1}) {
      array.addInteger(field, Integer.BYTES);
    }
    Row keyValues = new Row(key.columns().size());
    for (Target target : targets) {
      keyValues.parse(target.prefix().bytes, 1);
      array.addInteger(Long.BYTES, Integer.BYTES);
      array.addInteger(keyValues.getInteger(key.columns().size() - 1), Long.BYTES);
    }
    return array.toArray();
  }

  @Override
  public void check(long nowNanos) {
    if (nowNanos - attempt.getSentNanos() > TIMEOUT_NANOS) {
      fail();
    }
  }

  /** Only a large result arrives in parts. */
  @Override
  public void onOutput(Attempt source, byte[] messages) {
    storeRows(null);
    fail();
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    fail();
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    Outcome outcome = completion.outcome();
    if (hasEnded || !outcome.equals(new Outcome.Finished(null, null, false, false))) {
      template.isLoadRefused |=
          outcome instanceof Outcome.Failed failed
              && failed.sqlState().equals(INSUFFICIENT_PRIVILEGE);
      fail();
      return;
    }
    Patch rows = decodeRows(messages);
    storeRows(rows);
    end(rows == null);
  }

  /** Each entry takes only the {@code rows} of its scope. Null means that they are too many. */
  private void storeRows(@Nullable Patch rows) {
    if (rows == null && isBlock()) {
      // No single scope is known to be too large.
      template.hasLargeScopes = true;
      cancelTargets();
    } else {
      targets.forEach(target -> cache.completeLoad(target.pending(), target.prefix(), rows));
    }
  }

  private void cancelTargets() {
    targets.forEach(target -> cache.cancelLoad(target.pending()));
  }

  /** Returns null if they are too many, or not those of the table's layout. */
  private @Nullable Patch decodeRows(byte[] messages) {
    Patch rows = table.createPatch();
    ByteBuffer input = ByteBuffer.wrap(messages);
    int rowCount = 0;
    // Skips BindComplete, and the notices that a session can ask for.
    for (int offset = ReadTemplate.skipMessages(messages, 0, "2N");
        messages[offset] != 'C';
        offset = ReadTemplate.skipMessages(messages, input.position(), "N")) {
      if (messages[offset] != 'D'
          || ++rowCount > RowCache.MAX_ROWS
          || !table.tryAddDataRow(
              rows, input.position(offset + WireFormat.HEADER_BYTES), messages)) {
        return null;
      }
    }
    return rows;
  }

  private void fail() {
    if (!hasEnded) {
      cancelTargets();
      end(true);
      attempt.abort();
    }
  }

  private void end(boolean isFailure) {
    hasEnded = true;
    budget.recordEnd(isFailure);
    loop.watchdog().remove(this);
  }
}
