package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.ImageMultiset;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges consecutive changes of one table, so that each row is written at most once. */
final class RowCoalescer {
  /**
   * Updates in key order visit fewer cold pages. Below this count, the sort costs what it gains.
   */
  private static final int MIN_SORTED_ROWS = 1000;

  private final Table table;
  private final KeyIndex identities = new KeyIndex();

  /** What happens to the row with each index of {@link #identities}. */
  private final List<byte @Nullable []> deleted = new ArrayList<>();

  private final List<byte @Nullable []> updated = new ArrayList<>();
  private final List<byte @Nullable []> inserted = new ArrayList<>();

  /** The steps that are not merged yet. A single step and mere insertions need no merge. */
  private final List<Step.Rows> pendingSteps = new ArrayList<>();

  private boolean onlyInserts = true;
  private boolean isLegacy;
  private int stepCount;
  private int maxInsertionSize;

  RowCoalescer(Table table) {
    this.table = table;
  }

  /** Keeps no image that a later one replaces, so a large batch need not be in memory decoded. */
  void add(Step.Rows step) {
    if (table.identity().isEmpty() && !step.updated().isEmpty()) {
      throw new IllegalStateException(
          "the log updates table " + table.name() + ", which has no key here");
    }
    isLegacy = stepCount++ == 0 ? step.isLegacy() : isLegacy;
    onlyInserts &= step.deleted().isEmpty() && step.updated().isEmpty();
    maxInsertionSize = Math.max(maxInsertionSize, step.inserted().size());
    pendingSteps.add(step);
    if (stepCount > 1 && !onlyInserts && !table.identity().isEmpty()) {
      normalizeImages();
      pendingSteps.forEach(this::mergeStep);
      pendingSteps.clear();
    }
  }

  /** Whether the same statements apply {@code step} and the steps so far. */
  boolean acceptsStep(Step.Rows step) {
    return stepCount == 0 || isLegacy == step.isLegacy() || !table.hasComputedColumns();
  }

  /** Whether the replica's values of computed columns replace the origin's. Requires a step. */
  boolean keepsComputedValues() {
    return isLegacy && table.hasComputedColumns();
  }

  /** Whether one step inserts at least {@code minRowCount} rows. */
  boolean hasInsertionOf(int minRowCount) {
    return maxInsertionSize >= minRowCount;
  }

  Step.Rows merge() {
    if (stepCount == 1) {
      return pendingSteps.get(0);
    }
    normalizeImages();
    Step.Rows merged =
        new Step.Rows(table.name(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    if (onlyInserts) {
      pendingSteps.forEach(step -> merged.inserted().addAll(step.inserted()));
    } else if (table.identity().isEmpty()) {
      ImageMultiset images = new ImageMultiset();
      for (Step.Rows step : pendingSteps) {
        step.deleted().forEach(images::remove);
        step.inserted().forEach(images::add);
      }
      images.drainTo(merged.deleted(), merged.inserted());
    } else {
      addMergedRows(merged);
    }
    return merged;
  }

  /** Version 0.1.0 logged the NULL flags of arrays as the origin had stored them. */
  private void normalizeImages() {
    if (!table.hasTextImages() && table.hasArrays()) {
      for (Step.Rows step : pendingSteps) {
        Stream.of(step.deleted(), step.updated(), step.inserted())
            .forEach(images -> images.forEach(RowImage::normalizeImage));
      }
    }
  }

  private void mergeStep(Step.Rows step) {
    for (byte[] image : step.deleted()) {
      int row = findRow(image);
      if (inserted.set(row, null) == null) {
        deleted.set(row, image);
      }
      updated.set(row, null);
    }
    for (byte[] image : step.updated()) {
      int row = findRow(image);
      (inserted.get(row) == null ? updated : inserted).set(row, image);
    }
    for (byte[] image : step.inserted()) {
      inserted.set(findRow(image), image);
    }
  }

  /** The order is part of the stored format, through {@link WorkerFunction#getPlanHash}. */
  private void addMergedRows(Step.Rows merged) {
    deleted.forEach(image -> addIfPresent(merged.deleted(), image));
    inserted.forEach(image -> addIfPresent(merged.inserted(), image));
    int[] rows =
        IntStream.range(0, updated.size()).filter(row -> updated.get(row) != null).toArray();
    if (identities.getSize() >= MIN_SORTED_ROWS) {
      IntArrays.mergeSort(rows, identities::compareKeys);
    }
    for (int row : rows) {
      addIfPresent(merged.updated(), updated.get(row));
    }
  }

  private int findRow(byte[] image) {
    int row =
        identities.addKey(
            RowImage.parse(image, table.hasTextImages(), table.columns().size())
                .selectFields(table.identityFields())
                .bytes());
    if (row == updated.size()) {
      deleted.add(null);
      updated.add(null);
      inserted.add(null);
    }
    return row;
  }

  private static void addIfPresent(List<byte[]> images, byte @Nullable [] image) {
    if (image != null) {
      images.add(image);
    }
  }
}
