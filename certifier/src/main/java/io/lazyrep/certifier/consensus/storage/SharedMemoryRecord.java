package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.AcknowledgedState;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.storage.RecordFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link AcknowledgedState} in a file that survives the process but not the machine. The file is
 * never fsynced, so it must be on a memory file system: after a power loss an older record could
 * vouch for an old disk.
 *
 * <p>The record is also old if the node has run elsewhere since, or if the file was restored from a
 * copy. So it expires, and it is void if anything but {@link #writeState} has changed the file.
 */
final class SharedMemoryRecord implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryRecord.class);
  private static final Codec<Content> CODEC = Codec.of(Content.class);

  /** Records without timestamps have no such prefix, and are ignored. */
  private static final byte[] FORMAT_PREFIX =
      "lazyrep-record-2".getBytes(StandardCharsets.US_ASCII);

  private static final int RENEWALS_PER_LIFETIME = 30;

  /** The kernel's file times are coarser than its clock. */
  private static final long MAX_CHANGE_DELAY_MILLIS = 100;

  private static final Set<OpenOption> OPEN_OPTIONS =
      Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);

  /**
   * The wall clock can be set back, and the monotonic one stops while the machine is suspended, so
   * each limits the age. On Linux, all processes share the origin of {@link System#nanoTime}.
   */
  record Content(long wallMillis, long monotonicNanos, AcknowledgedState state) {}

  private final Path file;
  private final Duration lifetime;
  private final boolean isUsable;
  private @Nullable FileChannel channel;
  private volatile long lastWriteNanos = System.nanoTime();

  /** Without a usable file nothing is recorded, and each restart is unconfirmed. */
  SharedMemoryRecord(StorageConfig config) throws IOException {
    this.file = config.sharedMemoryFile();
    this.lifetime = config.recordLifetime();
    Path directory = Objects.requireNonNull(file.getParent());
    this.isUsable =
        Files.isWritable(directory)
            && Files.getFileStore(directory).type().equals("tmpfs")
            && (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)
                || Files.getOwner(file, LinkOption.NOFOLLOW_LINKS)
                    .equals(Files.getOwner(config.getRaftDirectory())));
    if (!isUsable) {
      LOG.warn(
          "{} is not on a writable tmpfs, or belongs to another user. After each restart this node"
              + " will need the other certifiers before it votes.",
          file);
    }
  }

  /** Returns null if there is no valid record. */
  @Nullable Content readContent() throws IOException {
    byte[] payload;
    try {
      payload = isUsable ? FileOperations.readChecksummedFile(file) : new byte[0];
    } catch (CorruptStorageException exception) {
      return null;
    }
    return Arrays.mismatch(payload, FORMAT_PREFIX) == FORMAT_PREFIX.length
        ? CODEC.decode(Arrays.copyOfRange(payload, FORMAT_PREFIX.length, payload.length))
        : null;
  }

  /** Whether {@code content} may confirm a disk. An old record can still show that one is older. */
  boolean isCurrent(Content content) throws IOException {
    // No copy can preserve the inode's change time.
    long changeMillis = ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
    return Math.abs(changeMillis - content.wallMillis()) <= MAX_CHANGE_DELAY_MILLIS
        && isWithinLifetime(Duration.ofMillis(System.currentTimeMillis() - content.wallMillis()))
        && isWithinLifetime(Duration.ofNanos(System.nanoTime() - content.monotonicNanos()));
  }

  private boolean isWithinLifetime(Duration age) {
    return !age.isNegative() && age.compareTo(lifetime) < 0;
  }

  /** May be called from any thread. */
  boolean isRenewalDue() {
    return System.nanoTime() - lastWriteNanos > lifetime.toNanos() / RENEWALS_PER_LIFETIME;
  }

  void writeState(AcknowledgedState state) throws IOException {
    if (!isUsable) {
      return;
    }
    if (channel == null) {
      channel =
          FileChannel.open(
              file,
              OPEN_OPTIONS,
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    lastWriteNanos = System.nanoTime();
    byte[] content = CODEC.encode(new Content(System.currentTimeMillis(), lastWriteNanos, state));
    byte[] payload = Arrays.copyOf(FORMAT_PREFIX, FORMAT_PREFIX.length + content.length);
    System.arraycopy(content, 0, payload, FORMAT_PREFIX.length, content.length);
    RecordFiles.writeFully(channel, FileOperations.addChecksum(payload), 0);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
