package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.Hashing;
import io.lazyrep.engine.postgres.catalog.KeyEncoding;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns the merged rows of one parallel batch to workers, so that no worker waits for another or
 * depends on its rows. It is part of the stored format, because recovery repeats it to find the
 * rows of the missing workers. {@link #getPlanHash} proves that both assignments are equal.
 */
final class WorkerFunction {
  /** By how many rows a worker may exceed 1.5 times its share before the whole key is hashed. */
  private static final int SKEW_TOLERANCE_ROWS = 32;

  private final int workerCount;
  private final int[] rowCounts;
  private long planHash;

  WorkerFunction(int workerCount) {
    this.workerCount = workerCount;
    rowCounts = new int[workerCount];
  }

  /**
   * Returns the part of {@code rows} for each worker, in the order of {@code rows}.
   *
   * @param isBulkLoad whether to keep them together, because ANALYZE sees only the rows of its
   *     worker
   */
  List<Step.Rows> splitRows(Table table, Step.Rows rows, boolean isBulkLoad) {
    List<byte[]> images = new ArrayList<>(rows.deleted());
    images.addAll(rows.updated());
    images.addAll(rows.inserted());
    int[] workers =
        !isBulkLoad && canSplit(table, rows)
            ? assignByKey(table, images)
            : assignWhole(images.size());

    List<Step.Rows> parts = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      parts.add(
          new Step.Rows(rows.table(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }
    int firstUpdated = rows.deleted().size();
    int firstInserted = firstUpdated + rows.updated().size();
    planHash = Hashing.hash(planHash, table.name().toSql());
    for (int index = 0; index < workers.length; index++) {
      Step.Rows part = parts.get(workers[index]);
      byte[] image = images.get(index);
      if (index < firstUpdated) {
        part.deleted().add(image);
      } else if (index < firstInserted) {
        part.updated().add(image);
      } else {
        part.inserted().add(image);
      }
      rowCounts[workers[index]]++;
      planHash = Hashing.hash(Hashing.combine(planHash, workers[index]), image);
    }
    return parts;
  }

  /** The hash of every row so far with its worker. */
  long getPlanHash() {
    return planHash;
  }

  /**
   * An update in place changes no constrained value, so only a deletion can free a value for
   * another row. Both rows then have one worker if that value is the key and equal keys have equal
   * bytes.
   */
  private static boolean canSplit(Table table, Step.Rows rows) {
    TableKeys keys = table.keys();
    TableKeys.KeyDefinition rowKey = keys.rowKey();
    return rowKey != null
        && (rows.deleted().isEmpty()
            || (keys.constraintKeys().size() == 1
                && keys.derivation() == null
                && rowKey.encodings().stream()
                    .allMatch(
                        encoding ->
                            encoding == KeyEncoding.BYTES || encoding == KeyEncoding.INTEGER)));
  }

  private int[] assignWhole(int rowCount) {
    int leastLoaded = 0;
    for (int worker = 1; worker < workerCount; worker++) {
      leastLoaded = rowCounts[worker] < rowCounts[leastLoaded] ? worker : leastLoaded;
    }
    int[] workers = new int[rowCount];
    Arrays.fill(workers, leastLoaded);
    return workers;
  }

  /** Rows with one key prefix share pages, so the last column counts only for a skewed prefix. */
  private int[] assignByKey(Table table, List<byte[]> images) {
    int columnCount = table.identityFields().length;
    int[] workers = hashKeys(table, images, Math.max(1, columnCount - 1));
    return columnCount > 1 && isSkewed(workers) ? hashKeys(table, images, columnCount) : workers;
  }

  private int[] hashKeys(Table table, List<byte[]> images, int columnCount) {
    int[] workers = new int[images.size()];
    for (int index = 0; index < workers.length; index++) {
      RowImage image =
          RowImage.parse(images.get(index), table.hasTextImages(), table.columns().size());
      long hash = 0;
      for (int column = 0; column < columnCount; column++) {
        int field = table.identityFields()[column];
        hash = Hashing.hash(hash, image.getBytes(), image.getOffset(field), image.getLength(field));
      }
      workers[index] = Math.floorMod(hash, workerCount);
    }
    return workers;
  }

  private boolean isSkewed(int[] workers) {
    int limit = 3 * workers.length / (2 * workerCount) + SKEW_TOLERANCE_ROWS;
    int[] counts = new int[workerCount];
    for (int worker : workers) {
      if (++counts[worker] > limit) {
        return true;
      }
    }
    return false;
  }
}
