package io.lazyrep.cli.admin;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.admin.ApplyFailure;
import io.lazyrep.core.admin.ReplicaAdminResponse.ApplyState;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SkipAnnouncement;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.writeset.LogPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Gets all replicas past a version that none can apply. No transaction has then seen its changes,
 * so no later writeset depends on them. If one replica has applied it, the others can instead skip
 * its replay, and copy that replica.
 */
public final class VersionSkipper {
  private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final ClusterClient client;
  private final long version;
  private final List<String> replicaIds;
  private final Duration timeout;

  /** The last answer of each replica. One that did not answer has none. */
  private final Map<String, ApplyState> states = new TreeMap<>();

  public VersionSkipper(
      ClusterClient client, long version, Collection<String> absentIds, Duration timeout) {
    List<String> allIds =
        client.getCluster().getNodes(Role.REPLICA).stream().map(NodeConfig::id).toList();
    if (!allIds.containsAll(absentIds) || absentIds.containsAll(allIds)) {
      throw new CommandException(
          "--without: expected some but not all of " + allIds + ", got " + absentIds);
    }
    this.client = client;
    this.version = version;
    this.replicaIds = allIds.stream().filter(id -> !absentIds.contains(id)).toList();
    this.timeout = timeout;
  }

  /** Throws unless every replica fails at the version repeatedly. */
  public ApplyFailure waitForCommonFailure() {
    requireCommittedVersion();
    pollReplicas(state -> state.appliedVersion() >= version || hasRepeatedFailure(state));
    if (!matchesAllReplicas(this::failsAtVersion)) {
      throw new CommandException(
          "version %d was not skipped, because not every replica fails at it:%n%s"
              .formatted(version, describeReplicas()));
    }
    requireNoBackupWithVersion();
    return Objects.requireNonNull(states.values().iterator().next().failure());
  }

  /** Every rebuild from such a backup would restore the skipped changes. */
  private void requireNoBackupWithVersion() {
    List<String> certifierIds =
        client.getCluster().getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList();
    Map<String, ImageResponse.Offer> offers = waitForQuorum(client.collectOffers(certifierIds));
    List<String> silentIds = certifierIds.stream().filter(id -> !offers.containsKey(id)).toList();
    if (!silentIds.isEmpty()) {
      throw new CommandException(
          "version %d was not skipped, because %s can hold a base backup that includes it; start every certifier, if necessary with an empty data directory"
              .formatted(version, silentIds));
    } else if (offers.values().stream()
        .flatMap(offer -> offer.backups().stream())
        .anyMatch(backup -> Objects.requireNonNull(backup.position()).version() >= version)) {
      throw new CommandException(
          "version %d was not skipped, because the base backup includes it; start %s with empty data directories to restore that backup"
              .formatted(version, replicaIds));
    }
  }

  /** Throws unless one replica serves the version, and another has stopped at it. */
  public void acceptVersion() {
    requireCommittedVersion();
    pollReplicas(state -> servesVersion(state) || hasRepeatedFailure(state));
    if (states.values().stream().noneMatch(this::servesVersion)
        || states.values().stream().noneMatch(this::hasStoppedAtVersion)) {
      throw new CommandException(
          "version %d was not accepted; expected a replica that serves it and one that fails at it:%n%s"
              .formatted(version, describeReplicas()));
    }
    waitForQuorum(
        client.submitCommand(
            new Command.RaiseCounter(BackupCounters.UNREPLAYABLE_VERSION, version)));
  }

  private void requireCommittedVersion() {
    long committedVersion = waitForQuorum(client.requestCommittedVersion());
    if (version < 1 || version > committedVersion) {
      throw new CommandException(
          "VERSION: expected 1 to %d, got %d".formatted(committedVersion, version));
    }
  }

  private boolean servesVersion(ApplyState state) {
    return state.isServing() && state.appliedVersion() >= version;
  }

  /** A partly applied batch is never divided, so its failure names no version. */
  private boolean hasStoppedAtVersion(ApplyState state) {
    return failsAtVersion(state) || (!state.isServing() && state.appliedVersion() == version - 1);
  }

  /** Returns the position of the version if an earlier run has recorded its decision. */
  public Optional<LogPosition> findRecordedDecision() {
    CommandResult result = waitForQuorum(client.submitCommand(new Command.ReadCounters()));
    return SkippedVersions.fromCounters(((CommandResult.Counters) result).values())
        .listMissedDecisions(SkippedVersions.ANY_REPLICA_ID)
        .stream()
        .filter(position -> position.version() == version)
        .findFirst();
  }

