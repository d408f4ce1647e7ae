package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.client.ObjectIds;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.SocketAddresses;
import io.lazyrep.core.execution.TimeoutSettings;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the sequence, session and advisory lock functions of one transaction. See
 * agent-calls.sql.
 */
public final class TransactionCalls {
  private static final String CALL_SQL_STATE = "LZ100";

  /** The server writes this context, and no client can give a function this name. */
  private static final String CALL_CONTEXT = "PL/pgSQL function lazyrep_internal.send_to_agent(";

  /** Transaction ids start above the native ones that an imported database can have stored. */
  public static final SequenceDefinition TRANSACTION_IDS =
      new SequenceDefinition(
          "transaction ids",
          new SequenceDefinition.Origin(1L << 40, false, 1),
          1,
          1,
          Long.MAX_VALUE,
          false);

  /** A listing of the sessions is not atomic, so a cycle must appear in consecutive ones. */
  private static final int DEADLOCK_SEARCH_COUNT = 2;

  private static final SqlError INVALID_LEASE =
      SqlError.of(
          "55000", "a sequence value was drawn from a lease that the transaction does not hold");

  /** The transaction's side of the calls. */
  public interface Listener {
    void onLockCall(LockCall call, Consumer<Boolean> resultCallback);

    void onCallFailure(SqlError error);

    @Nullable SocketAddresses getAddresses();

    /** Whether the client sent the running statements before the transaction's barrier. */
    boolean isFirstRun();
  }

  private final AgentCalls shared;
  private final int processId;
  private final CallEffects effects;
  private final SessionId session;
  private final Listener listener;
  private final TransactionSequences leases;
  private final SequenceCalls sequences;
  private final NativeLeases nativeLeases;

  /** See {@code detach_storage}. */
  private final Set<String> detachedFilenodes = new HashSet<>(0);

  private @Nullable Long transactionId;

  /** The token of the call that the backend waits for. A cancelled call must get no late reply. */
  private String token = "";

  /** The token of the last lock call that has got its result. */
  private String answeredLockToken = "";

  public TransactionCalls(
      AgentCalls shared,
      int processId,
      SessionId session,
      CallEffects effects,
      Supplier<Map<String, String>> sessionVariables,
      Listener listener) {
    this.shared = shared;
    this.processId = processId;
    this.effects = effects;
    this.session = session;
    this.listener = listener;
    leases =
        new TransactionSequences(
            shared.getSequences(),
            session,
            (claim, next) -> listener.onLockCall(claim, result -> next.run()));
    sequences =
        new SequenceCalls(
            shared.getSequences(), leases, effects, sessionVariables, listener::isFirstRun);
    nativeLeases =
        new NativeLeases(leases, sequences, shared::getSequenceRefresher, listener::onCallFailure);
  }

  public static boolean isCall(ErrorFields notice) {
    return notice.getSqlState().equals(CALL_SQL_STATE)
        && notice.fields().getOrDefault('W', "").startsWith(CALL_CONTEXT);
  }

  /** Implements {@code DISCARD SEQUENCES}. */
  public static void discardSequences(Map<String, String> variables) {
    variables.keySet().removeIf(name -> name.startsWith(SequenceCalls.VARIABLE_PREFIX));
  }

  /** Handles a notice for which {@link #isCall} holds. */
  public void handleCall(ErrorFields notice) {
    String[] fields = notice.getMessage().split(" ", -1);
    String callToken = notice.fields().getOrDefault('D', "");
    if (!callToken.isEmpty()) {
      token = callToken;
      nativeLeases.runAfterConfirmation(() -> runCall(fields, callToken));
    } else {
      runCall(fields, callToken);
    }
  }

  private void runCall(String[] fields, String callToken) {
    Consumer<String> reply = text -> reply(callToken, text);
    switch (fields[0]) {
      case "lease" -> sequences.leaseValues(fields, reply, () -> callToken.equals(token));
      case "native_lease" -> nativeLeases.leaseValues(fields, reply);
      case "native_filled" -> nativeLeases.recordFill(fields);
      case "native_private" -> nativeLeases.recordPrivateSequence(fields);
      case "native_value" -> nativeLeases.recordValue(fields);
      case "native_end" -> nativeLeases.removeSequence(fields[1]);
      case "native_sequences" -> reply.accept(String.join(" ", nativeLeases.listOids()));
      case "native_refresh" -> replyAfterRefresh(nativeLeases.refreshStorage(fields[1]), reply);
      case "detach" -> detachedFilenodes.add(fields[1]);
      case "is_detached" -> reply.accept(Boolean.toString(detachedFilenodes.contains(fields[1])));
      case "is_reversed" ->
          reply.accept(
              Boolean.toString(
                  shared.getSequenceRefresher().isReversed(SequenceCalls.Sequence.parse(fields))));
      case "drawn" -> {
        if (!sequences.confirmDraw(fields[1], Long.parseLong(fields[2]))) {
          listener.onCallFailure(INVALID_LEASE);
        }
      }
      case "planned" -> {
        shared.recordPlannedDraw();
        if (!sequences.confirmPlan(fields[1])) {
          listener.onCallFailure(INVALID_LEASE);
        }
      }
      case "setval" -> {
        nativeLeases.removeSequence(fields[1]);
        sequences.setValue(fields, reply, () -> callToken.equals(token));
      }
      case "position" -> {
        nativeLeases.removeSequence(fields[1]);
        sequences.readPosition(fields, reply);
      }
      case "refresh" -> refreshSequences(fields, reply);
      case "current" -> sequences.setCurrentValue(fields[1], Long.parseLong(fields[2]));
      case "assigned" -> sequences.setAssignedValue(fields[1], Long.parseLong(fields[2]));
      case "currval" -> reply.accept(sequences.getCurrentValue(fields[1]));
      case "last_sequence" -> reply.accept(sequences.getLastSequenceKey());
      case "lastval" -> reply.accept(sequences.getLastValue());
      case "transaction_id" -> replyWithTransactionId(reply);
      case "socket_addresses" -> reply.accept(formatAddresses(listener.getAddresses()));
      case "object_ids" ->
          ObjectIds.reserveIds(
              shared.getCertifier(),
              session,
              Long.parseLong(fields[1]),
              firstId -> reply.accept(Long.toString(firstId)));
      case "session" -> new SessionCalls(shared, session, listener).handleCall(fields, reply);
      case "extension" -> shared.surveyExtension(fields[1], fields[2]).thenAccept(reply);
      case "slot" ->
          new SlotCalls(shared.createSlotClient(session), listener).handleCall(fields, reply);
      case "lock" ->
          callLock(
              new LockCall.Acquire(
                  parseLockName(fields),
                  isTrue(fields[3]),
                  isTrue(fields[4]),
                  isTrue(fields[5]),
                  new TimeoutSettings(fields[6], fields[7], fields[8])),
              callToken);
      case "unlock" ->
          callLock(new LockCall.Release(parseLockName(fields), isTrue(fields[3])), callToken);
      case "check_deadlock" -> checkDeadlock(token, DEADLOCK_SEARCH_COUNT);
      case "unlock_all" -> callLock(new LockCall.ReleaseAll(), callToken);
      default -> throw new IllegalStateException("unknown call " + fields[0]);
    }
  }

