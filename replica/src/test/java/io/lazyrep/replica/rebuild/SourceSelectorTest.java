package io.lazyrep.replica.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageResponse.Offer;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.rebuild.SourceSelector.Backup;
import io.lazyrep.replica.rebuild.SourceSelector.EmptyDatabase;
import io.lazyrep.replica.rebuild.SourceSelector.Peer;
import io.lazyrep.replica.rebuild.SourceSelector.Source;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
  private static final ImageManifest IMAGE =
      new ImageManifest("image", List.of(), new LogPosition(7, 0));
  private static final Offer REPLICA = new Offer(true, true, false, List.of(), List.of());
  private static final Offer WITH_BACKUP =
      new Offer(false, false, false, List.of(), List.of(IMAGE));
  private static final Offer WITHOUT_BACKUP = new Offer(false, false, false, List.of(), List.of());

  private final SourceSelector selector = new SourceSelector();

  @Test
  void prefersComparedPeersAndThenTheSourceWithFewestFailures() {
    Map<String, Offer> offers =
        Map.of("certifier-1", WITH_BACKUP, "replica-1", REPLICA, "replica-2", REPLICA);
    selector.recordFailure("replica-1", false);

    assertThat(listSources(offers))
        .containsExactly(
            new Peer("replica-2", true),
            new Backup("certifier-1", IMAGE),
            new Peer("replica-1", true));
  }

  @Test
  void copiesTheOnlyPeerOnlyAfterTheReplayHasFailed() {
    Map<String, Offer> offers = Map.of("certifier-1", WITH_BACKUP, "replica-1", REPLICA);
    assertThat(listSources(Map.of("replica-1", REPLICA))).isEmpty();
    assertThat(listSources(Map.of("certifier-1", WITHOUT_BACKUP, "replica-1", REPLICA)))
        .containsExactly(new EmptyDatabase());
    assertThat(listSources(offers)).containsExactly(new Backup("certifier-1", IMAGE));

    selector.recordReplay(7);
    assertThat(listSources(offers)).containsExactly(new Peer("replica-1", false));

    selector.recordRecovery();
    assertThat(listSources(offers)).containsExactly(new Backup("certifier-1", IMAGE));
  }

  @Test
  void copiesASuspectPeerOnlyWithAWitness() {
    Map<String, Offer> offers = Map.of("certifier-1", WITH_BACKUP, "replica-1", REPLICA);
    List<String> certifierIds = List.of("certifier-1");
    List<String> replicaIds = List.of("replica-1");
    selector.setPeerVerdict(Rebuilder.PeerVerdict.SUSPECT);
    assertThat(selector.hasUntriedSource(offers, certifierIds, replicaIds)).isTrue();

    selector.recordReplay(7);
    assertThat(selector.hasUntriedSource(offers, certifierIds, replicaIds)).isFalse();
    assertThat(listSources(offers)).containsExactly(new Backup("certifier-1", IMAGE));
    assertThat(listSources(Map.of("replica-1", REPLICA, "replica-2", REPLICA)))
        .containsExactly(new Peer("replica-1", true), new Peer("replica-2", true));
  }

  @Test
  void copiesAnAcceptedPeerWhileAnotherReplicaIsBlocked() {
    Offer blocked = new Offer(false, false, false, List.of(), List.of());
    Map<String, Offer> offers =
        Map.of("certifier-1", WITH_BACKUP, "replica-1", REPLICA, "replica-2", blocked);
    selector.recordReplay(7);
    selector.setPeerVerdict(Rebuilder.PeerVerdict.ACCEPTED);

    assertThat(
            selector.listSources(
                offers,
                List.of("certifier-1"),
                List.of("replica-1", "replica-2"),
                RebuildCause.Kind.DAMAGED))
        .containsExactly(new Peer("replica-1", false));
  }

  @Test
  void selectsNoSourceBeforeALostVersion() {
    selector.recordLostVersion(7);
    assertThat(listSources(Map.of("certifier-1", WITH_BACKUP)))
        .containsExactly(new Backup("certifier-1", IMAGE));

    selector.recordLostVersion(8);
    assertThat(listSources(Map.of("certifier-1", WITH_BACKUP))).isEmpty();
    assertThat(listSources(Map.of("certifier-1", WITH_BACKUP, "replica-1", REPLICA)))
        .containsExactly(new Peer("replica-1", false));
  }

  @Test
  void copiesNoUncheckedPeerWhileAnotherReplicaHasData() {
    Map<String, Offer> offers =
        new TreeMap<>(Map.of("certifier-1", WITHOUT_BACKUP, "replica-1", REPLICA));
    List<String> replicaIds = List.of("replica-1", "replica-2");
    List<String> certifierIds = List.of("certifier-1");
    RebuildCause.Kind kind = RebuildCause.Kind.TRUNCATED;

    assertThat(selector.listSources(offers, certifierIds, replicaIds, kind)).isEmpty();
    offers.put("replica-2", new Offer(false, false, false, List.of(), List.of()));
    assertThat(selector.listSources(offers, certifierIds, replicaIds, kind)).isEmpty();
    offers.put("replica-2", new Offer(false, false, true, List.of(), List.of()));
    assertThat(selector.listSources(offers, certifierIds, replicaIds, kind))
        .containsExactly(new Peer("replica-1", false));
  }

  private List<Source> listSources(Map<String, Offer> offers) {
    return selector.listSources(
        new TreeMap<>(offers),
        List.of("certifier-1"),
        List.of("replica-1"),
        RebuildCause.Kind.DAMAGED);
  }
}