  public void recordDecision(LogPosition position) {
    waitForQuorum(
        client.submitCommand(
            SkippedVersions.createAbsenceCommand(SkippedVersions.ANY_REPLICA_ID, position)));
    // A replica of an earlier release reads only the absences with its own id. Without one, it
    // would omit the version without acknowledging the decision, and be rebuilt after its upgrade.
    for (NodeConfig replica : client.getCluster().getNodes(Role.REPLICA)) {
      waitForQuorum(
          client.submitCommand(SkippedVersions.createAbsenceCommand(replica.id(), position)));
    }
    if (replicaIds.size() < client.getCluster().getNodes(Role.REPLICA).size()) {
      waitForQuorum(client.submitCommand(SkippedVersions.createExposureCommand(position)));
    }
    waitForQuorum(client.submitCommand(SkippedVersions.createCommand(position)));
  }

  /** Commits {@link SkippedVersions#createAnnouncement}, and returns its version. */
  public long announceDecision(LogPosition position) {
    SkipAnnouncement announcement = new SkipAnnouncement(position);
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      Command command = announcement.createCommand(waitForQuorum(client.requestCommittedVersion()));
      var result = (CommandResult.Decided) waitForQuorum(client.submitCommand(command));
      Verdict verdict = result.verdict();
      if (verdict instanceof Verdict.Committed committed) {
        waitForQuorum(client.submitCommand(SkippedVersions.createCompletionCommand(position)));
        return committed.version();
      } else if (System.nanoTime() - deadline > 0) {
        throw new CommandException(
            "the certifiers did not commit the announcement of the skip (%s); the replicas retry it, and continue once it commits"
                .formatted(verdict));
      }
      announcement.recordFailure(result);
      Polling.sleep(POLL_INTERVAL);
      if (verdict instanceof Verdict.Aborted aborted && aborted.cause() == Verdict.Cause.REFUSED) {
        clearLowDiskReports();
      }
    }
  }

  /**
   * Lets the announcement commit, which needs about as much disk space as its refusal. A certifier
   * reports a low disk again at its next periodic check, so an unreachable one keeps its report.
   */
  private void clearLowDiskReports() {
    List<CompletableFuture<CommandResult>> results =
        ClusterStatus.collect(client, REPLY_TIMEOUT, node -> node.role() == Role.CERTIFIER)
            .getNodes(Role.CERTIFIER)
            .stream()
            .filter(node -> node.findStorage().isDiskLow())
            .map(
                node ->
                    client.submitCommand(new Command.ReportDiskSpace(node.config().id(), false)))
            .toList();
    results.forEach(this::waitForQuorum);
  }

  /**
   * Waits until each replica serves {@code announcementVersion} or fails after the skipped version,
   * and returns a line for each.
   */
  public List<String> waitForReplicas(long announcementVersion) {
    pollReplicas(
        state ->
            state.isServing()
                ? state.appliedVersion() >= announcementVersion
                : state.appliedVersion() >= version && hasRepeatedFailure(state));
    if (!matchesAllReplicas(state -> state.skippedVersions().contains(version))) {
      throw new CommandException(
          "not every replica has confirmed the skip; run 'verify' once all are up:%n%s"
              .formatted(describeReplicas()));
    }
    return describeReplicas().lines().toList();
  }

  private <T> T waitForQuorum(CompletableFuture<T> result) {
    Polling.waitForAll(QUORUM_TIMEOUT, List.of(result));
    return Polling.takeResult(result)
        .orElseThrow(
            () ->
                new CommandException(
                    "no certifier quorum answered within " + QUORUM_TIMEOUT.toSeconds() + " s"));
  }

  private boolean failsAtVersion(ApplyState state) {
    ApplyFailure failure = state.failure();
    return failure != null && failure.isRepeated() && failure.position().version() == version;
  }

  private static boolean hasRepeatedFailure(ApplyState state) {
    return state.failure() != null && state.failure().isRepeated();
  }

  private boolean matchesAllReplicas(Predicate<ApplyState> condition) {
    return states.size() == replicaIds.size() && states.values().stream().allMatch(condition);
  }

  private void pollReplicas(Predicate<ApplyState> isSettled) {
    Polling.waitUntil(
        timeout,
        () -> {
          Polling.sleep(POLL_INTERVAL);
          fetchStates();
          return matchesAllReplicas(isSettled);
        });
  }

  private void fetchStates() {
    states.clear();
    states.putAll(client.fetchApplyStates(replicaIds, REPLY_TIMEOUT));
  }

  private String describeReplicas() {
    return replicaIds.stream()
        .map(id -> "  " + id + " " + describeReplica(id))
        .collect(Collectors.joining(System.lineSeparator()));
  }

  private String describeReplica(String id) {
    ApplyState state = states.get(id);
    if (state == null) {
      return "does not answer; start it, or name it in --without";
    }
    ApplyFailure failure = state.failure();
    return (state.skippedVersions().contains(version) ? "has skipped it and " : "")
        + (failure != null && failure.isRepeated()
            ? "cannot apply version " + failure.position().version() + ": " + failure.error()
            : (state.isServing() ? "is up" : "is recovering")
                + " at version "
                + state.appliedVersion());
  }
}
