package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.AcknowledgedState;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.Floor;
import io.lazyrep.certifier.consensus.restart.VoterState;
import io.lazyrep.core.storage.RecordFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All Raft state of one node: the log, the voter state, the snapshots and the shared-memory record.
 * A change is durable and recorded when its method returns. One thread changes the log.
 */
public final class NodeStorage implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);
  private static final String QUARANTINE_PREFIX = "raft-corrupt-";

  private final StorageConfig config;
  private final SegmentedLog log;
  private final SharedMemoryRecord record;
  private final Object recordLock = new Object();
  private volatile VoterState voter;
  private volatile EntryId snapshotId;
  private volatile EntryId lastLogId = EntryId.ZERO;
  private volatile boolean isConfirmed;
  private volatile boolean isRebuilding;
  private int verificationCount;

  /**
   * Makes this node a member of a new cluster. On a node that is known to have lost data, it
   * accepts the loss instead, so that a cluster that lost more disks than it tolerates can go on
   * with the longest remaining log.
   */
  public static void format(StorageConfig config) throws IOException {
    try (NodeStorage storage = open(config)) {
      if (!storage.isDamaged()) {
        throw new IllegalStateException(config.getRaftDirectory() + " is already formatted");
      }
      Files.deleteIfExists(config.sharedMemoryFile());
      VoterState voter = storage.getVoter();
      VoterFile.writeState(config, VoterState.FORMATTED.withVote(voter.term(), voter.votedFor()));
      storage.endRebuild();
    }
  }

  /**
   * Verifies all files. If one is corrupt, they are all moved aside until the node has caught up,
   * and it starts as if its disk were empty.
   */
  public static NodeStorage open(StorageConfig config) throws IOException {
    try {
      return new NodeStorage(config);
    } catch (CorruptStorageException exception) {
      Path quarantine = Files.createTempDirectory(config.dataDirectory(), QUARANTINE_PREFIX);
      LOG.error(
          "{}. Moving the Raft state to {} and copying it from the other certifiers.",
          exception.getMessage(),
          quarantine);
      Files.move(config.getRaftDirectory(), quarantine.resolve("raft"));
      return new NodeStorage(config);
    }
  }

  private NodeStorage(StorageConfig config) throws IOException {
    this.config = config;
    if (!Files.exists(config.getRaftDirectory())) {
      createDirectories(config);
    }
    voter = VoterFile.readState(config);
    isRebuilding = Files.exists(config.getRebuildMarker());
    for (Path directory : List.of(config.getLogDirectory(), config.getSnapshotDirectory())) {
      if (!Files.isDirectory(directory)) {
        throw new CorruptStorageException(directory, "it is missing");
      }
    }
    snapshotId = SnapshotManifest.verifyLatest(config.getSnapshotDirectory());
    record = new SharedMemoryRecord(config.sharedMemoryFile(), config.getRaftDirectory());
    log = new SegmentedLog(config.getLogDirectory(), config.segmentBytes(), config.opener());
    try {
      checkCompleteness();
    } catch (IOException exception) {
      log.close();
      throw exception;
    }
  }

  /** Whether the node may acknowledge entries and, unless it is rebuilding, vote. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  public boolean isDamaged() {
    return isRebuilding || voter.isDamaged(getLastId());
  }

  /** Whether the node has lost data, and its state machine has not yet fetched all of it again. */
  public boolean isRebuilding() {
    return isRebuilding;
  }

  /** Whether the node may vote for a log that ends at {@code lastId}, its own included. */
  public boolean allowsCandidate(EntryId lastId) {
    return !isRebuilding && voter.allowsCandidate(lastId);
  }

  /** Suspends voting until {@link #endRebuild}, across restarts too. */
  public synchronized void beginRebuild() throws IOException {
    isRebuilding = true;
    createRebuildMarker(config);
  }

  public synchronized void endRebuild() throws IOException {
    Files.deleteIfExists(config.getRebuildMarker());
    RecordFiles.syncPath(config.getRaftDirectory());
    isRebuilding = false;
  }

  /**
   * Verifies the voter state, one log segment and one snapshot file. Successive calls, from one
   * thread, cycle through all files.
   */
  public void verifyNextFiles() throws IOException {
    repairVoterFile();
    log.verifySegment(verificationCount);
    SnapshotManifest.verifyLatestFile(config.getSnapshotDirectory(), verificationCount++);
  }

  private synchronized void repairVoterFile() throws IOException {
    try {
      VoterFile.readState(config);
    } catch (CorruptStorageException exception) {
      LOG.error("{}. Rewriting it from memory.", exception.getMessage());
      VoterFile.writeState(config, voter);
    }
  }

  public boolean hasReachedFloor() {
    return voter.allowsCandidate(getLastId());
  }

  public VoterState getVoter() {
    return voter;
  }

  /** Returns the id of the last durable entry, in the log or in the snapshot. */
  public EntryId getLastId() {
    return EntryId.max(lastLogId, snapshotId);
  }

  public synchronized void updateVoter(UnaryOperator<VoterState> change) throws IOException {
    VoterState changed = change.apply(voter);
    if (!changed.equals(voter)) {
      VoterFile.writeState(config, changed);
      voter = changed;
      writeRecord();
    }
  }

  public void confirm(String nodeId, Floor floor) throws IOException {
    updateVoter(state -> state.withConfirmation(nodeId, floor, getLastId()));
    isConfirmed = true;
    writeRecord();
  }

  public long getFirstIndex() {
    return log.getFirstIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  /** Returns null if the log does not hold {@code index}. */
  public @Nullable StoredEntry readEntry(long index) throws IOException {
    return log.readEntry(index);
  }

  public void append(List<StoredEntry> entries) throws IOException {
    log.append(entries);
    setLastLogId(entries.get(entries.size() - 1).id());
  }

  public void truncatePrefix(long firstIndex) throws IOException {
    if (firstIndex > log.getLastIndex()) {
      reset(firstIndex);
    } else {
      log.truncatePrefix(firstIndex);
    }
  }

  public void truncateSuffix(long lastIndex) throws IOException {
    setLastLogId(readEntryId(lastIndex));
    log.truncateSuffix(lastIndex);
  }

  /** Empties the log. A snapshot must hold the entries before {@code nextIndex}. */
  public void reset(long nextIndex) throws IOException {
    setLastLogId(new EntryId(0, nextIndex - 1));
    log.reset(nextIndex);
  }

  public void onSnapshot(EntryId lastIncludedId) {
    snapshotId = lastIncludedId;
  }

  /** Deletes the corrupt state that {@link #open} moved aside. */
  public void deleteQuarantine() throws IOException {
    for (Path path : RecordFiles.listDirectory(config.dataDirectory())) {
      if (path.getFileName().toString().startsWith(QUARANTINE_PREFIX)) {
        FileUtils.deleteDirectory(path.toFile());
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (record) {
      log.close();
    }
  }

  private static void createDirectories(StorageConfig config) throws IOException {
    Files.createDirectories(config.getLogDirectory());
    Files.createDirectories(config.getSnapshotDirectory());
    createRebuildMarker(config);
    VoterFile.writeState(config, VoterState.FORMATTED.withLostData());
    RecordFiles.syncPath(config.getRaftDirectory());
    RecordFiles.syncPath(config.dataDirectory());
  }

  private static void createRebuildMarker(StorageConfig config) throws IOException {
    Files.write(config.getRebuildMarker(), new byte[0]);
    RecordFiles.syncPath(config.getRaftDirectory());
  }

  private void checkCompleteness() throws IOException {
    if (log.getFirstIndex() > snapshotId.index() + 1) {
      throw new CorruptStorageException(
          config.getRaftDirectory(),
          "the snapshot ends at index %d and the log starts at %d"
              .formatted(snapshotId.index(), log.getFirstIndex()));
    }
    lastLogId = readEntryId(log.getLastIndex());
    // A killed process may have left the voter state in the page cache only.
    RecordFiles.syncPath(config.getVoterFile());
    AcknowledgedState acknowledged = record.readState();
    if (acknowledged == null) {
      return;
    }
    EntryId diskId = readEntryId(acknowledged.lastId().index());
    if (acknowledged.isReachedBy(voter, id -> id.index() <= snapshotId.index() || id.equals(diskId))
        && !voter.floor().equals(EntryId.MAX)) {
      isConfirmed = true;
      writeRecord();
    } else {
      LOG.warn("The disk ends at {}, but this node acknowledged {}.", getLastId(), acknowledged);
      beginRebuild();
      updateVoter(VoterState::withLostData);
    }
  }

  /** The term is 0 if the log does not hold {@code index}. */
  private EntryId readEntryId(long index) throws IOException {
    StoredEntry entry = log.readEntry(index);
    return entry == null ? new EntryId(0, index) : entry.id();
  }

  private void setLastLogId(EntryId id) throws IOException {
    lastLogId = id;
    writeRecord();
  }

  private void writeRecord() throws IOException {
    synchronized (recordLock) {
      if (isConfirmed) {
        record.writeState(new AcknowledgedState(voter, lastLogId));
      }
    }
  }
}
