package io.lazyrep.certifier.state;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A captured {@link CertifierState} and its files. The methods block and may run on any thread. */
public final class StateSnapshot {
  private static final String STATE_FILE = "state";

  /** Snapshots of formats 1 and 2 lack it. */
  private static final String LARGE_FILE = "large-transactions";

  /** Snapshots of formats 1 and 2 lack it. */
  private static final String HISTORY_FILE = "history";

  /** Snapshots of formats 1 to 4 lack it. */
  private static final String LEASE_FILE = "lease";

  /** Snapshots of formats 1 to 4 lack it. */
  private static final String RANGE_FILE = "key-ranges";

  /** Snapshots of formats 1 to 4 lack it. */
  private static final String SLOTS_FILE = "slots";

  private static final String GENERATION_PREFIX = "generation-";

  private final CertifierState.Image image;
  private final LargeTransactions.Image largeImage;
  private final LeaseTable.Image leaseImage;
  private final SlotTable.Image slotImage;
  private final CertifierState.History history;
  private final CertifierState.Ranges ranges;
  private final List<Supplier<Generation.Image>> generations;

  StateSnapshot(
      CertifierState.Image image,
      LargeTransactions.Image largeImage,
      LeaseTable.Image leaseImage,
      SlotTable.Image slotImage,
      CertifierState.History history,
      CertifierState.Ranges ranges,
      List<Supplier<Generation.Image>> generations) {
    this.image = image;
    this.largeImage = largeImage;
    this.leaseImage = leaseImage;
    this.slotImage = slotImage;
    this.history = history;
    this.ranges = ranges;
    this.generations = generations;
  }

  /** Syncs one small file at a time, because one large sync would delay the Raft log's. */
  public void writeFiles(Path directory) throws IOException {
    RecordFiles.writeRecord(directory.resolve(STATE_FILE), CertifierState.Image.class, image);
    RecordFiles.writeRecord(
        directory.resolve(LARGE_FILE), LargeTransactions.Image.class, largeImage);
    RecordFiles.writeRecord(directory.resolve(LEASE_FILE), LeaseTable.Image.class, leaseImage);
    RecordFiles.writeRecord(directory.resolve(SLOTS_FILE), SlotTable.Image.class, slotImage);
    RecordFiles.writeRecord(directory.resolve(HISTORY_FILE), CertifierState.History.class, history);
    RecordFiles.writeRecord(directory.resolve(RANGE_FILE), CertifierState.Ranges.class, ranges);
    for (int index = 0; index < generations.size(); index++) {
      RecordFiles.writeRecord(
          directory.resolve(GENERATION_PREFIX + index),
          Generation.Image.class,
          generations.get(index).get());
    }
  }

  public static CertifierState readState(Path directory) throws IOException {
    List<Generation> generations = new ArrayList<>();
    while (Files.exists(directory.resolve(GENERATION_PREFIX + generations.size()))) {
      Path file = directory.resolve(GENERATION_PREFIX + generations.size());
      generations.add(new Generation(RecordFiles.readRecord(file, Generation.Image.class)));
    }
    Path largeFile = directory.resolve(LARGE_FILE);
    Path leaseFile = directory.resolve(LEASE_FILE);
    Path slotsFile = directory.resolve(SLOTS_FILE);
    Path historyFile = directory.resolve(HISTORY_FILE);
    Path rangeFile = directory.resolve(RANGE_FILE);
    CertifierState.Image image =
        RecordFiles.readRecord(directory.resolve(STATE_FILE), CertifierState.Image.class);
    return new CertifierState(
        image,
        Files.exists(largeFile)
            ? RecordFiles.readRecord(largeFile, LargeTransactions.Image.class)
            : LargeTransactions.Image.EMPTY,
        Files.exists(leaseFile)
            ? RecordFiles.readRecord(leaseFile, LeaseTable.Image.class)
            : LeaseTable.Image.EMPTY,
        Files.exists(slotsFile)
            ? RecordFiles.readRecord(slotsFile, SlotTable.Image.class)
            : SlotTable.Image.EMPTY,
        Files.exists(historyFile)
            ? RecordFiles.readRecord(historyFile, CertifierState.History.class)
            : CertifierState.History.startAfter(image.position().version()),
        Files.exists(rangeFile)
            ? RecordFiles.readRecord(rangeFile, CertifierState.Ranges.class)
            : CertifierState.Ranges.NOT_STARTED,
        generations);
  }
}
