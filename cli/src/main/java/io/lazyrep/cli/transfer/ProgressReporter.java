package io.lazyrep.cli.transfer;

import io.lazyrep.core.backup.TimeLeft;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Prints the name of a long step at once, and its progress at intervals until it is closed. */
public final class ProgressReporter implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 5;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** {@code progress} is called on another thread. */
  public ProgressReporter(String step, Supplier<String> progress) {
    System.out.println(step);
    long startNanos = System.nanoTime();
    timer.scheduleWithFixedDelay(
        () ->
            System.out.printf(
                "  %d s: %s%n",
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos), progress.get()),
        INTERVAL_SECONDS,
        INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  /** Reports how far {@code counter} is from {@code total}, and the time left at its mean rate. */
  static ProgressReporter watchCount(String step, String unit, LongSupplier counter, long total) {
    long startNanos = System.nanoTime();
    long startCount = counter.getAsLong();
    return new ProgressReporter(
        step,
        () -> {
          long count = counter.getAsLong();
          Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
          return count
              + " of "
              + total
              + " "
              + unit
              + TimeLeft.describeTimeLeft(count - startCount, total - count, elapsed);
        });
  }

  /** Reports the size of {@code directory} as the progress. */
  public static ProgressReporter watchDirectory(String step, Path directory) {
    return new ProgressReporter(
        step, () -> (measureTree(directory.toFile()) >> 20) + " MB written");
  }

  /** {@link File} reports a file that was deleted meanwhile as empty, where Files.walk throws. */
  private static long measureTree(File root) {
    File[] children = root.listFiles();
    return children == null
        ? root.length()
        : Arrays.stream(children).mapToLong(ProgressReporter::measureTree).sum();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
