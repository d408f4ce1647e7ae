package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.LockName;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.pgwire.ErrorFields;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the sequence and advisory lock functions of one transaction. See agent-calls.sql. */
public final class TransactionCalls {
  private static final String CALL_SQL_STATE = "LZ100";

  /** The server writes this context, and no client can give a function this name. */
  private static final String CALL_CONTEXT = "PL/pgSQL function lazyrep_internal.send_to_agent(";

  /** The prefix of the session variables that hold {@code currval} and {@code lastval}. */
  private static final String VARIABLE_PREFIX = "sequence:";

  private static final String LAST_VALUE_VARIABLE = VARIABLE_PREFIX;

  /**
   * A lease is a quarter of what the transaction has drawn, which bounds the gap after it. A cycle
   * has no room for gaps.
   */
  private static final int LEASE_DIVISOR = 4;

  /** The transaction's side of the calls. */
  public interface Listener {
    void onLockCall(LockCall call, Consumer<Boolean> resultCallback);

    void onCallFailure(SqlError error);
  }

  private static final class Lease {
    final String sequence;
    final String sequenceKey;
    final SequenceDefinition definition;
    long leasedCount;
    long lastValue;

    Lease(String sequence, String sequenceKey, SequenceDefinition definition) {
      this.sequence = sequence;
      this.sequenceKey = sequenceKey;
      this.definition = definition;
    }
  }

  private final AgentCalls shared;
  private final int processId;
  private final CallEffects effects;
  private final Supplier<Map<String, String>> sessionVariables;
  private final Listener listener;
  private final Map<String, Lease> leasesByOid = new HashMap<>();
  private final Map<String, String> newVariables = new HashMap<>();
  private Cancellable pendingLease = () -> {};
  private boolean isClaimed;

  /** The token of the call that the backend waits for. A cancelled call must get no late reply. */
  private String token = "";

  public TransactionCalls(
      AgentCalls shared,
      int processId,
      CallEffects effects,
      Supplier<Map<String, String>> sessionVariables,
      Listener listener) {
    this.shared = shared;
    this.processId = processId;
    this.effects = effects;
    this.sessionVariables = sessionVariables;
    this.listener = listener;
  }

  public static boolean isCall(ErrorFields notice) {
    return notice.getSqlState().equals(CALL_SQL_STATE)
        && notice.fields().getOrDefault('W', "").startsWith(CALL_CONTEXT);
  }

  /** Implements {@code DISCARD SEQUENCES}. */
  public static void discardSequences(Map<String, String> variables) {
    variables.keySet().removeIf(name -> name.startsWith(VARIABLE_PREFIX));
  }

  /** Handles a notice for which {@link #isCall} holds. */
  public void handleCall(ErrorFields notice) {
    String[] fields = notice.getMessage().split(" ", -1);
    String callToken = notice.fields().getOrDefault('D', "");
    if (!callToken.isEmpty()) {
      token = callToken;
      pendingLease.cancel();
    }
    switch (fields[0]) {
      case "lease" -> leaseValues(fields, callToken);
      case "drawn" -> onDrawn(leasesByOid.get(fields[1]), Long.parseLong(fields[2]));
      case "current" -> setCurrentValue(fields[1], Long.parseLong(fields[2]));
      case "currval" -> reply(callToken, getVariable(VARIABLE_PREFIX + fields[1]));
      case "lastval" -> reply(callToken, getVariable(LAST_VALUE_VARIABLE));
      case "lock" ->
          callLock(
              new LockCall.Acquire(
                  parseLockName(fields), isTrue(fields[3]), isTrue(fields[4]), isTrue(fields[5])),
              callToken);
      case "unlock" ->
          callLock(new LockCall.Release(parseLockName(fields), isTrue(fields[3])), callToken);
      case "unlock_all" -> callLock(new LockCall.ReleaseAll(), callToken);
      default -> throw new IllegalStateException("unknown call " + fields[0]);
    }
  }

