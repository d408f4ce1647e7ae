package io.lazyrep.core.backup;

import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of an image, complete or not: the tree {@code files}, the checksum of each block in
 * {@code checksums}, and the manifest with the number of durable blocks in {@code progress}. The
 * engine's log arrives in a second such copy, {@code log}, until the manifest is complete. The
 * methods that throw IOException block, and one thread calls them.
 */
public final class ImageDirectory {
  /** The first {@code durableBlocks} blocks survive a crash. */
  public record Progress(ImageManifest manifest, long durableBlocks) {}

  private record State(Progress progress, BlockLayout layout) {
    State(Progress progress) {
      this(progress, new BlockLayout(progress.manifest().files()));
    }
  }

  /** The replica from which the copy is taken. */
  record Source(String nodeId) {}

  private static final String SOURCE = "source";
  private static final String PROGRESS = "progress";
  private static final String CHECKSUMS = "checksums";
  private static final String LOG = "log";

  private final Path directory;
  private final Set<Path> unsyncedPaths = new LinkedHashSet<>();
  private volatile State state;
  private volatile @Nullable String sourceId;

  private ImageDirectory(Path directory, Progress progress) {
    this.directory = directory;
    state = new State(progress);
  }

  /** Replaces whatever {@code directory} holds with a copy that has no blocks yet. */
  public static ImageDirectory create(Path directory, ImageManifest manifest) throws IOException {
    delete(directory);
    return createInPlace(directory, manifest);
  }

  /**
   * Like {@link #create}, but consumes this copy. The files that both manifests list keep their
   * bytes, so that a download can omit the blocks that are unchanged.
   */
  public ImageDirectory recycle(Path newDirectory, ImageManifest manifest) throws IOException {
    Files.deleteIfExists(directory.resolve(PROGRESS));
    RecordFiles.syncPath(directory);
    for (Path entry : RecordFiles.listDirectory(directory)) {
      if (!entry.equals(getFilesDirectory())) {
        RecordFiles.deleteTree(entry);
      }
    }
    Map<Path, ImageFile> filesByPath = new HashMap<>();
    manifest.files().forEach(file -> filesByPath.put(resolveFile(file.path()), file));
    removeUnlistedBytes(getFilesDirectory().normalize(), filesByPath);
    Files.move(directory, newDirectory);
    return createInPlace(newDirectory, manifest);
  }

