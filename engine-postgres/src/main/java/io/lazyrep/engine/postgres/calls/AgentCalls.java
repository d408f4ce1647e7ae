package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.changestream.SlotClient;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.extension.ExtensionSurvey;
import io.lazyrep.engine.postgres.pool.BackendSessions;
import io.lazyrep.replica.activity.SessionDirectory;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the calls of all transactions share during one run of the server. See agent-calls.sql. */
public final class AgentCalls {
  private static final Logger LOG = LoggerFactory.getLogger(AgentCalls.class);

  /** No backend has this process id. */
  private static final int PROBE_PROCESS_ID = 0;

  private final SessionDirectory sessionDirectory;
  private final BackendSessions backendSessions;
  private final CertifierClient certifier;
  private final EngineContext context;
  private final Path socketDirectory;
  private final SequenceAllocator sequences;
  private final Counter plannedDraws;
  private @Nullable SequenceRefresher refresher;
  private volatile @Nullable String writeFailure;

  public AgentCalls(EngineContext context, BackendSessions backendSessions, Path socketDirectory) {
    sessionDirectory = context.sessions();
    this.backendSessions = backendSessions;
    sessionDirectory.setBackendSource(backendSessions::listActivities);
    certifier = context.certifier();
    this.context = context;
    this.socketDirectory = socketDirectory;
    sequences = context.createSequenceAllocator();
    plannedDraws = context.metrics().counter("lazyrep.postgres.planned_draws");
  }

  /** Must follow the start. {@code connection} is a superuser's. */
  public CompletableFuture<Void> reloadSequences(BackendConnection connection) {
    return SequenceRefresher.load(connection, sequences)
        .thenAccept(
            loaded -> {
              refresher = loaded;
              sequences.retainCounters(
                  loaded.listSequences().stream()
                      .map(SequenceDefinition::counterName)
                      .collect(Collectors.toSet()));
            });
  }

  /** Like {@link #reloadSequences}, after a schema change. It adds a query to that connection. */
  public CompletableFuture<Void> enqueueSequenceUpdate(RelationChanges changes) {
    SequenceRefresher current = Objects.requireNonNull(refresher);
    List<String> oldNames =
        changes.getOids().stream()
            .flatMap(oid -> Stream.ofNullable(current.findSequence(oid)))
            .map(sequence -> sequence.definition().counterName())
            .toList();
    return current
        .enqueueUpdate(changes)
        .thenAccept(newNames -> sequences.replaceCounters(oldNames, newNames));
  }

  /** As {@link SequenceAllocator#invalidateCaches}. */
  public void invalidateSequenceCaches(List<CommittedWriteset> batch) {
    sequences.invalidateCaches(batch);
  }

  public SequenceRefresher getSequenceRefresher() {
    return Objects.requireNonNull(refresher);
  }

  public SessionDirectory getSessionDirectory() {
    return sessionDirectory;
  }

  CertifierClient getCertifier() {
    return certifier;
  }

  SlotClient createSlotClient(SessionId session) {
    return new SlotClient(certifier, context.cluster(), session.getProcessId());
  }

  CompletableFuture<String> surveyExtension(String name, String defaultVersion) {
    return ExtensionSurvey.askReplicas(
        context.reactor(),
        context.replicas().get().stream()
            .filter(replica -> !replica.id().equals(context.node().id()))
            .toList(),
        new ExtensionSurvey.Question(name, defaultVersion));
  }

  BackendSessions getBackendSessions() {
    return backendSessions;
  }

  void recordPlannedDraw() {
    plannedDraws.increment();
  }

  SequenceAllocator getSequences() {
    return sequences;
  }

  /**
   * The file is readable by all, because the server can run as another user. Its directory is not.
   */
  void writeReply(int processId, String token, String reply) throws IOException {
    try {
      writeFile(getReplyFile(processId), token + reply);
      writeFailure = null;
    } catch (IOException exception) {
      if (writeFailure == null) {
        LOG.error("cannot write a reply file in {}", socketDirectory, exception);
      }
      writeFailure =
          "cannot write a reply file in " + socketDirectory + ": " + exception.getMessage();
      throw exception;
    }
  }

  /** Returns null unless the last write of a reply has failed. May be called from any thread. */
  public @Nullable String getWriteFailure() {
    return writeFailure;
  }

  /** Tests whether a failed write would now succeed, because no call may arrive that shows it. */
  public void recheckWriteFailure() {
    if (writeFailure != null) {
      try {
        writeReply(PROBE_PROCESS_ID, "", "probe");
        deleteReply(PROBE_PROCESS_ID);
      } catch (IOException exception) {
        LOG.debug("a reply file still cannot be written", exception);
      }
    }
  }

  private void writeFile(Path file, String content) throws IOException {
    Path temporary = socketDirectory.resolve("reply.new");
    Files.writeString(
        temporary,
        content,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        LinkOption.NOFOLLOW_LINKS);
    Files.getFileAttributeView(temporary, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
        .setPermissions(PosixFilePermissions.fromString("rw-r--r--"));
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  void deleteReply(int processId) {
    try {
      Files.deleteIfExists(getReplyFile(processId));
    } catch (IOException exception) {
      LOG.warn("cannot delete the reply to backend {}", processId, exception);
    }
  }

  private Path getReplyFile(int processId) {
    return socketDirectory.resolve("reply." + processId);
  }
}
