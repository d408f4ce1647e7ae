package io.lazyrep.core.certification.message;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TransactionId;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The attempts to commit {@link SkippedVersions#createAnnouncement} for one decision. The first id
 * derives from the skipped position, so processes normally share one commit. A second is harmless.
 */
public final class SkipAnnouncement {
  private TransactionId id;

  public SkipAnnouncement(LogPosition skippedPosition) {
    id = new TransactionId(skippedPosition.version(), skippedPosition.hash(), 0);
  }

  public Command createCommand(long committedVersion) {
    return new Command.Certify(
        id,
        SkippedVersions.createAnnouncement(committedVersion),
        new SessionId(id.issuer(), 0),
        List.of());
  }

  /** Selects the id of the next attempt after a {@code result} that is not a commit. */
  public void recordFailure(CommandResult.Decided result) {
    id = new TransactionId(result.committedVersion(), ThreadLocalRandom.current().nextLong(), 0);
  }
}
