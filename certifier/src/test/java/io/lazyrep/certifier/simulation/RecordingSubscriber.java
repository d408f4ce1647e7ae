package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.util.List;
import java.util.function.Consumer;

/** Stands for a replica: it checks that the stream is consecutive, and keeps its position. */
final class RecordingSubscriber implements CertifierClient.StreamListener {
  private final Consumer<CommittedWriteset> consumer;
  LogPosition position;
  String unavailableReason;
  long reportedVersion = -1;

  RecordingSubscriber(LogPosition position, Consumer<CommittedWriteset> consumer) {
    this.position = position;
    this.consumer = consumer;
  }

  @Override
  public void onWritesets(List<CommittedWriteset> writesets) {
    for (CommittedWriteset writeset : writesets) {
      assertThat(writeset.version()).isEqualTo(position.version() + 1);
      position = writeset.getPosition();
      consumer.accept(writeset);
    }
  }

  @Override
  public void onCommittedVersion(long version) {
    reportedVersion = version;
  }

  @Override
  public void onUnavailable(String reason, boolean isOtherHistory) {
    unavailableReason = reason;
  }
}
