package io.lazyrep.engine.h2.backup;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.h2.H2Engine;
import io.lazyrep.engine.h2.storage.CheckpointFile;
import io.lazyrep.engine.h2.storage.DatabaseState;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An image of the embedded engine, which is one checkpoint of the captured state. */
public final class CheckpointImage implements EngineImage {
  private final EngineContext context;
  private final Supplier<DatabaseState> currentState;
  private final DiskQueue disk;
  private final CompletableFuture<FileChannel> file = new CompletableFuture<>();
  private @Nullable DatabaseState capturedState;

  /** The checkpoint is written on {@code worker}. */
  public CheckpointImage(
      EngineContext context, Supplier<DatabaseState> currentState, Executor worker) {
    this.context = context;
    this.currentState = currentState;
    disk = new DiskQueue(worker, context.reactor());
  }

  @Override
  public List<ImageFile> getBaseFiles() {
    return List.of();
  }

  @Override
  public CompletableFuture<Void> endBaseCopy() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> capture() {
    capturedState = currentState.get();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<ImageFile>> listFinalFiles() {
    DatabaseState state = Objects.requireNonNull(capturedState, "the image is not captured");
    capturedState = null;
    return disk.supply(
        () -> List.of(new ImageFile(H2Engine.CHECKPOINT_FILE_NAME, false, writeCheckpoint(state))));
  }

  /** Returns its size. The file loses its name at once, so it needs no sync and no cleanup. */
  private long writeCheckpoint(DatabaseState state) throws IOException {
    FileChannel channel =
        FileChannel.open(
            context.directory().resolve("image"),
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    file.complete(channel);
    CheckpointFile.writeBlocks(channel, context.cluster().clusterId(), state, false);
    return channel.size();
  }

  @Override
  public byte[] readRange(String path, long offset, int length) throws IOException {
    return RecordFiles.readRange(file.join(), offset, length);
  }

  @Override
  public void close() {
    capturedState = null;
    file.thenAccept(channel -> disk.perform(channel::close));
  }
}
