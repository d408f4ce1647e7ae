package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.AcknowledgedState;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.Floor;
import io.lazyrep.certifier.consensus.restart.Generations;
import io.lazyrep.certifier.consensus.restart.VoterState;
import io.lazyrep.core.certification.message.Terms;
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
 * All Raft state of one node: the log, the voter state, the generations, the snapshots and the
 * shared-memory record. A change is durable and recorded when its method returns. One thread
 * changes the log.
 */
public final class NodeStorage implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);
  private static final String QUARANTINE_PREFIX = "raft-corrupt-";

  private final StorageConfig config;
  private final SegmentedLog log;
  private final SharedMemoryRecord record;
  private final Object recordLock = new Object();
  private volatile VoterState voter;
  private volatile Generations generations;
  private volatile EntryId snapshotId;
  private volatile EntryId lastLogId = EntryId.ZERO;
  private volatile boolean isConfirmed;
  private boolean hasMatchingRecord;
  private int verificationCount;

  /**
   * Makes a node that has no data, or has lost some, a voter with the log that it has. No later
   * leader that it votes for has a term below {@code minimumTerm}. Unless that is 0, the node also
   * leaves the history of its stored term.
   *
   * @return whether the log and the snapshot are empty
   */
  public static boolean format(StorageConfig config, long minimumTerm) throws IOException {
    try (NodeStorage storage = open(config)) {
      VoterState voter = storage.getVoter();
      if (!voter.isDamaged(storage.getLastId())) {
        throw new IllegalStateException(config.getRaftDirectory() + " is already formatted");
      }
      Files.deleteIfExists(config.sharedMemoryFile());
      long term =
          minimumTerm == 0
              ? voter.term()
              : Math.max(minimumTerm, Terms.getFirstTermOfNextHistory(voter.term()));
      VoterFile.writeState(config, VoterState.FORMATTED.withVote(term, voter.votedFor()));
      return storage.getLastId().index() == 0;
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
    generations = GenerationFile.readGenerations(config);
    for (Path directory : List.of(config.getLogDirectory(), config.getSnapshotDirectory())) {
      if (!Files.isDirectory(directory)) {
        throw new CorruptStorageException(directory, "it is missing");
      }
    }
    snapshotId = SnapshotManifest.verifyLatest(config.getSnapshotDirectory());
    record = new SharedMemoryRecord(config);
    log = new SegmentedLog(config.getLogDirectory(), config.segmentBytes(), config.opener());
    try {
      checkCompleteness();
    } catch (IOException exception) {
      log.close();
      throw exception;
    }
  }

  /** Whether the node may acknowledge entries and vote. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Whether the disk, when it was opened, held all that this node acknowledged on this machine. */
  public boolean hasMatchingRecord() {
    return hasMatchingRecord;
  }

  /** Makes the next incarnation start without a record. */
  public void deleteRecord() throws IOException {
    record.deleteFile();
  }

  /**
   * Verifies the voter state, one log segment and one snapshot file. Successive calls, from one
   * thread, cycle through all files.
   */
  public void verifyNextFiles() throws IOException {
    repairVoterFile();
    repairGenerationFile();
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

  private synchronized void repairGenerationFile() throws IOException {
    try {
      GenerationFile.readGenerations(config);
    } catch (CorruptStorageException exception) {
      LOG.error("{}. Rewriting it from memory.", exception.getMessage());
      GenerationFile.writeGenerations(config, generations);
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

  public Generations getGenerations() {
    return generations;
  }

  public synchronized void storeGenerations(Generations changed) throws IOException {
    if (!changed.equals(generations)) {
      GenerationFile.writeGenerations(config, changed);
      generations = changed;
      writeRecord();
    }
  }

  /** {@code floor} is null if the shared-memory record has confirmed the disk. */
  public void confirm(@Nullable Floor floor, Generations newGenerations) throws IOException {
    if (floor != null) {
      updateVoter(state -> state.withConfirmation(config.nodeId(), floor, getLastId()));
    }
    storeGenerations(newGenerations);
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
    if (config.nodeIds().size() == 1) {
      SyncedIndexFile.writeIndex(config, log.getLastIndex());
    }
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
    VoterFile.writeState(config, VoterState.FORMATTED.withLostData());
    RecordFiles.syncPath(config.getRaftDirectory());
    RecordFiles.syncPath(config.dataDirectory());
  }

  private void checkCompleteness() throws IOException {
    if (log.getFirstIndex() > snapshotId.index() + 1) {
      throw new CorruptStorageException(
          config.getRaftDirectory(),
          "the snapshot ends at index %d and the log starts at %d"
              .formatted(snapshotId.index(), log.getFirstIndex()));
    }
    long syncedIndex = SyncedIndexFile.readIndex(config);
    if (Math.max(log.getLastIndex(), snapshotId.index()) < syncedIndex) {
      throw new CorruptStorageException(
          config.getLogDirectory(),
          "it ends at index %d, expected %d".formatted(log.getLastIndex(), syncedIndex));
    }
    lastLogId = readEntryId(log.getLastIndex());
    // A killed process may have left the voter state or the generations in the page cache only.
    RecordFiles.syncPath(config.getVoterFile());
    RecordFiles.syncPath(config.getRaftDirectory());
    SharedMemoryRecord.Content content = record.readContent();
    if (content == null || generations.supersedesRecord(config.nodeId(), content.generations())) {
      return;
    }
    AcknowledgedState acknowledged = content.state();
    EntryId diskId = readEntryId(acknowledged.lastId().index());
    if (!acknowledged.isReachedBy(
            voter, id -> id.index() <= snapshotId.index() || id.equals(diskId))
        || voter.floor().equals(EntryId.MAX)) {
      LOG.warn("The disk ends at {}, but this node acknowledged {}.", getLastId(), acknowledged);
      updateVoter(VoterState::withLostData);
    } else if (record.isOriginal(content)) {
      hasMatchingRecord = config.trustsRecord() && generations.reachesRecord(content.generations());
    } else {
      LOG.info(
          "The shared-memory record is a copy, so the other certifiers must confirm this disk.");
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
        record.writeState(new AcknowledgedState(voter, lastLogId), generations);
      }
    }
  }
}
