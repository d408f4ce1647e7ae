package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.lazyrep.replica.sequence.SequenceLease;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the sequence functions of one transaction. See sequences.sql. */
final class SequenceCalls {
  /** The prefix of the session variables that hold {@code currval} and {@code lastval}. */
  static final String VARIABLE_PREFIX = "sequence:";

  /** Holds the key of the sequence of the last draw, whose {@code currval} is {@code lastval}. */
  private static final String LAST_SEQUENCE_VARIABLE = VARIABLE_PREFIX;

  /** The index of the first field after those of {@code describe_sequence}. */
  static final int ARGUMENT_INDEX = 12;

  record Sequence(String oid, String name, String key, SequenceDefinition definition) {
    static Sequence parse(String[] fields) {
      return new Sequence(
          fields[1],
          new String(HexFormat.of().parseHex(fields[2]), StandardCharsets.UTF_8),
          fields[3],
          new SequenceDefinition(
              fields[4],
              new SequenceDefinition.Origin(
                  Long.parseLong(fields[5]),
                  TransactionCalls.isTrue(fields[6]),
                  Long.parseLong(fields[7])),
              Long.parseLong(fields[8]),
              Long.parseLong(fields[9]),
              Long.parseLong(fields[10]),
              TransactionCalls.isTrue(fields[11])));
    }
  }

  private record SequenceAndLease(Sequence sequence, SequenceLease lease) {}

  private final SequenceAllocator allocator;
  private final TransactionSequences leases;
  private final CallEffects effects;
  private final BooleanSupplier isFirstRun;
  private final Supplier<Map<String, String>> sessionVariables;
  private final Map<String, SequenceAndLease> leasesByOid = new HashMap<>();
  private final Map<String, SequenceAndLease> plannedDraws = new HashMap<>(0);
  private final Map<String, String> newVariables = new HashMap<>();

  SequenceCalls(
      SequenceAllocator allocator,
      TransactionSequences leases,
      CallEffects effects,
      Supplier<Map<String, String>> sessionVariables,
      BooleanSupplier isFirstRun) {
    this.isFirstRun = isFirstRun;
    this.allocator = allocator;
    this.leases = leases;
    this.effects = effects;
    this.sessionVariables = sessionVariables;
  }

  /** Replies with a value, the count of further ones and their increment, or with nothing. */
  void leaseValues(String[] fields, Consumer<String> reply, BooleanSupplier isAwaited) {
    Sequence sequence = Sequence.parse(fields);
    leases.lease(
        sequence.definition(),
        findSessionValue(sequence),
        lease -> {
          if (lease == null) {
            reply.accept("");
          } else if (isAwaited.getAsBoolean()) {
            leasesByOid.put(sequence.oid(), new SequenceAndLease(sequence, lease));
            long value = lease.takeValue().orElseThrow();
            recordDraw(sequence, lease, value);
            reply.accept(
                value + " " + lease.getRemainingCount() + " " + sequence.definition().increment());
          }
        });
  }

  /** Returns false if {@code value} is not the next of the lease, which a client can forge. */
  boolean confirmDraw(String oid, long value) {
    SequenceAndLease entry = leasesByOid.get(oid);
    if (entry == null || !entry.lease().takeValue().equals(OptionalLong.of(value))) {
      return false;
    }
    recordDraw(entry.sequence(), entry.lease(), value);
    return true;
  }

  /** See {@link TransactionCalls#planDraw}. */
  @Nullable String planDraw(Sequence sequence) {
    // Only a busy sequence has a cache, so a value that stays unused is one gap among others.
    SequenceLease lease = leases.leaseFromCache(sequence.definition(), findSessionValue(sequence));
    if (lease == null) {
      return null;
    }
    String plan = sequence.oid() + "::" + lease.getNextValue();
    plannedDraws.put(plan, new SequenceAndLease(sequence, lease));
    return plan;
  }

  /** Returns false unless {@code plan} is one of this run whose value is still unused. */
  boolean confirmPlan(String plan) {
    SequenceAndLease draw = plannedDraws.remove(plan);
    if (draw != null) {
      recordDraw(draw.sequence(), draw.lease(), draw.lease().takeValue().orElseThrow());
    }
    return draw != null;
  }

  void discardPlans() {
    plannedDraws.clear();
  }

  /** Replies with the new epoch. */
  void setValue(String[] fields, Consumer<String> reply, BooleanSupplier isAwaited) {
    Sequence sequence = Sequence.parse(fields);
    long value = Long.parseLong(fields[ARGUMENT_INDEX]);
    boolean isCalled = TransactionCalls.isTrue(fields[ARGUMENT_INDEX + 1]);
    leases.setValue(
        sequence.definition(),
        sequence.name(),
        value,
        isCalled,
        isAwaited,
        epoch -> {
          effects.removeCachedEpochs(sequence.name());
          recordPosition(sequence, epoch, value, isCalled);
          reply.accept(epoch.toString());
        });
  }

  /** The transaction's unused values are returned first, because they are no part of the answer. */
  void readPosition(String[] fields, Consumer<String> reply) {
    SequenceDefinition sequence = Sequence.parse(fields).definition();
    leases.releaseLease(sequence);
    allocator.readPosition(
        sequence,
        position ->
            reply.accept(position.value() + " " + position.isCalled() + " " + position.epoch()));
  }

  void setCurrentValue(String sequenceKey, long value) {
    setAssignedValue(sequenceKey, value);
    newVariables.put(LAST_SEQUENCE_VARIABLE, sequenceKey);
  }

  /** Unlike a draw, {@code setval} does not select the sequence of {@code lastval}. */
  void setAssignedValue(String sequenceKey, long value) {
    newVariables.put(VARIABLE_PREFIX + sequenceKey, Long.toString(value));
  }

  /** Returns {@code currval}, or an empty string if it is undefined. */
  String getCurrentValue(String sequenceKey) {
    return getVariable(VARIABLE_PREFIX + sequenceKey);
  }

  @Nullable Long findSessionValue(Sequence sequence) {
    String value = getCurrentValue(sequence.key());
    return value.isEmpty() ? null : Long.valueOf(value);
  }

  String getLastValue() {
    return getCurrentValue(getLastSequenceKey());
  }

  String getLastSequenceKey() {
    return getVariable(LAST_SEQUENCE_VARIABLE);
  }

  Map<String, String> takeNewVariables() {
    Map<String, String> taken = Map.copyOf(newVariables);
    newVariables.clear();
    return taken;
  }

  private void recordDraw(Sequence sequence, SequenceLease lease, long value) {
    recordUse(sequence, lease, value);
    setCurrentValue(sequence.key(), value);
  }

  /** Adds {@code value}, which was taken from {@code lease}, to the transaction's effects. */
  void recordUse(Sequence sequence, SequenceLease lease, long value) {
    recordPosition(sequence, lease.getEpoch(), value, true);
    if (lease.isFromCache() && !isFirstRun.getAsBoolean()) {
      effects.addCachedEpoch(
          sequence.name(),
          SequenceCaches.createEpochKey(sequence.definition().counterName(), lease.getEpoch()));
    }
  }

  private void recordPosition(Sequence sequence, long epoch, long value, boolean isCalled) {
    effects.setSequenceBound(
        sequence.name(),
        new Step.SequencePosition(sequence.definition().counterName(), epoch, value, isCalled));
  }

  private String getVariable(String name) {
    return newVariables.getOrDefault(name, sessionVariables.get().getOrDefault(name, ""));
  }
}
