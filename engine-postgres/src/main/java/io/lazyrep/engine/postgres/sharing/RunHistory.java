package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.engine.postgres.transaction.Run;
import java.util.ArrayList;
import java.util.List;

/** The completed runs of one shared transaction, all of whose writes have been rolled back. */
final class RunHistory {
  /**
   * A completed run.
   *
   * @param dependencies a bit for each earlier entry whose writes it has needed
   */
  record Entry(ShareableRun statement, long dependencies) {}

  private static final int MAX_ENTRY_COUNT = Long.SIZE;

  /** Long transactions save only CPU time, and would wait for each other while cores are idle. */
  private static final int MAX_ENTRY_COUNT_WITH_SPARE_CORES = 8;

  private static final int MAX_BYTES = 128 << 10;

  /** Beyond this many in one transaction, repetitions cost more than a backend of its own. */
  private static final int MAX_REPETITION_COUNT = 6;

  private final List<Entry> entries = new ArrayList<>(4);
  private long byteCount;
  private int repetitionCount;

  /** Returns a bit for each entry that must run again before {@code statement}. */
  long findDependencies(ShareableRun statement) {
    long dependencies = 0;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (statement.dependsOn(entry.statement())) {
        dependencies |= (1L << index) | entry.dependencies();
      }
    }
    return dependencies;
  }

  /** Whether the transaction may remain shared for {@code statement}. */
  boolean hasCapacity(ShareableRun statement, boolean hasSpareCores) {
    return entries.size() < (hasSpareCores ? MAX_ENTRY_COUNT_WITH_SPARE_CORES : MAX_ENTRY_COUNT)
        && byteCount + statement.countBytes() <= MAX_BYTES
        && repetitionCount + Long.bitCount(findDependencies(statement)) <= MAX_REPETITION_COUNT;
  }

  /** Returns the runs that must precede {@code statement}, in their original order. */
  List<Run> listRepeatedRuns(ShareableRun statement) {
    List<Run> runs = new ArrayList<>(0);
    for (long bits = findDependencies(statement); bits != 0; bits &= bits - 1) {
      runs.add(entries.get(Long.numberOfTrailingZeros(bits)).statement().run());
    }
    return runs;
  }

  void addRun(ShareableRun statement) {
    long dependencies = findDependencies(statement);
    entries.add(new Entry(statement, dependencies));
    byteCount += statement.countBytes();
    repetitionCount += Long.bitCount(dependencies);
  }

  List<Entry> getEntries() {
    return entries;
  }
}
