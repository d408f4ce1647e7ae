package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.AcknowledgedState;
import io.lazyrep.certifier.consensus.restart.Generations;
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
 * <p>The record is also old if the node has run elsewhere since, which its generations reveal, or
 * if the file was restored from a copy. So it is void if anything but {@link #writeState} has
 * changed the file.
 */
final class SharedMemoryRecord implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryRecord.class);
  private static final Codec<Content> CODEC = Codec.of(Content.class);

  /** Records without generations have no such prefix, and are ignored. */
  private static final byte[] FORMAT_PREFIX =
      "lazyrep-record-3".getBytes(StandardCharsets.US_ASCII);

  /** The kernel's file times are coarser than its clock. */
  private static final long MAX_CHANGE_DELAY_MILLIS = 100;

  private static final Set<OpenOption> OPEN_OPTIONS =
      Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);

  record Content(long wallMillis, AcknowledgedState state, Generations generations) {}

  private final Path file;
  private final boolean isUsable;
  private @Nullable FileChannel channel;

  /** Without a usable file nothing is recorded, and each restart is unconfirmed. */
  SharedMemoryRecord(StorageConfig config) throws IOException {
    this.file = config.sharedMemoryFile();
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

  /** A copy must not confirm a disk, but can still show that one is older. */
  boolean isOriginal(Content content) throws IOException {
    // No copy can preserve the inode's change time.
    long changeMillis = ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
    return Math.abs(changeMillis - content.wallMillis()) <= MAX_CHANGE_DELAY_MILLIS;
  }

  void writeState(AcknowledgedState state, Generations generations) throws IOException {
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
    byte[] content = CODEC.encode(new Content(System.currentTimeMillis(), state, generations));
    byte[] payload = Arrays.copyOf(FORMAT_PREFIX, FORMAT_PREFIX.length + content.length);
    System.arraycopy(content, 0, payload, FORMAT_PREFIX.length, content.length);
    RecordFiles.writeFully(channel, FileOperations.addChecksum(payload), 0);
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
