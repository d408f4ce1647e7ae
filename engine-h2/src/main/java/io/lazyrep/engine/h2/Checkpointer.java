package io.lazyrep.engine.h2;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.h2.storage.CheckpointFile;
import io.lazyrep.engine.h2.storage.DatabaseState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes checkpoints on a thread of its own. The state is immutable, so apply never waits. */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private final Path path;
  private final String clusterId;
  private LogPosition writtenPosition = LogPosition.START;

  Checkpointer(Path directory, String clusterId) {
    path = directory.resolve(H2Engine.CHECKPOINT_FILE_NAME);
    this.clusterId = clusterId;
  }

  /** A corrupt checkpoint is set aside, because the log or a backup can rebuild its content. */
  synchronized DatabaseState loadState() throws IOException {
    Files.createDirectories(path.toAbsolutePath().getParent());
    DatabaseState state;
    try {
      state =
          Files.exists(path) ? CheckpointFile.read(path, clusterId) : DatabaseState.createEmpty();
    } catch (CheckpointFile.CorruptionException exception) {
      LOG.warn("{}; starting from an empty database", exception.getMessage());
      Files.move(
          path,
          path.resolveSibling(path.getFileName() + ".corrupt"),
          StandardCopyOption.REPLACE_EXISTING);
      state = DatabaseState.createEmpty();
    }
    writtenPosition = state.getPosition();
    return state;
  }

  /** Writes the supplied state if there is one and it is new. A failure keeps the last file. */
  synchronized void saveState(Supplier<@Nullable DatabaseState> currentState) {
    DatabaseState state = currentState.get();
    if (state == null || state.getPosition().equals(writtenPosition)) {
      return;
    }
    try {
      CheckpointFile.write(path, clusterId, state);
      writtenPosition = state.getPosition();
    } catch (IOException exception) {
      LOG.warn(
          "cannot write checkpoint {} at version {}",
          path,
          state.getPosition().version(),
          exception);
    }
  }
}
