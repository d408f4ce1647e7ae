package io.lazyrep.certifier.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command.ClaimHome;
import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomeTableTest {
  private final HomeTable homes = new HomeTable(2);

  @Test
  void refusesWritesetsBeforeBarriersReportTheClaim() {
    homes.addClaim(new ClaimHome("replica-1", "", List.of("s.a")));
    homes.tick();
    assertThat(homes.accessesHomedTable(createWriteset("s.a"))).isTrue();
    assertThat(homes.accessesHomedTable(createWriteset("s.b"))).isFalse();
    assertThat(homes.getConfirmed()).isEqualTo(Homing.NONE);
    homes.confirmClaim();
    assertThat(homes.getConfirmed()).isEqualTo(new Homing("replica-1", List.of("s.a")));
  }

  @Test
  void changesTheReplicaOnlyIfTheCurrentOneIsReportedAsFailed() {
    claim("replica-1", "", "s.a");
    claim("replica-2", "", "s.a");
    assertThat(homes.getConfirmed().replicaId()).isEqualTo("replica-1");
    claim("replica-2", "replica-1");
    claim("replica-3", "replica-1");
    assertThat(homes.getConfirmed()).isEqualTo(new Homing("replica-2", List.of("s.a")));
  }

  @Test
  void expiresEachTableByItself() {
    claim("replica-1", "", "s.a");
    homes.tick();
    claim("replica-1", "", "s.b");
    homes.tick();
    assertThat(homes.getConfirmed().tables()).containsExactly("s.b");
    homes.tick();
    assertThat(homes.getConfirmed()).isEqualTo(Homing.NONE);
  }

  @Test
  void homesAllTablesAboveTheLimit() {
    claim(
        "replica-1",
        "",
        IntStream.range(0, 1000).mapToObj(index -> "s.t" + index).toArray(String[]::new));
    assertThat(homes.getConfirmed().tables()).hasSize(Homing.MAX_TABLES + 1);
    assertThat(homes.accessesHomedTable(createWriteset("s.t999"))).isTrue();
  }

  private void claim(String replicaId, String failedReplicaId, String... tables) {
    homes.addClaim(new ClaimHome(replicaId, failedReplicaId, List.of(tables)));
    homes.confirmClaim();
  }

  private static Writeset createWriteset(String table) {
    TableAccess access =
        new TableAccess(table, TableAccess.Mode.WRITE, 0, new long[] {1}, new long[0]);
    return new Writeset(0, false, List.of(access), List.of(), new byte[1]);
  }
}
