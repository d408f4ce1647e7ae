package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.client.CertifierLinks.Peer;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.runtime.Cancellable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends commands to the leader in order, and repeats the unanswered ones to each new leader. */
final class CommandSender {
  /** A command that waits for its result. */
  final class Request implements Cancellable {
    private final long id = ++lastRequestId;
    private final Command command;
    private final Consumer<CommandResult> callback;
    private final long entryIntervalNanos;
    private int transmissionCount;

    private Request(Command command, long entryIntervalNanos, Consumer<CommandResult> callback) {
      this.entryIntervalNanos = entryIntervalNanos;
      this.command = command;
      this.callback = callback;
    }

    int getTransmissionCount() {
      return transmissionCount;
    }

    boolean isPending() {
      return unsent.containsKey(id) || unanswered.containsKey(id);
    }

    @Override
    public void cancel() {
      unsent.remove(id);
      unanswered.remove(id);
    }
  }

  private final CertifierLinks links;
  private final Map<Long, Request> unanswered = new LinkedHashMap<>();
  private final TreeMap<Long, Request> unsent = new TreeMap<>();
  private long lastRequestId;

  CommandSender(CertifierLinks links) {
    this.links = links;
  }

  Request submit(Command command, Consumer<CommandResult> callback) {
    return submit(command, 0, callback);
  }

  /** For {@code entryIntervalNanos}, see {@link CertifierRequest.PacedSubmit}. */
  Request submit(Command command, long entryIntervalNanos, Consumer<CommandResult> callback) {
    Request request = new Request(command, entryIntervalNanos, callback);
    unsent.put(request.id, request);
    sendRequests();
    return request;
  }

  void sendRequests() {
    Peer leader = links.getLeader();
    while (leader != null && !unsent.isEmpty() && leader.isWritable()) {
      Request request = unsent.pollFirstEntry().getValue();
      unanswered.put(request.id, request);
      request.transmissionCount++;
      CertifierRequest.Submit submit =
          new CertifierRequest.Submit(links.getLeaderTerm(), request.id, request.command);
      leader.send(
          request.entryIntervalNanos > 0 && request.transmissionCount == 1
              ? new CertifierRequest.PacedSubmit(submit, request.entryIntervalNanos)
              : submit);
    }
  }

  void onLeaderChange() {
    unsent.putAll(unanswered);
    unanswered.clear();
    sendRequests();
  }

  /** Cancels the pending commands that match {@code condition}. Their callbacks never run. */
  void discardCommands(Predicate<Command> condition) {
    unsent.values().removeIf(request -> condition.test(request.command));
    unanswered.values().removeIf(request -> condition.test(request.command));
  }

  void onApplied(CertifierResponse.Applied applied) {
    Request request = unanswered.getOrDefault(applied.requestId(), unsent.get(applied.requestId()));
    if (request != null) {
      request.cancel();
      request.callback.accept(applied.result());
    }
  }
}
