package io.lazyrep.core.certification.client;

import static io.lazyrep.core.certification.client.StreamOffload.MAX_LAG_TICKS;
import static io.lazyrep.core.certification.client.StreamOffload.MAX_LEADER_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.StreamResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StreamOffloadTest {
  private long version;

  @Test
  void startsAboveTheLimitAndEndsBelowHalfOfIt() {
    StreamOffload offload = new StreamOffload(16, 0);
    assertThat(runSecond(offload, MAX_LEADER_BYTES / 16)).isFalse();
    assertThat(runSecond(offload, MAX_LEADER_BYTES / 15)).isTrue();
    assertThat(runSecond(offload, MAX_LEADER_BYTES / 30)).isTrue();
    assertThat(runSecond(offload, MAX_LEADER_BYTES / 32)).isFalse();
  }

  @Test
  void fewReplicasStayWithTheLeader() {
    assertThat(runSecond(new StreamOffload(3, 0), MAX_LEADER_BYTES)).isFalse();
  }

  @Test
  void refusesAFollowerThatTrails() {
    StreamOffload offload = new StreamOffload(16, 0);
    runSecond(offload, MAX_LEADER_BYTES);
    assertThat(offload.acceptsFollower(version - MAX_LAG_TICKS + 1)).isTrue();
    assertThat(offload.acceptsFollower(version - MAX_LAG_TICKS)).isFalse();
  }

  /** Commits one version per tick, and returns whether a current follower is then used. */
  private boolean runSecond(StreamOffload offload, long byteCount) {
    offload.addBytes(byteCount);
    long tickCount = Duration.ofSeconds(1).dividedBy(StreamResponse.PROGRESS_INTERVAL);
    for (long tick = 0; tick < tickCount; tick++) {
      offload.onTick(++version);
    }
    return offload.acceptsFollower(version);
  }
}
