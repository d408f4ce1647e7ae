package io.lazyrep.certifier.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.core.Scheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimerFactoryTest {
  @Test
  void limitsDelayThatBackwardClockJumpInflated() {
    Scheduler scheduler = JRaftUtils.raftTimerFactory().getRaftScheduler(false, 1, "test");
    try {
      assertThat(scheduler.schedule(() -> {}, 1, TimeUnit.HOURS).getDelay(TimeUnit.MILLISECONDS))
          .isLessThanOrEqualTo(1000);
    } finally {
      scheduler.shutdown();
    }
  }
}
