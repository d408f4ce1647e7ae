package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timer;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** The service provider of JRaft's timers. */
@SPI(priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
  private static final long MAX_DELAY_MILLIS = 1000;

  /** Each of JRaft's default timers wakes up every millisecond. */
  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  /**
   * JRaft computes the delays of heartbeats and retries as differences of wall-clock times. Without
   * a limit, a clock that jumps back at that moment would cut a follower off for as long.
   */
  @Override
  public Scheduler createScheduler(int threadCount, String name) {
    return new TimerManager(1, name) {
      @Override
      public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return super.schedule(
            task, Math.min(unit.toMillis(delay), MAX_DELAY_MILLIS), TimeUnit.MILLISECONDS);
      }
    };
  }
}
