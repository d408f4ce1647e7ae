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
  private final List<Step.Rows> steps = new ArrayList<>();

  RowCoalescer(Table table) {
    this.table = table;
  }

  void add(Step.Rows step) {
    if (table.identity().isEmpty() && !step.updated().isEmpty()) {
      throw new IllegalStateException(
          "the log updates table " + table.name() + ", which has no key here");
    }
    steps.add(step);
  }

  /** Whether the same statements apply {@code step} and the steps so far. */
  boolean acceptsStep(Step.Rows step) {
    return steps.isEmpty()
        || steps.get(0).isLegacy() == step.isLegacy()
        || !table.hasComputedColumns();
  }

  /** Whether the replica's values of computed columns replace the origin's. Requires a step. */
  boolean keepsComputedValues() {
    return steps.get(0).isLegacy() && table.hasComputedColumns();
  }

  /** Whether one step inserts at least {@code minRowCount} rows. */
  boolean hasInsertionOf(int minRowCount) {
    return steps.stream().anyMatch(step -> step.inserted().size() >= minRowCount);
  }

  Step.Rows merge() {
    if (steps.size() == 1) {
      return steps.get(0);
    }
    if (!table.hasTextImages() && table.hasArrays()) {
      // Version 0.1.0 logged the NULL flags of arrays as the origin had stored them.
      for (Step.Rows step : steps) {
        Stream.of(step.deleted(), step.updated(), step.inserted())
            .forEach(images -> images.forEach(RowImage::normalizeImage));
      }
    }
    Step.Rows merged =
        new Step.Rows(table.name(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    if (steps.stream().allMatch(step -> step.deleted().isEmpty() && step.updated().isEmpty())) {
      steps.forEach(step -> merged.inserted().addAll(step.inserted()));
    } else if (table.identity().isEmpty()) {
      ImageMultiset images = new ImageMultiset();
      for (Step.Rows step : steps) {
        step.deleted().forEach(images::remove);
        step.inserted().forEach(images::add);
      }
      images.drainTo(merged.deleted(), merged.inserted());
    } else {
      mergeByIdentity(merged);
    }
    return merged;
  }

  private void mergeByIdentity(Step.Rows merged) {
    Map<ByteString, RowState> states = new LinkedHashMap<>();
    for (Step.Rows step : steps) {
      for (byte[] image : step.deleted()) {
        RowState state = getState(states, image);
        if (state.inserted == null) {
          state.deleted = image;
        }
        state.inserted = null;
        state.updated = null;
      }
      for (byte[] image : step.updated()) {
        RowState state = getState(states, image);
        if (state.inserted == null) {
          state.updated = image;
        } else {
          state.inserted = image;
        }
      }
      for (byte[] image : step.inserted()) {
        getState(states, image).inserted = image;
      }
    }
    for (RowState state : states.values()) {
      addIfPresent(merged.deleted(), state.deleted);
      addIfPresent(merged.inserted(), state.inserted);
    }
    List<Map.Entry<ByteString, RowState>> entries = new ArrayList<>(states.entrySet());
    if (entries.size() >= MIN_SORTED_ROWS) {
      entries.sort(Map.Entry.comparingByKey());
    }
    entries.forEach(entry -> addIfPresent(merged.updated(), entry.getValue().updated));
  }

  private RowState getState(Map<ByteString, RowState> states, byte[] image) {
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
