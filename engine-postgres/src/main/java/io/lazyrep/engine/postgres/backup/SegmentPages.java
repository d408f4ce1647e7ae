package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the initialized pages of one segment file of a relation, by their LSN. The server may
 * change or delete the file meanwhile. The methods block.
 */
final class SegmentPages implements AutoCloseable {
  private final @Nullable FileChannel file;
  private final int pageBytes;
  private final int pageCount;

  private SegmentPages(@Nullable FileChannel file, int pageBytes) throws IOException {
    this.file = file;
    this.pageBytes = pageBytes;
    // PostgreSQL ignores a partial page.
    pageCount = file == null ? 0 : Math.toIntExact(file.size() / pageBytes);
  }

  static SegmentPages open(Path path, int pageBytes) throws IOException {
    try {
      return new SegmentPages(FileChannel.open(path), pageBytes);
    } catch (NoSuchFileException deleted) {
      return new SegmentPages(null, pageBytes);
    }
  }

  int getPageCount() {
    return pageCount;
  }

  /**
   * Returns those of {@code expectedPages} that are missing or have only zeros.
   *
   * <p>A truncation removes the end of a file, and recovery or an insertion then stores only pages
   * with a later LSN than {@code redoLsn}. So the search ends at the last page that is older.
   */
  BitSet findMissingPages(BitSet expectedPages, long redoLsn) throws IOException {
    BitSet missingPages = new BitSet();
    for (int index = expectedPages.length() - 1;
        index >= 0;
        index = expectedPages.previousSetBit(index - 1)) {
      long lsn = readLsn(index);
      if (lsn == 0) {
        missingPages.set(index);
      } else if (lsn <= redoLsn) {
        break;
      }
    }
    return missingPages;
  }

  /**
   * Reads the last {@code maxReadCount} pages that are not in {@code pages}, and adds the
   * initialized ones.
   */
  void addInitializedPages(BitSet pages, int maxReadCount) throws IOException {
    int index = pages.previousClearBit(pageCount - 1);
    for (int readCount = 0; readCount < maxReadCount && index >= 0; readCount++) {
      pages.set(index, readLsn(index) != 0);
      index = pages.previousClearBit(index - 1);
    }
  }

  private long readLsn(int pageIndex) throws IOException {
    if (file == null || pageIndex >= pageCount) {
      return 0;
    }
    byte[] header = RecordFiles.readRange(file, (long) pageIndex * pageBytes, Long.BYTES);
    return header.length < Long.BYTES ? 0 : PageVerifier.parseLsn(header);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
