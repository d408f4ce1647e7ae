package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.ImageMultiset;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges consecutive changes of one table, so that each row is written at most once. */
final class RowCoalescer {
  /** What happens to the row with one identity, or to the copies of one image. */
  private static final class RowState {
    byte @Nullable [] deleted;
    byte @Nullable [] updated;
    byte @Nullable [] inserted;
  }

  /**
   * Updates in key order visit fewer cold pages. Below this count, the sort costs what it gains.
   */
  private static final int MIN_SORTED_ROWS = 1000;

  private final Table table;
  private final Map<ByteString, RowState> states = new LinkedHashMap<>();

  /** The steps that are not in {@link #states}. A single step and mere insertions need no merge. */
  private final List<Step.Rows> pendingSteps = new ArrayList<>();

  private boolean onlyInserts = true;
  private boolean isLegacy;
  private int stepCount;
  private int maxInsertionSize;
  private int repeatedUpdateCount;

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
      pendingSteps.forEach(this::updateStates);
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

  /** Whether so many updates have replaced others that many rows may end as they have started. */
  boolean hasManyRepeatedUpdates() {
    return states.size() >= MIN_SORTED_ROWS && repeatedUpdateCount >= states.size() / 2;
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
      listStates(merged);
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

  private void updateStates(Step.Rows step) {
    for (byte[] image : step.deleted()) {
      RowState state = getState(image);
      if (state.inserted == null) {
        state.deleted = image;
      }
      state.inserted = null;
      state.updated = null;
    }
    for (byte[] image : step.updated()) {
      RowState state = getState(image);
      if (state.inserted == null) {
        repeatedUpdateCount += state.updated == null ? 0 : 1;
        state.updated = image;
      } else {
        state.inserted = image;
      }
    }
    for (byte[] image : step.inserted()) {
      getState(image).inserted = image;
    }
  }

  private void listStates(Step.Rows merged) {
    List<Map.Entry<ByteString, RowState>> updates = new ArrayList<>();
    for (Map.Entry<ByteString, RowState> entry : states.entrySet()) {
      addIfPresent(merged.deleted(), entry.getValue().deleted);
      addIfPresent(merged.inserted(), entry.getValue().inserted);
      if (entry.getValue().updated != null) {
        updates.add(entry);
      }
    }
    if (states.size() >= MIN_SORTED_ROWS) {
      updates.sort(Map.Entry.comparingByKey());
    }
    updates.forEach(entry -> addIfPresent(merged.updated(), entry.getValue().updated));
  }

  private RowState getState(byte[] image) {
    ByteString identity =
        RowImage.parse(image, table.hasTextImages(), table.columns().size())
            .selectFields(table.identityFields());
    return states.computeIfAbsent(identity, key -> new RowState());
  }

  private static void addIfPresent(List<byte[]> images, byte @Nullable [] image) {
    if (image != null) {
      images.add(image);
    }
  }
}
