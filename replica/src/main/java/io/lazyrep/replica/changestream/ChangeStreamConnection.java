package io.lazyrep.replica.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.changestream.ChangeStreamResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.engine.ChangeSource;
import io.lazyrep.replica.engine.ChangeSource.LostVersionException;
import io.lazyrep.replica.engine.EngineUnavailableException;
import io.lazyrep.replica.engine.StreamMemory;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one request of a dispatcher's replication session. It belongs to an event loop of its own,
 * and a stream is decoded on a worker thread, so that neither delays the agent's loop.
 */
public final class ChangeStreamConnection
    implements LinkHandler<ChangeStreamRequest, ChangeStreamResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeStreamConnection.class);
  private static final String OUT_OF_SERVICE = "it is not in service";

  private final ReplicaAgent agent;
  private final Reactor reactor;
  private final Executor workers;
  private final List<String> certifierIds;
  private final Semaphore permits;
  private final Semaphore window = new Semaphore(ChangeStreamRequest.WINDOW_BYTES);
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private volatile boolean acceptsFragments;

  /**
   * {@code workers} must have a thread for each task. Each request takes one of {@code permits}.
   */
  public ChangeStreamConnection(
      ReplicaAgent agent,
      Reactor reactor,
      Executor workers,
      List<String> certifierIds,
      Semaphore permits) {
    this.permits = permits;
    this.agent = agent;
    this.reactor = reactor;
    this.workers = workers;
    this.certifierIds = certifierIds;
  }

  @Override
  public void onOpen(Link<ChangeStreamResponse> link) {
    Cancellable timer =
        reactor.scheduleRepeating(
            ChangeStreamResponse.HEARTBEAT_INTERVAL,
            () ->
                link.send(
                    agent.isServing()
                        ? new ChangeStreamResponse.Heartbeat()
                        : new ChangeStreamResponse.Unavailable(OUT_OF_SERVICE)));
    closure.thenRun(timer::cancel);
  }

  @Override
  public void onMessage(Link<ChangeStreamResponse> link, ChangeStreamRequest request) {
    if (request instanceof ChangeStreamRequest.Acknowledge acknowledgement) {
      if (request.equals(ChangeStreamRequest.ACCEPT_FRAGMENTS)) {
        acceptsFragments = true;
      }
      window.release(acknowledgement.byteCount());
      return;
    } else if (!permits.tryAcquire()) {
      link.send(new ChangeStreamResponse.Full());
      return;
    }
    closure.thenRun(permits::release);
    CompletableFuture<ChangeSource> opening =
        CompletableFuture.completedFuture(agent)
            .thenComposeAsync(ChangeStreamConnection::openSource, agent.getScheduler());
    closure.thenAcceptBothAsync(opening, (closed, source) -> source.close(), agent.getScheduler());
    opening
        .thenCompose(
            source ->
                request instanceof ChangeStreamRequest.Start start
                    ? startStream(link, source, start)
                    : exportSnapshot(link, source, (ChangeStreamRequest.ExportSnapshot) request))
        .exceptionally(
            failure -> {
              link.send(new ChangeStreamResponse.Unavailable(Futures.unwrap(failure).toString()));
              return null;
            });
  }

  @Override
  public void onClose(Link<ChangeStreamResponse> link) {
    closure.complete(null);
  }

  private static CompletableFuture<ChangeSource> openSource(ReplicaAgent agent) {
    if (!agent.isServing()) {
      throw new EngineUnavailableException(OUT_OF_SERVICE);
    }
    return agent.getEngine().openChangeSource();
  }

  /** Runs on the agent's loop. */
  private CompletableFuture<Void> exportSnapshot(
      Link<ChangeStreamResponse> link,
      ChangeSource source,
      ChangeStreamRequest.ExportSnapshot request) {
    CompletableFuture<Void> applied = new CompletableFuture<>();
    Cancellable wait =
        agent.getAppliedVersion().runAt(request.minVersion(), () -> applied.complete(null));
    closure.thenRunAsync(wait::cancel, agent.getScheduler());
    CompletableFuture<String> nativeId = new CompletableFuture<>();
    return applied
        .thenComposeAsync(
            reached ->
                agent.openSnapshotAt(
                    null, () -> source.exportSnapshot().thenAccept(nativeId::complete)),
            agent.getScheduler())
        .thenAccept(
            snapshot -> {
              snapshot.engineSnapshot().release();
              link.send(
                  new ChangeStreamResponse.Snapshot(
                      nativeId.join(), snapshot.position().version()));
            });
  }

  private CompletableFuture<Void> startStream(
      Link<ChangeStreamResponse> link, ChangeSource source, ChangeStreamRequest.Start request) {
    FutureTask<Void> task = new FutureTask<>(() -> runStream(link, source, request), null);
    workers.execute(task);
    closure.thenRun(() -> task.cancel(true));
    return CompletableFuture.completedFuture(null);
  }

  private void runStream(
      Link<ChangeStreamResponse> link, ChangeSource source, ChangeStreamRequest.Start request) {
    try {
      source.streamChanges(request, new StreamContext(link));
    } catch (InterruptedException interrupt) {
      // The link is closed, or the node stops.
    } catch (LostVersionException loss) {
      link.send(
          loss.isCertain
              ? new ChangeStreamResponse.Lost(loss.version)
              : new ChangeStreamResponse.Unavailable(String.valueOf(loss.getMessage())));
    } catch (EngineUnavailableException failure) {
      link.send(new ChangeStreamResponse.Unavailable(String.valueOf(failure.getMessage())));
    } catch (SqlErrorException refusal) {
      link.send(new ChangeStreamResponse.Failed(refusal.getError()));
    } catch (RuntimeException | Error failure) {
      LOG.error("a change stream has failed", failure);
      link.send(
          new ChangeStreamResponse.Failed(
              SqlError.of("XX000", "cannot decode the change stream: " + failure)));
    }
  }

  private final class StreamContext implements ChangeSource.Context {
    private final Link<ChangeStreamResponse> link;

    private final AtomicLong reservedBytes = new AtomicLong();

    /** The start of the next response to a dispatcher that accepts only whole messages. */
    private final List<byte[]> heldFragments = new ArrayList<>();

    StreamContext(Link<ChangeStreamResponse> link) {
      this.link = link;
    }

    @Override
    public ChangeSource.LogReader openLog(long firstVersion) {
      return new CertifierLogReader(reactor, certifierIds, firstVersion, createMemory());
    }

    @Override
    public StreamMemory createMemory() {
      return new StreamMemory(reservedBytes);
    }

    @Override
    public long awaitApplied(long version) throws InterruptedException {
      if (agent.getAppliedVersion().get() < version) {
        CountDownLatch applied = new CountDownLatch(1);
        CompletableFuture<Cancellable> wait =
            CompletableFuture.supplyAsync(
                () -> agent.getAppliedVersion().runAt(version, applied::countDown),
                agent.getScheduler());
        try {
          applied.await();
        } catch (InterruptedException interrupt) {
          wait.thenAcceptAsync(Cancellable::cancel, agent.getScheduler());
          throw interrupt;
        }
      }
      long appliedVersion = agent.getAppliedVersion().get();
      if (!agent.isServing() || appliedVersion < version) {
        throw new EngineUnavailableException(OUT_OF_SERVICE);
      }
      return appliedVersion;
    }

    /** A message can exceed the window, which then stays closed until it is acknowledged. */
    @Override
    public void sendChanges(ChangeStreamResponse.Changes changes) throws InterruptedException {
      ChangeStreamResponse.Changes response = changes;
      if (!heldFragments.isEmpty()) {
        heldFragments.add(changes.messages());
        byte[] joined =
            ByteBufUtil.getBytes(Unpooled.wrappedBuffer(heldFragments.toArray(byte[][]::new)));
        heldFragments.clear();
        response =
            new ChangeStreamResponse.Changes(
                joined, changes.position(), changes.lastChangeVersion());
      }
      link.send(response);
      window.acquire(response.messages().length);
    }

    @Override
    public void sendFragment(ChangeStreamResponse.Changes changes) throws InterruptedException {
      if (acceptsFragments) {
        sendChanges(changes);
      } else {
        heldFragments.add(changes.messages());
      }
    }
  }
}
