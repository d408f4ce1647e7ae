package io.lazyrep.certifier.consensus.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Real files, with writes that fail on demand and a power loss that reverts unsynced writes. */
public final class FaultyDisk implements FileOpener {
  private static final int SECTOR_BYTES = 512;

  private record UnsyncedWrite(Path file, long offset, byte[] previousBytes) {}

  private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
  private volatile boolean isFull;
  private volatile boolean isSyncIgnored;

  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Simulates that the power fails before any later fsync completes. */
  public void ignoreSyncs() {
    isSyncIgnored = true;
  }

  /** Reverts each unsynced sector for which {@code isLost} holds. The files must be closed. */
  public synchronized void losePower(BooleanSupplier isLost) throws IOException {
    Collections.reverse(unsyncedWrites);
    for (UnsyncedWrite write : unsyncedWrites) {
      if (Files.exists(write.file())) {
        try (FileChannel channel = FileChannel.open(write.file(), StandardOpenOption.WRITE)) {
          byte[] bytes = write.previousBytes();
          for (int start = 0; start < bytes.length; start += SECTOR_BYTES) {
            if (isLost.getAsBoolean()) {
              int length = Math.min(SECTOR_BYTES, bytes.length - start);
              channel.write(ByteBuffer.wrap(bytes, start, length), write.offset() + start);
            }
          }
        }
      }
    }
    unsyncedWrites.clear();
    isSyncIgnored = false;
  }

  /** Returns the length of the prefix of {@code file} that has no unsynced write. */
  public synchronized long getSyncedLength(Path file) throws IOException {
    return unsyncedWrites.stream()
        .filter(write -> write.file().equals(file))
        .mapToLong(UnsyncedWrite::offset)
        .reduce(Files.size(file), Math::min);
  }

  /** Inverts one bit of {@code file}. */
  public static void flipBit(Path file, long offset) throws IOException {
    try (FileChannel channel = FileOpener.DEFAULT.openFile(file)) {
      byte value = FileOperations.readFully(channel, offset, 1).get();
      channel.write(ByteBuffer.wrap(new byte[] {(byte) (value ^ 4)}), offset);
    }
  }

  @Override
  public FileChannel openFile(Path file) throws IOException {
    return new TrackedChannel(file, FileOpener.DEFAULT.openFile(file));
  }

  private final class TrackedChannel extends FileChannel {
    private final Path file;
    private final FileChannel delegate;

    TrackedChannel(Path file, FileChannel delegate) {
      this.file = file;
      this.delegate = delegate;
    }

    @Override
    public int write(ByteBuffer source, long offset) throws IOException {
      if (isFull) {
        throw new IOException("No space left on device");
      }
      ByteBuffer previous = ByteBuffer.allocate(source.remaining());
      delegate.read(previous, offset);
      synchronized (FaultyDisk.this) {
        unsyncedWrites.add(new UnsyncedWrite(file, offset, previous.array()));
      }
      return delegate.write(source, offset);
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void force(boolean includesMetadata) {
      synchronized (FaultyDisk.this) {
        unsyncedWrites.removeIf(write -> !isSyncIgnored && write.file().equals(file));
      }
    }

    @Override
    public int read(ByteBuffer target, long offset) throws IOException {
      return delegate.read(target, offset);
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() throws IOException {
      return delegate.size();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
      delegate.truncate(size);
      return this;
    }

    @Override
    protected void implCloseChannel() throws IOException {
      delegate.close();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long offset) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long offset, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long offset, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long offset, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long offset, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long offset, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }
  }
}
