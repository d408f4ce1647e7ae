package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.large.LargeUpload;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The row events of one transaction. Whenever those in memory exceed the threshold of a large
 * transaction, they move to a temporary file. The backend is not read while the disk is behind.
 */
final class RowStore {
  /** What a row adds to the size of a transaction beside its images. Apply time depends on it. */
  static final int ROW_OVERHEAD_BYTES = 64;

  private static final long MAX_UNWRITTEN_BYTES = 8 << 20;
  private static final int BLOCK_OVERHEAD_BYTES = 200;

  /**
   * Events that have left the memory together. Those with a tag above {@code lastTag} are undone.
   */
  private static final class Spill {
    final CompletableFuture<List<RowBlock>> blocks;
    final int firstTag;
    int lastTag = Integer.MAX_VALUE;

    Spill(CompletableFuture<List<RowBlock>> blocks, int firstTag) {
      this.blocks = blocks;
      this.firstTag = firstTag;
    }
  }

  /** Events from one source, each with a tag that becomes its command id in a block. */
  final class Buffer {
    private final List<Spill> spills = new ArrayList<>(0);
    private List<CaptureEvent> events = new ArrayList<>();
    private IntArrayList tags = new IntArrayList();

    /**
     * Drops the event if the transaction has become too large. See {@link
     * CaptureMemory#checkAdmitted}.
     */
    void add(CaptureEvent event, int tag) {
      if (!memory.tryAdd(event)) {
        buffers.forEach(Buffer::clearEvents);
        return;
      }
      events.add(event);
      tags.add(tag);
      residentBytes += getSize(event);
      if (large != null && residentBytes > large.thresholdBytes()) {
        buffers.forEach(buffer -> buffer.spillEvents(large));
        residentBytes = 0;
      }
    }

    /** Removes the events with {@code tag} or a higher one. Tags must never have decreased. */
    void removeFrom(int tag) {
      while (!events.isEmpty() && tags.topInt() >= tag) {
        tags.popInt();
        CaptureEvent event = events.remove(events.size() - 1);
        residentBytes -= getSize(event);
        memory.remove(event);
      }
      spills.removeIf(spill -> spill.firstTag >= tag);
      spills.forEach(spill -> spill.lastTag = Math.min(spill.lastTag, tag - 1));
    }

    /** Returns all of its events unless it {@link #hasSpilled}. */
    List<CaptureEvent> getResidentEvents() {
      return events;
    }

    boolean hasSpilled() {
      return !spills.isEmpty();
    }

    /** Blocks until its events are written. No event may be added after or during the call. */
    List<RowBlock> listBlocks() {
      List<RowBlock> blocks = new ArrayList<>();
      for (Spill spill : spills) {
        for (RowBlock block : spill.blocks.join()) {
          if (block.minCommandId() <= spill.lastTag) {
            blocks.add(block.selectCommands(Integer.MIN_VALUE, spill.lastTag));
          }
        }
      }
      for (List<CaptureEvent> group : groupEvents(events, tags)) {
        blocks.add(RowBlock.describeEvents(group, () -> group));
      }
      return blocks;
    }

    private void spillEvents(LargeContext context) {
      if (!events.isEmpty()) {
        spills.add(new Spill(writeEvents(context, events, tags), tags.getInt(0)));
        clearEvents();
      }
    }

    private void clearEvents() {
      events = new ArrayList<>(events.size());
      tags = new IntArrayList(tags.size());
    }
  }

  private final @Nullable LargeContext large;
  private final CaptureMemory memory;
  private final Consumer<Boolean> pauseListener;
  private final List<Buffer> buffers = new ArrayList<>(2);
  private @Nullable CompletableFuture<?> lastWrite;
  private @Nullable SpoolFile file;
  private long residentBytes;
  private long unwrittenBytes;
  private long spilledBytes;
  private boolean isPaused;
  private boolean hasInputEnded;

  /**
   * @param large null if every transaction stays in memory
   * @param pauseListener stops and resumes the source of the events
   */
  RowStore(@Nullable LargeContext large, CaptureMemory memory, Consumer<Boolean> pauseListener) {
    this.large = large;
    this.memory = memory;
    this.pauseListener = pauseListener;
  }

  Buffer createBuffer() {
    Buffer buffer = new Buffer();
    buffers.add(buffer);
    return buffer;
  }

  boolean hasEverSpilled() {
    return lastWrite != null;
  }

  /** Must precede the release of the source, whose further events then stop nothing. */
  void endInput() {
    setPaused(false);
    hasInputEnded = true;
  }

  /** Deletes the file. */
  void close() {
    endInput();
    if (lastWrite != null) {
      lastWrite.whenCompleteAsync(
          (written, failure) -> {
            if (file != null) {
              file.close();
            }
          },
          LargeContext.WORKERS);
    }
  }

  private static long getSize(CaptureEvent event) {
    return ROW_OVERHEAD_BYTES + event.countImageBytes();
  }

  private static Collection<List<CaptureEvent>> groupEvents(
      List<CaptureEvent> events, IntArrayList tags) {
    List<CaptureEvent> tagged = new ArrayList<>(events.size());
    for (int index = 0; index < events.size(); index++) {
      tagged.add(events.get(index).withCommandId(tags.getInt(index)));
    }
    return RowBlock.groupEvents(tagged);
  }

  private CompletableFuture<List<RowBlock>> writeEvents(
      LargeContext context, List<CaptureEvent> events, IntArrayList tags) {
    long byteCount = events.stream().mapToLong(RowStore::getSize).sum();
    unwrittenBytes += byteCount;
    spilledBytes += byteCount;
    if (spilledBytes > LargeUpload.MAX_BYTES) {
      memory.refuse(CaptureErrors.createTotalSizeError());
    }
    setPaused(unwrittenBytes > MAX_UNWRITTEN_BYTES);
    CompletableFuture<List<RowBlock>> written =
        (lastWrite == null ? CompletableFuture.completedFuture(null) : lastWrite)
            .thenApplyAsync(
                previous -> writeBlocks(context, groupEvents(events, tags)), LargeContext.WORKERS);
    lastWrite = written;
    written.whenCompleteAsync(
        (blocks, failure) -> {
          events.forEach(memory::remove);
          if (failure == null) {
            memory.addOverhead((long) BLOCK_OVERHEAD_BYTES * blocks.size());
          } else {
            memory.refuse(CaptureErrors.createSpoolError(Futures.unwrap(failure)));
          }
          unwrittenBytes -= byteCount;
          setPaused(isPaused && unwrittenBytes > MAX_UNWRITTEN_BYTES);
        },
        context.membership().scheduler());
    return written;
  }

  /** Runs on a worker, after the previous call. */
  private List<RowBlock> writeBlocks(LargeContext context, Collection<List<CaptureEvent>> groups) {
    SpoolFile spool = file == null ? new SpoolFile(context.directory()) : file;
    file = spool;
    return groups.stream()
        .map(group -> RowBlock.describeEvents(group, spool.writeEvents(group)))
        .toList();
  }

  private void setPaused(boolean paused) {
    if (isPaused != paused && !hasInputEnded) {
      isPaused = paused;
      pauseListener.accept(paused);
    }
  }
}