  /** Returns the session variables that changed since the last call. */
  public Map<String, String> takeNewVariables() {
    Map<String, String> taken = Map.copyOf(newVariables);
    newVariables.clear();
    return taken;
  }

  /** Must precede the release of the backend. */
  public void close() {
    pendingLease.cancel();
    if (!token.isEmpty()) {
      token = "";
      shared.deleteReply(processId);
    }
  }

  private void leaseValues(String[] fields, String callToken) {
    SequenceDefinition definition =
        new SequenceDefinition(
            fields[3],
            Long.parseLong(fields[4]),
            isTrue(fields[5]),
            Long.parseLong(fields[6]),
            Long.parseLong(fields[7]),
            Long.parseLong(fields[8]),
            isTrue(fields[9]));
    if (!isClaimed && !shared.getSequences().isBusy(definition)) {
      listener.onLockCall(
          new LockCall.Claim(),
          result -> {
            isClaimed = true;
            if (callToken.equals(token)) {
              leaseValues(fields, callToken);
            }
          });
      return;
    }
    Lease lease =
        leasesByOid.computeIfAbsent(
            fields[1], oid -> new Lease(decodeName(fields[2]), fields[10], definition));
    String sessionValue = getVariable(VARIABLE_PREFIX + lease.sequenceKey);
    pendingLease =
        shared
            .getSequences()
            .lease(
                definition,
                definition.cycles() ? 1 : 1 + lease.leasedCount / LEASE_DIVISOR,
                sessionValue.isEmpty() ? null : Long.valueOf(sessionValue),
                range -> {
                  if (range == null) {
                    reply(callToken, "");
                    return;
                  }
                  lease.leasedCount += range.count();
                  lease.lastValue =
                      range.firstValue() + (range.count() - 1) * definition.increment();
                  onDrawn(lease, range.firstValue());
                  reply(callToken, range.firstValue() + " " + range.count());
                });
  }

  /**
   * A client can forge the lease in its settings, so values that it was not granted are ignored.
   */
  private void onDrawn(@Nullable Lease lease, long value) {
    if (lease != null
        && lease.leasedCount > 0
        && !lease.definition.isAfter(value, lease.lastValue)
        && value >= lease.definition.minValue()
        && value <= lease.definition.maxValue()) {
      effects.setSequenceBound(
          lease.sequence, new Step.SequenceBound(lease.definition.counterName(), value));
      setCurrentValue(lease.sequenceKey, value);
    }
  }

  private void setCurrentValue(String sequenceKey, long value) {
    newVariables.put(VARIABLE_PREFIX + sequenceKey, Long.toString(value));
    newVariables.put(LAST_VALUE_VARIABLE, Long.toString(value));
  }

  private String getVariable(String name) {
    return newVariables.getOrDefault(name, sessionVariables.get().getOrDefault(name, ""));
  }

  private void callLock(LockCall call, String callToken) {
    listener.onLockCall(
        call,
        result -> {
          if (result && call instanceof LockCall.Acquire acquire) {
            effects.addAdvisoryLock(acquire.name(), acquire.shared());
          }
          reply(callToken, result.toString());
        });
  }

  private void reply(String callToken, String reply) {
    if (callToken.equals(token)) {
      try {
        shared.writeReply(processId, token, reply);
      } catch (IOException exception) {
        listener.onCallFailure(
            SqlError.of(
                SqlError.CANNOT_CONNECT_NOW,
                "the replica cannot write a reply file: " + exception));
      }
    }
  }

  private static LockName.Advisory parseLockName(String[] fields) {
    return new LockName.Advisory(Long.parseLong(fields[1]), isTrue(fields[2]));
  }

  private static boolean isTrue(String field) {
    return field.equals("t");
  }

  private static String decodeName(String hex) {
    return new String(HexFormat.of().parseHex(hex), StandardCharsets.UTF_8);
  }
}
