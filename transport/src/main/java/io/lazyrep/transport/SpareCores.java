package io.lazyrep.transport;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Whether this machine has cores that no process needs. */
public final class SpareCores {
  /**
   * On fewer cores, the event loops of a few nodes could occupy all of them between two samples.
   */
  private static final int MIN_CORE_COUNT = 16;

  private static final double MAX_CPU_LOAD = 0.7;
  private static final long SAMPLE_INTERVAL_MILLIS = 250;

  private static volatile boolean exist;

  static {
    if (Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT) {
      Thread sampler = new Thread(SpareCores::sampleLoad, "cpu-load");
      sampler.setDaemon(true);
      sampler.start();
    }
  }

  private SpareCores() {}

  public static boolean exist() {
    return exist;
  }

  private static void sampleLoad() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    while (true) {
      // The value is negative if the load is unknown.
      double load = system.getCpuLoad();
      exist = load >= 0 && load < MAX_CPU_LOAD;
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MILLIS));
    }
  }
}
