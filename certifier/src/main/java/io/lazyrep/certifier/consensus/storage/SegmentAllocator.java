package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.core.storage.RecordFiles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Keeps one zero-filled file ready to become the next segment. An fdatasync after an overwrite
 * needs no file system journal commit, and takes half as long as one after an append.
 */
final class SegmentAllocator implements Closeable {
  /** Linux caches a large write as one large folio, which each later append has to walk. */
  private static final int WRITE_BYTES = 16 * 1024;

  /** A concurrent fsync of the log waits for at most this many zeros. */
  private static final int SYNC_INTERVAL_BYTES = 512 * 1024;

  private final Path directory;
  private final Path spareFile;
  private final int segmentBytes;
  private final FileOpener opener;
  private final SecureRandom random = new SecureRandom();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("raft-log-allocator", true));
  private CompletableFuture<Void> spare = CompletableFuture.completedFuture(null);

  /** Throws if the disk has no room for a segment. */
  SegmentAllocator(Path directory, int segmentBytes, FileOpener opener) throws IOException {
    this.directory = directory;
    this.spareFile = directory.resolve("spare");
    this.segmentBytes = segmentBytes;
    this.opener = opener;
    fillSpareFile();
  }

  LogSegment allocateSegment(long firstIndex) throws IOException {
    try {
      spare.join();
    } catch (CompletionException exception) {
      throw new IOException(
          "cannot allocate " + spareFile + ": " + exception.getCause(), exception);
    }
    Path file = directory.resolve(LogSegment.createFileName(firstIndex, random.nextLong()));
    Files.move(spareFile, file);
    RecordFiles.syncPath(directory);
    spare =
        CompletableFuture.runAsync(
            () -> {
              try {
                fillSpareFile();
              } catch (IOException exception) {
                throw new CompletionException(exception);
              }
            },
            executor);
    return new LogSegment(file, opener);
  }

  @Override
  public void close() {
    spare.exceptionally(failure -> null).join();
    executor.shutdown();
  }

  private void fillSpareFile() throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(WRITE_BYTES, segmentBytes));
    try (FileChannel channel = opener.openFile(spareFile)) {
      for (long offset = channel.size(); offset < segmentBytes; offset += zeros.capacity()) {
        RecordFiles.writeFully(channel, zeros.clear(), offset);
        if (offset % SYNC_INTERVAL_BYTES == 0) {
          FileOperations.syncData(channel);
        }
      }
      FileOperations.syncData(channel);
    }
  }
}
