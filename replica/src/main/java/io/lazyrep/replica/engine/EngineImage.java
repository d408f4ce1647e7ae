package io.lazyrep.replica.engine;

import io.lazyrep.core.backup.ImageFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A physical copy of the engine's directory that is read while apply continues. An engine that
 * starts on these files holds exactly the captured position.
 *
 * <p>The agent reads the base files, calls {@link #endBaseCopy}, {@link #capture} and {@link
 * #listFinalFiles}, and then reads the final files. All methods but {@link #readRange} follow the
 * rules of {@link Engine}.
 */
public interface EngineImage {
  List<ImageFile> getBaseFiles();

  /** Called once. */
  CompletableFuture<Void> endBaseCopy();

  /**
   * Follows {@link #endBaseCopy} for a base backup that no other replica confirms. Fails with
   * {@link EngineCorruptionException} if the engine's own records show that the files have lost
   * rows.
   */
  default CompletableFuture<Void> checkWithoutWitness() {
    return CompletableFuture.completedFuture(null);
  }

  /** Fixes the applied position as that of the image, while apply waits. The last call counts. */
  CompletableFuture<Void> capture();

  /**
   * Returns all complete files of the engine's log since the image began, in order. The first
   * {@code copiedFileCount} of them are not read again. May be called at any time.
   */
  default CompletableFuture<List<ImageFile>> listLogFiles(int copiedFileCount) {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Called once. As far as the result begins like that of {@link #listLogFiles}, the files have the
   * same content.
   */
  CompletableFuture<List<ImageFile>> listFinalFiles();

  /** Returns exactly {@code length} bytes of a listed file. It blocks, outside the event loop. */
  byte[] readRange(String path, long offset, int length) throws IOException;

  /** Releases what the image holds, in any state. */
  void close();
}