  private static void removeUnlistedBytes(Path parent, Map<Path, ImageFile> filesByPath)
      throws IOException {
    for (Path path : RecordFiles.listDirectory(parent)) {
      ImageFile file = filesByPath.get(path);
      if (file == null || file.isDirectory() != Files.isDirectory(path)) {
        RecordFiles.deleteTree(path);
      } else if (file.isDirectory()) {
        removeUnlistedBytes(path, filesByPath);
      } else if (Files.size(path) > file.sizeBytes()) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
          channel.truncate(file.sizeBytes()).force(true);
        }
      }
    }
    RecordFiles.syncPath(parent);
  }

  private static ImageDirectory createInPlace(Path directory, ImageManifest manifest)
      throws IOException {
    ImageDirectory image = new ImageDirectory(directory, new Progress(manifest, 0));
    image.unsyncedPaths.add(Files.createDirectories(image.getFilesDirectory()));
    image.unsyncedPaths.add(Files.createFile(directory.resolve(CHECKSUMS)));
    image.unsyncedPaths.add(directory.resolve(".."));
    image.createFiles(manifest.files());
    image.saveProgress(new Progress(manifest, 0));
    return image;
  }

  /** Returns nothing if {@code directory} has no intact manifest. */
  public static Optional<ImageDirectory> open(Path directory) throws IOException {
    try {
      ImageDirectory image =
          new ImageDirectory(
              directory, RecordFiles.readRecord(directory.resolve(PROGRESS), Progress.class));
      if (!image.isComplete() && Files.exists(directory.resolve(SOURCE))) {
        image.sourceId = RecordFiles.readRecord(directory.resolve(SOURCE), Source.class).nodeId();
      }
      return Optional.of(image);
    } catch (NoSuchFileException | CorruptFileException unusable) {
      return Optional.empty();
    }
  }

  /** An interrupted deletion leaves no manifest. */
  public static void delete(Path directory) throws IOException {
    if (Files.deleteIfExists(directory.resolve(PROGRESS))) {
      RecordFiles.syncPath(directory);
    }
    RecordFiles.deleteTree(directory);
  }

  public Path getFilesDirectory() {
    return directory.resolve("files");
  }

  /** Returns the replica of an incomplete copy, or null if it is that of a stored backup. */
  public @Nullable String getSourceId() {
    return sourceId;
  }

  void recordSource(String nodeId) throws IOException {
    RecordFiles.writeRecord(directory.resolve(SOURCE), Source.class, new Source(nodeId));
    sourceId = nodeId;
  }

  public ImageManifest getManifest() {
    return state.progress().manifest();
  }

  public long getDurableBlocks() {
    return state.progress().durableBlocks();
  }

  public long getBlockCount() {
    return state.layout().getBlockCount();
  }

  /** Assumes that all blocks have the same size. */
  public long estimateDurableBytes() {
    State current = state;
    double share =
        (double) current.progress().durableBlocks() / Math.max(1, current.layout().getBlockCount());
    return (long) (share * current.progress().manifest().getSizeBytes());
  }

  public boolean isComplete() {
    State current = state;
    return current.progress().manifest().position() != null
        && current.progress().durableBlocks() == current.layout().getBlockCount();
  }

  /** {@code manifest} must begin with the files that are listed already. */
  public void extendManifest(ImageManifest manifest) throws IOException {
    createFiles(listAddedFiles(manifest));
    saveProgress(new Progress(manifest, getDurableBlocks()));
  }

  /** Opens or creates the copy of the engine's log files. */
  ImageDirectory openLog() throws IOException {
    Optional<ImageDirectory> log = open(directory.resolve(LOG));
    return log.isPresent()
        ? log.get()
        : create(directory.resolve(LOG), new ImageManifest(getManifest().id(), List.of(), null));
  }

  /**
   * Like {@link #extendManifest}, but takes the leading final files from {@code log} while both
   * list the same ones, and deletes {@code log}. All blocks of both copies must be durable.
   */
  void completeManifest(ImageManifest manifest, ImageDirectory log) throws IOException {
    List<ImageFile> finalFiles = listAddedFiles(manifest);
    List<ImageFile> logFiles = log.getManifest().files();
    int mismatchIndex = Arrays.mismatch(finalFiles.toArray(), logFiles.toArray());
    List<ImageFile> copiedFiles = mismatchIndex < 0 ? logFiles : logFiles.subList(0, mismatchIndex);
    // Unlike a move, a link can be repeated after a crash.
    for (ImageFile file : copiedFiles) {
      Path path = resolveFile(file.path());
      Files.deleteIfExists(path);
      Files.createLink(path, log.resolveFile(file.path()));
      unsyncedPaths.add(path.getParent());
    }
    long blockCount = new BlockLayout(copiedFiles).getBlockCount();
    writeRange(
        directory.resolve(CHECKSUMS),
        getBlockCount() * Integer.BYTES,
        readRange(
            log.directory.resolve(CHECKSUMS), 0, Math.toIntExact(blockCount * Integer.BYTES)));
    createFiles(finalFiles);
    saveProgress(new Progress(manifest, getBlockCount() + blockCount));
    delete(log.directory);
  }

  private List<ImageFile> listAddedFiles(ImageManifest manifest) {
    return manifest.files().subList(getManifest().files().size(), manifest.files().size());
  }

  private void createFiles(List<ImageFile> files) throws IOException {
    for (ImageFile file : files) {
      Path path = resolveFile(file.path());
      if (!Files.exists(path)) {
        Files.createDirectories(file.isDirectory() ? path : path.resolveSibling("."));
        if (!file.isDirectory()) {
          Files.createFile(path);
        }
        unsyncedPaths.add(path.getParent());
      }
    }
  }

  public void writeBlock(long blockIndex, ImageResponse.Block content) throws IOException {
    BlockLayout.Block block = state.layout().getBlock(blockIndex);
    if (content.bytes().length != block.length() || !content.isIntact()) {
      throw new ImageTransferException("block " + blockIndex + " was damaged in transit");
    }
    writeRange(resolveFile(block.path()), block.offset(), content.bytes());
    keepBlock(blockIndex, content.checksum());
  }

  /** Returns the indexes of the blocks that are not durable, but whose range of bytes exists. */
  BitSet findExistingBlocks() {
    BitSet indexes = new BitSet();
    String path = "";
    long sizeBytes = 0;
    for (long index = getDurableBlocks(); index < getBlockCount(); index++) {
      BlockLayout.Block block = state.layout().getBlock(index);
      if (!block.path().equals(path)) {
        path = block.path();
        sizeBytes = resolveFile(path).toFile().length();
      }
      indexes.set(Math.toIntExact(index), block.offset() + block.length() <= sizeBytes);
    }
    return indexes;
  }

  /** Returns the digest of an existing block. That of an unreadable one equals no other. */
  byte[] computeDigest(long blockIndex) {
    BlockLayout.Block block = state.layout().getBlock(blockIndex);
    try {
      byte[] bytes = readRange(resolveFile(block.path()), block.offset(), block.length());
      return ImageResponse.Block.of(bytes).computeDigest();
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }

  /** Like {@link #writeBlock}, for a block whose bytes are in its file. */
  void keepBlock(long blockIndex, int checksum) throws IOException {
    unsyncedPaths.add(resolveFile(state.layout().getBlock(blockIndex).path()));
    writeRange(
        directory.resolve(CHECKSUMS),
        blockIndex * Integer.BYTES,
        ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
  }

  /** The first {@code blockCount} blocks must have been written. */
  public void syncBlocks(long blockCount) throws IOException {
    saveProgress(new Progress(getManifest(), blockCount));
  }

  /**
   * A failure makes the copy incomplete from that block on, so that a download repairs it. Only a
   * corrupt block does so durably, because a read error can be transient.
   */
  public ImageResponse.Block readBlock(long blockIndex) throws IOException {
    try {
      return readCheckedBlock(blockIndex);
    } catch (IOException failure) {
      state = new State(new Progress(getManifest(), Math.min(blockIndex, getDurableBlocks())));
      if (failure instanceof CorruptFileException) {
        saveProgress(state.progress());
      }
      throw failure;
    }
  }

  private ImageResponse.Block readCheckedBlock(long blockIndex) throws IOException {
    BlockLayout.Block block = state.layout().getBlock(blockIndex);
    Path file = resolveFile(block.path());
    byte[] checksum =
        readRange(directory.resolve(CHECKSUMS), blockIndex * Integer.BYTES, Integer.BYTES);
    ImageResponse.Block content =
        ImageResponse.Block.of(readRange(file, block.offset(), block.length()));
    if (checksum.length < Integer.BYTES
        || ByteBuffer.wrap(checksum).getInt() != content.checksum()) {

      throw new CorruptFileException(file, block.offset());
    }
    return content;
  }

  /** Rewrites the stored manifest from memory if it is corrupt, and returns whether it was. */
  public boolean repairManifest() throws IOException {
    boolean isCorrupt = open(directory).isEmpty();
    if (isCorrupt) {
      saveProgress(state.progress());
    }
    return isCorrupt;
  }

  private static byte[] readRange(Path file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return RecordFiles.readRange(channel, offset, length);
    } catch (NoSuchFileException missing) {
      return new byte[0];
    }
  }

  private void writeRange(Path file, long offset, byte[] bytes) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      RecordFiles.writeFully(channel, ByteBuffer.wrap(bytes), offset);
    }
    unsyncedPaths.add(file);
  }

  private void saveProgress(Progress progress) throws IOException {
    for (Path path : unsyncedPaths) {
      RecordFiles.syncPath(path);
    }
    unsyncedPaths.clear();
    RecordFiles.writeRecord(directory.resolve(PROGRESS), Progress.class, progress);
    state = new State(progress);
  }

  private Path resolveFile(String relativePath) {
    Path root = getFilesDirectory().normalize();
    Path path = root.resolve(relativePath).normalize();
    if (!path.startsWith(root)) {
      throw new ImageTransferException("the path \"" + relativePath + "\" leaves the image");
    }
    return path;
  }
}