  /**
   * Returns the value of {@code lazyrep_internal.planned_draw} for a statement that draws from
   * {@code sequenceOid}, or null if no value is cached. The transaction's schema must be the
   * replica's current one.
   */
  public @Nullable String planDraw(long sequenceOid) {
    SequenceCalls.Sequence sequence = shared.getSequenceRefresher().findSequence(sequenceOid);
    return sequence == null ? null : sequences.planDraw(sequence);
  }

  /** Returns the session variables that changed since the last call. */
  public Map<String, String> takeNewVariables() {
    return sequences.takeNewVariables();
  }

  /** As {@link TransactionSequences#releaseLeases}. The backend must have ended its statements. */
  public CompletableFuture<Void> releaseLeases() {
    sequences.discardPlans();
    return nativeLeases.releaseLeases();
  }

  /** Returns the OIDs of the shared sequences that have a native lease. */
  public List<String> listSharedNativeSequences() {
    return nativeLeases.listSharedOids();
  }

  /** Must precede {@link #releaseLeases} if the backend's positions in them are unknown. */
  public void discardNativeLeases() {
    nativeLeases.discardLeases();
  }

  /** Must precede the release of the backend. */
  public void close() {
    nativeLeases.discardLeases();
    leases.close();
    if (!token.isEmpty()) {
      token = "";
      shared.deleteReply(processId);
    }
  }

  /** The transaction's unused values are returned first, because they are no part of a position. */
  private void refreshSequences(String[] fields, Consumer<String> reply) {
    nativeLeases.releaseLeases();
    replyAfterRefresh(
        shared
            .getSequenceRefresher()
            .refresh(Arrays.stream(fields).skip(1).filter(oid -> !oid.isEmpty()).map(Long::valueOf))
            .thenApply(done -> ""),
        reply);
  }

  private void replyAfterRefresh(CompletableFuture<String> refresh, Consumer<String> reply) {
    refresh.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            reply.accept(result);
          } else {
            listener.onCallFailure(
                SqlError.of(
                    SqlError.CANNOT_CONNECT_NOW,
                    "the replica cannot refresh a sequence: " + failure));
          }
        });
  }

  private void replyWithTransactionId(Consumer<String> reply) {
    if (transactionId != null) {
      reply.accept(transactionId.toString());
      return;
    }
    shared
        .getSequences()
        .drawOrderedValue(
            TRANSACTION_IDS,
            session,
            id -> {
              transactionId = Objects.requireNonNullElse(transactionId, id);
              reply.accept(transactionId.toString());
            });
  }

  private void callLock(LockCall call, String callToken) {
    listener.onLockCall(
        call,
        result -> {
          if (result && call instanceof LockCall.Acquire acquire) {
            effects.addAdvisoryLock(acquire.name(), acquire.shared());
          }
          answeredLockToken = callToken;
          reply(callToken, result.toString());
        });
  }

  private void checkDeadlock(String callToken, int remainingSearchCount) {
    if (callToken.equals(answeredLockToken)) {
      return;
    }
    if (remainingSearchCount == 0) {
      reply(callToken, "deadlock");
    } else {
      new SessionCalls(shared, session, listener)
          .searchCycle(() -> checkDeadlock(callToken, remainingSearchCount - 1));
    }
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

  private static String formatAddresses(@Nullable SocketAddresses addresses) {
    return addresses == null
        ? ""
        : String.join(
            " ",
            addresses.clientAddress(),
            Integer.toString(addresses.clientPort()),
            addresses.serverAddress(),
            Integer.toString(addresses.serverPort()));
  }

  private static LockName.Advisory parseLockName(String[] fields) {
    return new LockName.Advisory(Long.parseLong(fields[1]), isTrue(fields[2]));
  }

  static boolean isTrue(String field) {
    return field.equals("t");
  }
}
