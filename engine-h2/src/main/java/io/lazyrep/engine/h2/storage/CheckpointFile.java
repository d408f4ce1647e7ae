package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.LogPosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.h2.value.Value;

/**
 * One self-contained file with the database at an exact position.
 *
 * <p>It is a sequence of blocks, each with its length and CRC-32C. The first block holds the format
 * version and the {@link Header}. The others hold each table's rows in key order.
 */
public final class CheckpointFile {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCK_PREFIX_BYTES = 8;
  private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);

  /** {@code rowCounts} is in the order of the catalog's tables. */
  public record Header(
      String clusterId, LogPosition position, SchemaDefinition schema, long[] rowCounts) {}

  /** The file is truncated, or fails a checksum. */
  public static final class CorruptionException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptionException(Path path, String problem) {
      super("checkpoint " + path + " is corrupt: " + problem);
    }
  }

  private CheckpointFile() {}

  /** Replaces {@code path} atomically and durably. */
  public static void write(Path path, String clusterId, DatabaseState state) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    try (FileChannel file =
        FileChannel.open(
            temporaryPath,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      // One sync at the end would stall a certifier's log on the same disk for the whole file.
      writeBlocks(file, clusterId, state, true);
      file.force(true);
    }
    RecordFiles.moveDurably(temporaryPath, path);
  }

  /** Writes the content of a checkpoint. It is durable only with {@code syncsBlocks}. */
  public static void writeBlocks(
      FileChannel file, String clusterId, DatabaseState state, boolean syncsBlocks)
      throws IOException {
    ByteBuf block = Unpooled.buffer(2 * BLOCK_BYTES).writeZero(BLOCK_PREFIX_BYTES);
    long[] rowCounts = Arrays.stream(state.getTables()).mapToLong(TableData::rowCount).toArray();
    HEADER_CODEC.write(
        block.writeInt(FormatVersion.CURRENT),
        new Header(clusterId, state.getPosition(), state.getCatalog().getDefinition(), rowCounts));
    flushBlock(file, block);
    for (TableData table : state.getTables()) {
      RowTree.Scan scan = table.trees()[0].scanAll(false);
      for (Value[] row = scan.next(); row != null; row = scan.next()) {
        if (block.readableBytes() >= BLOCK_BYTES) {
          flushBlock(file, block);
          if (syncsBlocks) {
            file.force(false);
          }
        }
        ValueCodec.writeRow(block, row);
      }
    }
    if (block.readableBytes() > BLOCK_PREFIX_BYTES) {
      flushBlock(file, block);
    }
  }

  /** Throws IOException for a file of another cluster or format version. */
  public static DatabaseState read(Path path, String clusterId) throws IOException {
    try (DataInputStream file =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      ByteBuf block = readBlock(path, file);
      FormatVersion.requireReadable(path, block.readInt());
      Header header = HEADER_CODEC.read(block);
      if (!header.clusterId().equals(clusterId)) {
        throw new IOException(
            "checkpoint %s belongs to cluster %s, expected %s"
                .formatted(path, header.clusterId(), clusterId));
      }
      Catalog catalog = new Catalog(header.schema());
      TableData[] tables = new TableData[header.rowCounts().length];
      for (int i = 0; i < tables.length; i++) {
        TableLayout layout = catalog.getTables().get(i).getLayout();
        Value[][] rows = new Value[Math.toIntExact(header.rowCounts()[i])][];
        for (int rowIndex = 0; rowIndex < rows.length; rowIndex++) {
          if (!block.isReadable()) {
            block = readBlock(path, file);
          }
          rows[rowIndex] = ValueCodec.readRow(block, layout.getRowLength());
        }
        tables[i] = TableData.ofSorted(layout, rows);
      }
      return new DatabaseState(header.position(), catalog, tables);
    } catch (EOFException exception) {
      throw new CorruptionException(path, "it ends before its last row");
    }
  }

  private static void flushBlock(FileChannel file, ByteBuf block) throws IOException {
    int length = block.readableBytes() - BLOCK_PREFIX_BYTES;
    block.setInt(0, length).setInt(4, computeChecksum(block.nioBuffer(BLOCK_PREFIX_BYTES, length)));
    while (block.isReadable()) {
      block.readBytes(file, block.readableBytes());
    }
    block.clear().writeZero(BLOCK_PREFIX_BYTES);
  }

  private static ByteBuf readBlock(Path path, DataInputStream file) throws IOException {
    int length = file.readInt();
    int checksum = file.readInt();
    byte[] bytes = file.readNBytes(Math.max(length, 0));
    if (length <= 0
        || bytes.length != length
        || computeChecksum(ByteBuffer.wrap(bytes)) != checksum) {
      throw new CorruptionException(path, "a block fails its checksum");
    }
    return Unpooled.wrappedBuffer(bytes);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
