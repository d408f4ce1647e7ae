package io.lazyrep.replica.activity;

import io.lazyrep.core.activity.BackendActivity;
import io.lazyrep.core.activity.DispatcherMessage;
import io.lazyrep.core.activity.ReplicaMessage;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists and signals the sessions of the whole cluster, and sums their statements, by asking every
 * event loop of every dispatcher. It belongs to the replica's event loop.
 */
public final class SessionDirectory implements LinkHandler<DispatcherMessage, ReplicaMessage> {
  static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The replies to one request.
   *
   * @param user that of the session which was looked for, or null if none was found
   * @param missingDispatcherIds the dispatchers whose sessions may be missing
   */
  public record Result(
      List<SessionActivity> sessions,
      StatementTotals statements,
      @Nullable String user,
      List<String> missingDispatcherIds) {}

  private final class Request {
    final long id = ++lastRequestId;
    final Set<Link<ReplicaMessage>> awaitedLinks = new LinkedHashSet<>();
    final List<SessionActivity> sessions = new ArrayList<>();
    final StatementTotals statements = new StatementTotals();

    /** For each dispatcher that has replied, the count of its loops that have not. */
    final Map<String, Integer> missingLoopCounts = new HashMap<>();

    final Consumer<Result> callback;
    Cancellable timer = () -> {};

    Request(Consumer<Result> callback) {
      this.callback = callback;
    }

    void complete(@Nullable String user) {
      if (requests.remove(id) != null) {
        timer.cancel();
        List<String> missingIds =
            dispatcherIds.get().stream()
                .filter(name -> user == null && missingLoopCounts.getOrDefault(name, 1) > 0)
                .toList();
        callback.accept(new Result(sessions, statements, user, missingIds));
      }
    }

    void removeLink(Link<ReplicaMessage> link) {
      if (awaitedLinks.remove(link) && awaitedLinks.isEmpty()) {
        complete(null);
      }
    }
  }

  private final Scheduler scheduler;
  private final Supplier<List<String>> dispatcherIds;

  /** The loop count of each link's dispatcher. */
  private final Map<Link<ReplicaMessage>, Integer> loopCounts = new LinkedHashMap<>();

  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private Supplier<CompletableFuture<List<BackendActivity>>> backendSource =
      () -> CompletableFuture.completedFuture(List.of());
  private long lastRequestId;

  public SessionDirectory(Scheduler scheduler, Supplier<List<String>> dispatcherIds) {
    this.scheduler = scheduler;
    this.dispatcherIds = dispatcherIds;
  }

  public void serve(Reactor reactor) {
    reactor.serve(DispatcherMessage.PROTOCOL, () -> this);
  }

  /** {@code source} tells the dispatchers what their sessions wait for in the engine. */
  public void setBackendSource(Supplier<CompletableFuture<List<BackendActivity>>> source) {
    backendSource = source;
  }

  /** The callback of this and the other requests may run inside the call. */
  public void listSessions(int callerId, Consumer<Result> callback) {
    broadcast(id -> new ReplicaMessage.ListSessions(id, callerId), callback);
  }

  public void findSession(int processId, Consumer<Result> callback) {
    broadcast(id -> new ReplicaMessage.FindSession(id, processId), callback);
  }

  /** As {@link ReplicaMessage.Signal}. The caller has checked the privileges. */
  public void signalSession(
      int processId, String user, boolean terminates, Consumer<Result> callback) {
    broadcast(id -> new ReplicaMessage.Signal(id, processId, user, terminates), callback);
  }

  public void listStatements(Consumer<Result> callback) {
    broadcast(ReplicaMessage.ListStatements::new, callback);
  }

  /** As {@link ReplicaMessage.ResetStatements}. The caller has checked the privileges. */
  public void resetStatements(
      @Nullable String user, long queryId, boolean resetsOnlyExtremes, Consumer<Result> callback) {
    broadcast(
        id -> new ReplicaMessage.ResetStatements(id, user, queryId, resetsOnlyExtremes), callback);
  }

  @Override
  public void onMessage(Link<ReplicaMessage> link, DispatcherMessage message) {
    if (message instanceof DispatcherMessage.Ping ping) {
      loopCounts.put(link, ping.loopCount());
      link.send(new ReplicaMessage.Pong());
    } else if (message instanceof DispatcherMessage.Sessions reply) {
      addReply(link, reply.requestId(), reply.sessions(), null);
    } else if (message instanceof DispatcherMessage.Statements reply) {
      Request request = requests.get(reply.requestId());
      if (request != null) {
        request.statements.addReply(reply);
        addReply(link, reply.requestId(), List.of(), null);
      }
    } else if (message instanceof DispatcherMessage.Found reply) {
      addReply(link, reply.requestId(), List.of(), reply.user());
    } else if (message instanceof DispatcherMessage.ListBackends request) {
      backendSource
          .get()
          .exceptionally(engineFailure -> List.of())
          .thenAccept(list -> link.send(new ReplicaMessage.Backends(request.requestId(), list)));
    } else if (message instanceof DispatcherMessage.ForwardCancel cancel) {
      broadcast(
          id -> new ReplicaMessage.Cancel(id, cancel.processId(), cancel.secret()),
          result -> link.send(new ReplicaMessage.CancelForwarded(cancel.requestId())));
    }
  }

  @Override
  public void onClose(Link<ReplicaMessage> link) {
    loopCounts.remove(link);
    List.copyOf(requests.values()).forEach(request -> request.removeLink(link));
  }

  private void broadcast(LongFunction<ReplicaMessage> factory, Consumer<Result> callback) {
    Request request = new Request(callback);
    requests.put(request.id, request);
    request.awaitedLinks.addAll(loopCounts.keySet());
    // A running dispatcher connects again, and a paused one delays no further request.
    request.timer =
        scheduler.schedule(
            REPLY_TIMEOUT,
            () -> {
              request.awaitedLinks.forEach(Link::close);
              request.complete(null);
            });
    request.awaitedLinks.forEach(link -> link.send(factory.apply(request.id)));
    if (request.awaitedLinks.isEmpty()) {
      request.complete(null);
    }
  }

  private void addReply(
      Link<ReplicaMessage> link,
      long requestId,
      List<SessionActivity> sessions,
      @Nullable String user) {
    Request request = requests.get(requestId);
    if (request == null) {
      return;
    }
    request.sessions.addAll(sessions);
    int missingCount =
        request.missingLoopCounts.getOrDefault(link.getPeerId(), loopCounts.getOrDefault(link, 1));
    request.missingLoopCounts.put(link.getPeerId(), missingCount - 1);
    if (user != null) {
      request.complete(user);
    } else {
      request.removeLink(link);
    }
  }
}
