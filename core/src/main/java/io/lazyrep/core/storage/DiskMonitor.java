package io.lazyrep.core.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lazyrep.core.runtime.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Measures {@link DiskHealth} by syncing one byte every second. A failed write counts as a
 * response, because the users of the disk handle errors themselves.
 */
public final class DiskMonitor implements DiskHealth {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final Path probePath;
  private final DiskQueue disk;

  /** Confined to the worker. The file is unlinked when it is opened. */
  private @Nullable FileChannel probeFile;

  private boolean isProbePending;

  /** A pause of this process counts as one interval. */
  private volatile long pendingIntervalCount;

  private DiskMonitor(Path probePath, DiskQueue disk) {
    this.probePath = probePath;
    this.disk = disk;
  }

  /** Probes the disk of {@code directory} on {@code worker}, which must have no other tasks. */
  public static DiskMonitor start(Scheduler scheduler, Executor worker, Path directory) {
    DiskMonitor monitor =
        new DiskMonitor(directory.resolve("disk-probe"), new DiskQueue(worker, scheduler));
    scheduler.execute(() -> scheduler.scheduleRepeating(PROBE_INTERVAL, monitor::onTick));
    return monitor;
  }

  @Override
  public Duration getWaitTime() {
    return PROBE_INTERVAL.multipliedBy(pendingIntervalCount);
  }

  /** Closes the file as a task of the worker, which the caller then closes. */
  public void close() {
    disk.perform(
        () -> {
          if (probeFile != null) {
            probeFile.close();
          }
        });
  }

  private void onTick() {
    long intervalCount = pendingIntervalCount;
    if (isProbePending) {
      pendingIntervalCount = intervalCount + 1;
    } else {
      isProbePending = true;
      disk.run(this::writeProbe, this::onResponse, failure -> onResponse());
    }
  }

  private void writeProbe() throws IOException {
    if (probeFile == null) {
      probeFile = FileChannel.open(probePath, CREATE, WRITE, DELETE_ON_CLOSE);
    }
    RecordFiles.writeFully(probeFile, ByteBuffer.allocate(1), 0);
    probeFile.force(false);
  }

  private void onResponse() {
    isProbePending = false;
    pendingIntervalCount = 0;
  }
}
