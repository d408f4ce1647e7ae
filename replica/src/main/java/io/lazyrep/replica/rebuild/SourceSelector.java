package io.lazyrep.replica.rebuild;

import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageResponse.Offer;
import io.lazyrep.replica.rebuild.Rebuilder.PeerVerdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Selects where a rebuild gets its data. An unchecked copy would repeat the damage of its source,
 * and then confirm that source in every comparison. So the order is:
 *
 * <ol>
 *   <li>A peer that another peer can confirm, because its image is current.
 *   <li>A backup, or an empty database while the log is complete, and then the log.
 *   <li>The only peer in service, if the certifiers' data has proved unusable and no other replica
 *       has data. A version that only this peer could apply is evidence of its damage, for example
 *       of a row that it has lost. Such a peer is suspect until an operator accepts that version.
 * </ol>
 */
final class SourceSelector {
  /** An incomplete copy is resumed until its source has failed this often without progress. */
  private static final int MAX_RESUME_FAILURES = 3;

  private static final long NO_REPLAY = -1;

  /** The origin of a replica's new data. */
  sealed interface Source {}

  /** {@code needsWitness} is false only for the last resort. */
  record Peer(String nodeId, boolean needsWitness) implements Source {}

  record Backup(String nodeId, ImageManifest manifest) implements Source {}

  record EmptyDatabase() implements Source {}

  private final Map<String, Integer> failureCounts = new HashMap<>();

  /** The version of the last backup, or 0, after which the replica has not entered service. */
  private long replayStartVersion = NO_REPLAY;

  /** A version that no certifier can read, or 0. */
  private long lostVersion;

  private PeerVerdict peerVerdict = PeerVerdict.NONE;

  /** Returns the usable sources, the best first. Ties keep the order of {@code offers}. */
  List<Source> listSources(
      Map<String, Offer> offers,
      List<String> certifierIds,
      List<String> replicaIds,
      RebuildCause.Kind kind) {
    return listSources(offers, certifierIds, replicaIds, kind, true);
  }

  /** Whether a rebuild would do more than repeat a replay that has failed. */
  boolean hasUntriedSource(
      Map<String, Offer> offers, List<String> certifierIds, List<String> replicaIds) {
    return !listSources(offers, certifierIds, replicaIds, RebuildCause.Kind.DAMAGED, false)
        .isEmpty();
  }

  private List<Source> listSources(
      Map<String, Offer> offers,
      List<String> certifierIds,
      List<String> replicaIds,
      RebuildCause.Kind kind,
      boolean canRepeatReplay) {
    List<String> peerIds =
        offers.entrySet().stream()
            .filter(entry -> entry.getValue().canOpen())
            .sorted(Comparator.comparingInt(entry -> entry.getValue().openImageIds().size()))
            .map(Map.Entry::getKey)
            .toList();
    List<Backup> backups = new ArrayList<>();
    offers.forEach(
        (id, offer) -> offer.backups().forEach(image -> backups.add(new Backup(id, image))));
    backups.removeIf(backup -> getVersion(backup.manifest()) < lostVersion);
    backups.sort(Comparator.comparingLong(backup -> -getVersion(backup.manifest())));
    long certifierCount = certifierIds.stream().filter(offers::containsKey).count();
    boolean hasMajority = certifierCount > certifierIds.size() / 2;
    boolean hasWitness = offers.values().stream().filter(Offer::isServing).count() > 1;

    List<Source> sources = new ArrayList<>();
    if (hasWitness) {
      peerIds.forEach(id -> sources.add(new Peer(id, true)));
    }
    backups.stream()
        .filter(backup -> getVersion(backup.manifest()) > replayStartVersion)
        .forEach(sources::add);
    boolean isLogComplete =
        backups.isEmpty() && hasMajority && lostVersion == 0 && kind != RebuildCause.Kind.TRUNCATED;
    if (isLogComplete && !hasReplayFailed()) {
      sources.add(new EmptyDatabase());
    }
    // The copy and its source would outvote a replica that is absent or recovering.
    boolean canWitnessReturn =
        replicaIds.stream()
            .map(offers::get)
            .anyMatch(offer -> offer == null || !(offer.isServing() || offer.isRebuilding()));
    if (sources.isEmpty()
        && (peerVerdict == PeerVerdict.ACCEPTED || (!isPeerSuspect() && !canWitnessReturn))
        && (certifierCount == certifierIds.size() || (hasMajority && hasReplayFailed()))) {
      peerIds.forEach(id -> sources.add(new Peer(id, false)));
    }
    if (sources.isEmpty() && canRepeatReplay) {
      // The peer for which the replay was abandoned has left service too.
      sources.addAll(isLogComplete ? List.of(new EmptyDatabase()) : backups);
    }
    sources.sort(Comparator.comparingInt(this::getFailureCount));
    return sources;
  }

  private int getFailureCount(Source source) {
    if (source instanceof Peer peer) {
      return failureCounts.getOrDefault(peer.nodeId(), 0);
    }
    return source instanceof Backup backup ? failureCounts.getOrDefault(backup.nodeId(), 0) : 0;
  }

  boolean hasReplayFailed() {
    return replayStartVersion != NO_REPLAY;
  }

  boolean canResume(String nodeId) {
    return failureCounts.getOrDefault(nodeId, 0) < MAX_RESUME_FAILURES;
  }

  /** {@code hasResumed} tells whether the attempt has added blocks to an earlier one's copy. */
  void recordFailure(String nodeId, boolean hasResumed) {
    failureCounts.merge(nodeId, hasResumed ? 0 : 1, Integer::sum);
  }

  /** The replica replays the log after {@code version}. Another rebuild means that this failed. */
  void recordReplay(long version) {
    replayStartVersion = version;
  }

  boolean isPeerSuspect() {
    return peerVerdict == PeerVerdict.SUSPECT;
  }

  void setPeerVerdict(PeerVerdict verdict) {
    peerVerdict = verdict;
  }

  void recordLostVersion(long version) {
    lostVersion = version;
  }

  /** Called when the replica enters service. */
  void recordRecovery() {
    lostVersion = 0;
    replayStartVersion = NO_REPLAY;
    failureCounts.clear();
  }

  static long getVersion(ImageManifest manifest) {
    return Objects.requireNonNull(manifest.position()).version();
  }
}
