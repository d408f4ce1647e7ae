package io.lazyrep.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Starts a concurrent collection whenever G1's old generation has doubled. G1 itself starts one at
 * a fraction of the committed heap, which it enlarges after slow pauses, so garbage would fill up
 * to {@code -Xmx}. See {@code journal/certifier-memory.md}.
 */
public final class HeapLimiter {
  private static final long MIN_TRIGGER_BYTES = 128 << 20;
  private static final long CHECK_INTERVAL_SECONDS = 5;

  /** The lowest occupancy since the last collection, which approximates the live data. */
  private long lowestBytes;

  /** Does nothing with another collector, or if the collection would stop the process. */
  public static void start() {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (vm == null
        || !Boolean.parseBoolean(vm.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
      return;
    }
    ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .forEach(
            pool -> {
              HeapLimiter limiter = new HeapLimiter();
              Executors.newSingleThreadScheduledExecutor(
                      new DefaultThreadFactory("heap-limiter", true))
                  .scheduleWithFixedDelay(
                      () -> {
                        if (limiter.isCollectionDue(pool.getUsage().getUsed())) {
                          System.gc();
                        }
                      },
                      CHECK_INTERVAL_SECONDS,
                      CHECK_INTERVAL_SECONDS,
                      TimeUnit.SECONDS);
            });
  }

  /** The occupancy falls only in the mixed collections that follow a concurrent one. */
  boolean isCollectionDue(long usedBytes) {
    boolean isDue = usedBytes > Math.max(MIN_TRIGGER_BYTES, 2 * lowestBytes);
    lowestBytes = isDue ? usedBytes : Math.min(lowestBytes, usedBytes);
    return isDue;
  }
}
