package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.changestream.Lsn;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.changestream.SlotClient;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.runtime.Futures;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers the calls with which a transaction lists, creates and drops slots. See slots.sql. */
record SlotCalls(SlotClient slots, TransactionCalls.Listener listener) {
  /** {@code fields} starts with "slot" and the name of the call. */
  void handleCall(String[] fields, Consumer<String> reply) {
    if (fields.length == 2) {
      answerCall(fields, reply);
    } else {
      // The claim keeps a duplicate attempt or a retry from changing the slots again.
      listener.onLockCall(new LockCall.Claim(true), isClaimed -> answerCall(fields, reply));
    }
  }

  private void answerCall(String[] fields, Consumer<String> reply) {
    runCall(fields)
        .whenComplete(
            (text, failure) -> {
              if (failure == null) {
                reply.accept(text);
              } else {
                listener.onCallFailure(
                    Futures.unwrap(failure) instanceof SqlErrorException refusal
                        ? refusal.getError()
                        : SqlError.of("XX000", "the slot call has failed: " + failure));
              }
            });
  }

  private CompletableFuture<String> runCall(String[] fields) {
    return switch (fields[1]) {
      case "end" -> slots.listSlots().thenApply(result -> formatEnd(result.committedVersion()));
      case "list" ->
          slots
              .listSlots()
              .thenApply(
                  result ->
                      result.slots().stream()
                          .map(SlotCalls::formatSlot)
                          .collect(Collectors.joining(",", "[", "]")));
      case "create" ->
          slots
              .createSlot(decodeText(fields[2]), decodeText(fields[3]))
              .thenCompose(slots::persistSlot)
              .thenApply(slot -> formatEnd(slot.confirmedVersion()));
      case "drop" -> slots.dropSlot(decodeText(fields[2])).thenApply(result -> "");
      default -> throw new IllegalStateException("unknown slot call " + fields[1]);
    };
  }

  /** Returns a row of {@code pg_replication_slots} as JSON. No slot name needs escaping. */
  private static String formatSlot(Slot slot) {
    boolean isValid = slot.invalidation() == null;
    String lsn = '"' + formatEnd(slot.confirmedVersion()) + '"';
    return """
        {"slot_name":"%s","plugin":"%s","slot_type":"logical","temporary":%s,"active":%s,\
        "active_pid":%s,"restart_lsn":%s,"confirmed_flush_lsn":%s,"wal_status":"%s",\
        "invalidation_reason":%s,"two_phase":false,"conflicting":false,"failover":true,\
        "synced":false}"""
        .formatted(
            slot.name(),
            Slot.PLUGIN,
            slot.isTemporary(),
            slot.isActive(),
            slot.isActive() ? slot.processId() : null,
            isValid ? lsn : null,
            lsn,
            isValid ? "reserved" : "lost",
            isValid ? null : "\"wal_removed\"");
  }

  private static String formatEnd(long version) {
    return Lsn.format(Lsn.ofEnd(version));
  }

  private static String decodeText(String hex) {
    return new String(HexFormat.of().parseHex(hex), StandardCharsets.UTF_8);
  }
}
