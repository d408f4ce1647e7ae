package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.AcknowledgedState;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.storage.RecordFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link AcknowledgedState} in a file that survives the process but not the machine. The file is
 * never fsynced, so it must be on a memory file system: after a power loss an older record could
 * vouch for an old disk.
 */
final class SharedMemoryRecord implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryRecord.class);
  private static final Codec<AcknowledgedState> CODEC = Codec.of(AcknowledgedState.class);
  private static final Set<OpenOption> OPEN_OPTIONS =
      Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);

  private final Path file;
  private final boolean isUsable;
  private @Nullable FileChannel channel;

  /** Without a usable {@code file} nothing is recorded, and each restart is unconfirmed. */
  SharedMemoryRecord(Path file, Path dataDirectory) throws IOException {
    this.file = file;
    Path directory = Objects.requireNonNull(file.getParent());
    this.isUsable =
        Files.isWritable(directory)
            && Files.getFileStore(directory).type().equals("tmpfs")
            && (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)
                || Files.getOwner(file, LinkOption.NOFOLLOW_LINKS)
                    .equals(Files.getOwner(dataDirectory)));
    if (!isUsable) {
      LOG.warn(
          "{} is not on a writable tmpfs, or belongs to another user. After each restart this node"
              + " will need the other certifiers before it votes.",
          file);
    }
  }

  /** Returns null if there is no valid record. */
  @Nullable AcknowledgedState readState() throws IOException {
    try {
      return isUsable ? CODEC.decode(FileOperations.readChecksummedFile(file)) : null;
    } catch (CorruptStorageException exception) {
      return null;
    }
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
    RecordFiles.writeFully(channel, FileOperations.addChecksum(CODEC.encode(state)), 0);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
