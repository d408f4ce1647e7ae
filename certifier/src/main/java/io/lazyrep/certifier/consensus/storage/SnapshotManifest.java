package io.lazyrep.certifier.consensus.storage;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Adds checksums and fsyncs to JRaft's snapshot directories, which have neither. */
public final class SnapshotManifest {
  private static final String FILE_NAME = "__manifest";
  private static final Codec<Content> CODEC = Codec.of(Content.class);

  record Content(byte[] snapshotMeta, Map<String, Long> checksumsByFileName) {}

  private SnapshotManifest() {}

  /** Makes the files in the directory of {@code writer} a durable part of its snapshot. */
  public static void addFiles(SnapshotWriter writer) throws IOException {
    Path directory = Path.of(writer.getPath());
    Map<String, Long> checksums = new TreeMap<>();
    for (Path file : RecordFiles.listDirectory(directory)) {
      checksums.put(file.getFileName().toString(), computeChecksum(file));
    }
    Content content = new Content(writer.getCurrentMeta().toByteArray(), checksums);
    Files.write(
        directory.resolve(FILE_NAME), FileOperations.addChecksum(CODEC.encode(content)).array());
    for (Path file : RecordFiles.listDirectory(directory)) {
      RecordFiles.syncPath(file);
      writer.addFile(file.getFileName().toString());
    }
  }

  /**
   * Verifies the snapshot in {@code directory} and returns its metadata. JRaft's own metadata file
   * is rewritten from the manifest, so a flipped bit in it has no effect.
   */
  public static synchronized SnapshotMeta verifyFiles(Path directory) throws IOException {
    Content content = readContent(directory);
    RaftOptions options = new RaftOptions();
    options.setSyncMeta(true);
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(options);
    table.setMeta(SnapshotMeta.parseFrom(content.snapshotMeta()));
    table.addFile(FILE_NAME, LocalFileMeta.getDefaultInstance());
    for (Map.Entry<String, Long> entry : content.checksumsByFileName().entrySet()) {
      verifyFile(directory, entry);
      table.addFile(entry.getKey(), LocalFileMeta.getDefaultInstance());
    }
    if (!table.saveToFile(directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString())) {
      throw new IOException("cannot write the snapshot metadata in " + directory);
    }
    return table.getMeta();
  }

  /** Verifies the latest snapshot below {@code root}, and returns the id of its last entry. */
  static EntryId verifyLatest(Path root) throws IOException {
    long index = findLatestIndex(root);
    return index == 0
        ? EntryId.ZERO
        : new EntryId(verifyFiles(getDirectory(root, index)).getLastIncludedTerm(), index);
  }

  /**
   * Verifies one file of the latest snapshot, and writes nothing. {@code fileIndex} wraps around.
   */
  static void verifyLatestFile(Path root, int fileIndex) throws IOException {
    long index = findLatestIndex(root);
    if (index == 0) {
      return;
    }
    Path directory = getDirectory(root, index);
    try {
      var entries = List.copyOf(readContent(directory).checksumsByFileName().entrySet());
      verifyFile(directory, entries.get(Math.floorMod(fileIndex, entries.size())));
    } catch (IOException exception) {
      // JRaft deletes a snapshot once a later one is complete.
      if (findLatestIndex(root) == index) {
        throw exception;
      }
    }
  }

  private static Content readContent(Path directory) throws IOException {
    return CODEC.decode(FileOperations.readChecksummedFile(directory.resolve(FILE_NAME)));
  }

  private static void verifyFile(Path directory, Map.Entry<String, Long> checksumByName)
      throws IOException {
    Path file = directory.resolve(checksumByName.getKey());
    if (!Files.exists(file) || computeChecksum(file) != checksumByName.getValue()) {
      throw new CorruptStorageException(file, "it is missing or fails its checksum");
    }
  }

  /** Returns 0 if there is no snapshot. */
  private static long findLatestIndex(Path root) throws IOException {
    String prefix = Snapshot.JRAFT_SNAPSHOT_PREFIX;
    return RecordFiles.listDirectory(root).stream()
        .map(directory -> directory.getFileName().toString())
        .filter(name -> name.startsWith(prefix))
        .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
        .max()
        .orElse(0);
  }

  /** Returns the directory of the snapshot that ends at {@code index}. */
  public static Path getDirectory(Path root, long index) {
    return root.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
  }

  private static long computeChecksum(Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file);
        CheckedInputStream input = new CheckedInputStream(content, new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }
}
