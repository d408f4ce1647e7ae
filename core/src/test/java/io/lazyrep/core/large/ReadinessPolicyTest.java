package io.lazyrep.core.large;

import static io.lazyrep.core.large.ApplyReport.State.APPLYING;
import static io.lazyrep.core.large.ApplyReport.State.FAILED;
import static io.lazyrep.core.large.ApplyReport.State.READY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.large.ReadinessPolicy.Decision;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadinessPolicyTest {
  private final ReadinessPolicy policy = new ReadinessPolicy(0);

  @Test
  void slowReplicaDelaysTheCommitByHalfTheTimeOfTheOthers() {
    assertThat(decideAt(9, true, READY, APPLYING, APPLYING)).isEqualTo(Decision.WAIT);
    assertThat(decideAt(10, true, READY, READY, APPLYING)).isEqualTo(Decision.WAIT);
    assertThat(decideAt(14, true, READY, READY, APPLYING)).isEqualTo(Decision.WAIT);
    assertThat(decideAt(15, true, READY, READY, APPLYING)).isEqualTo(Decision.COMMIT);
  }

  @Test
  void oneOfEightReplicasIsNotAwaited() {
    assertThat(decideAt(10, true, READY, READY, READY, READY, READY, READY, APPLYING, APPLYING))
        .isEqualTo(Decision.WAIT);
    assertThat(decideAt(11, true, READY, READY, READY, READY, READY, READY, READY, APPLYING))
        .isEqualTo(Decision.COMMIT);
  }

  @Test
  void originThatIsReadyAtOnceAwaitsTheFirstReports() {
    assertThat(decideAt(0, true, READY)).isEqualTo(Decision.WAIT);
    assertThat(decideAt(1, true, READY)).isEqualTo(Decision.COMMIT);
  }

  @Test
  void idleClusterCommitsOnceHalfAreReady() {
    assertThat(decideAt(1, false)).isEqualTo(Decision.WAIT);
    assertThat(decideAt(2, false, APPLYING, READY)).isEqualTo(Decision.COMMIT);
  }

  @Test
  void silentReplicaIsNotAwaited() {
    for (int second = 10; second <= 12; second++) {
      var reports = Map.of("a", new ApplyReport(READY, second), "b", new ApplyReport(APPLYING, 1));
      assertThat(policy.decideCommit(reports, true, TimeUnit.SECONDS.toNanos(second)))
          .isEqualTo(second < 12 ? Decision.WAIT : Decision.COMMIT);
    }
  }

  @Test
  void abortsOnlyIfMostReplicasFail() {
    assertThat(decideAt(1, true, READY, READY, FAILED)).isEqualTo(Decision.COMMIT);
    assertThat(decideAt(2, true, READY, FAILED, FAILED)).isEqualTo(Decision.ABORT);
  }

  private Decision decideAt(int second, boolean isClusterBusy, ApplyReport.State... states) {
    Map<String, ApplyReport> reports = new HashMap<>();
    for (ApplyReport.State state : states) {
      reports.put("replica-" + reports.size(), new ApplyReport(state, second));
    }
    return policy.decideCommit(reports, isClusterBusy, TimeUnit.SECONDS.toNanos(second));
  }
}
