package io.lazyrep.dispatcher.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.changestream.ChangeStreamResponse;
import io.lazyrep.core.changestream.StreamPosition;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one request open at some replica, and repeats it at another when that one fails. */
final class SourceConnection implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(SourceConnection.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_SILENT_TICKS = 25;

  /** For this long, the replica may apply nothing while another one is ahead of it. */
  private static final int MAX_STALLED_TICKS = 100;

  private static final int MAX_LOST_REPLICAS = 2;

  /** A replica that has served the request for longer shows that it has caused no earlier loss. */
  private static final int MAX_SUSPECTED_TICKS = 100;

  private static final SqlError TOO_MANY_STREAMS =
      SqlError.of(
          "53300",
          "each replica already serves %d change streams or their snapshots"
              .formatted(ChangeStreamRequest.MAX_CONNECTIONS));

  private final Reactor reactor;
  private final ReplicaPool replicas;
  private final Supplier<CompletableFuture<ChangeStreamRequest>> requestFactory;
  private final BiConsumer<String, ChangeStreamResponse> listener;
  private final Cancellable timer;
  private @Nullable Attempt attempt;
  private int attemptCount;
  private int refusalCount;

  /** The replicas whose connection has ended since the stream has reached {@code position}. */
  private final Set<String> lostReplicaIds = new LinkedHashSet<>();

  private @Nullable StreamPosition position;

  /**
   * @param requestFactory is called for each replica. If its future fails, the caller must cancel.
   * @param listener gets the replica's id, and each answer that ends no mere attempt and is no
   *     heartbeat
   */
  SourceConnection(
      Reactor reactor,
      ReplicaPool replicas,
      Supplier<CompletableFuture<ChangeStreamRequest>> requestFactory,
      BiConsumer<String, ChangeStreamResponse> listener) {
    this.reactor = reactor;
    this.replicas = replicas;
    this.requestFactory = requestFactory;
    this.listener = listener;
    timer = reactor.scheduleRepeating(TICK_INTERVAL, this::checkAttempt);
    startAttempt();
  }

  void send(ChangeStreamRequest request) {
    if (attempt != null && attempt.link != null) {
      attempt.link.send(request);
    }
  }

  @Override
  public void cancel() {
    timer.cancel();
    endAttempt();
  }

  /** It starts with the last replica, because transactions prefer the first ones. */
  private void startAttempt() {
    List<ReplicaConnection> serving = replicas.listServing();
    if (!serving.isEmpty()) {
      attempt = new Attempt(serving.get(serving.size() - 1 - attemptCount++ % serving.size()));
    }
  }

  private void endAttempt() {
    if (attempt != null) {
      attempt.connection.cancel();
      attempt = null;
    }
  }

  private void checkAttempt() {
    Attempt current = attempt;
    if (current == null) {
      startAttempt();
      return;
    }
    long appliedVersion = current.replica.getAppliedVersion();
    boolean isStalled =
        appliedVersion == current.appliedVersion
            && replicas.listServing().stream()
                .anyMatch(other -> other.getAppliedVersion() > appliedVersion);
    current.appliedVersion = appliedVersion;
    current.stalledTicks = isStalled ? current.stalledTicks + 1 : 0;
    if (++current.ageTicks > MAX_SUSPECTED_TICKS) {
      lostReplicaIds.clear();
    }
    if (++current.silentTicks > MAX_SILENT_TICKS) {
      current.fail("it does not answer");
    } else if (current.stalledTicks > MAX_STALLED_TICKS) {
      current.fail("it applies no version");
    }
  }

  private final class Attempt implements LinkHandler<ChangeStreamResponse, ChangeStreamRequest> {
    private final ReplicaConnection replica;
    private final Cancellable connection;
    private @Nullable Link<ChangeStreamRequest> link;
    private long appliedVersion;
    private int silentTicks;
    private int stalledTicks;
    private long ageTicks;

    Attempt(ReplicaConnection replica) {
      this.replica = replica;
      connection = reactor.connect(ChangeStreamRequest.PROTOCOL, replica.getId(), this);
    }

    @Override
    public void onOpen(Link<ChangeStreamRequest> opened) {
      if (attempt == this) {
        link = opened;
        requestFactory.get().thenAccept(opened::send);
      }
    }

    @Override
    public void onMessage(Link<ChangeStreamRequest> source, ChangeStreamResponse response) {
      silentTicks = 0;
      if (response instanceof ChangeStreamResponse.Unavailable unavailable) {
        fail(unavailable.reason());
      } else if (response instanceof ChangeStreamResponse.Full) {
        fail("it has no free connection");
        if (++refusalCount > replicas.listServing().size()) {
          listener.accept(replica.getId(), new ChangeStreamResponse.Failed(TOO_MANY_STREAMS));
        }
      } else if (attempt == this && !(response instanceof ChangeStreamResponse.Heartbeat)) {
        refusalCount = 0;
        if (response instanceof ChangeStreamResponse.Changes changes
            && !changes.position().equals(position)) {
          position = changes.position();
          lostReplicaIds.clear();
        }
        listener.accept(replica.getId(), response);
      }
    }

    @Override
    public void onClose(Link<ChangeStreamRequest> closed) {
      if (attempt == this && link != null) {
        recordLoss();
      }
      fail("its connection has ended");
    }

    /** The request can be the cause, so the remaining replicas are spared it. */
    private void recordLoss() {
      lostReplicaIds.add(replica.getId());
      if (lostReplicaIds.size() >= MAX_LOST_REPLICAS) {
        listener.accept(
            replica.getId(),
            new ChangeStreamResponse.Failed(
                SqlError.of(
                    SqlError.CANNOT_CONNECT_NOW,
                    String.join(" and ", lostReplicaIds)
                        + " have failed at the same position of this change stream")));
      }
    }

    void fail(String reason) {
      if (attempt == this) {
        LOG.info("a change stream leaves {}: {}", replica.getId(), reason);
        endAttempt();
      }
    }
  }
}
