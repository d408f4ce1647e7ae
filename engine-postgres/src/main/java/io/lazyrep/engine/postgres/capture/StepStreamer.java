package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.Step;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Produces the steps of a large transaction a few at a time. They have the effect of those that
 * {@link StepBuilder} would build, and keep the order of the rows. It blocks.
 */
final class StepStreamer {
  private interface ChangeVisitor {
    void visitChange(CaptureEvent event, byte @Nullable [] oldImage, byte @Nullable [] newImage);
  }

  private final Catalog catalog;
  private final Path directory;
  private final Consumer<Step> output;
  private final List<CaptureEvent> events;
  private final IdentityHashMap<byte[], RowLayout.Run> runsByPlaceholder = new IdentityHashMap<>();

  private final StepBuilder builder;
  private final IndexSettingsHistory indexSettings;

  StepStreamer(
      Catalog catalog,
      List<CaptureEvent> otherEvents,
      RowLayout layout,
      Path directory,
      Consumer<Step> output) {
    this.catalog = catalog;
    this.directory = directory;
    this.output = output;
    indexSettings = new IndexSettingsHistory(otherEvents);
    events = new ArrayList<>(otherEvents);
    // The settings can change within a run.
    events.removeIf(event -> event.kind() == CaptureEvent.INDEX_SETTINGS);
    for (RowLayout.Run run : layout.getRuns()) {
      CaptureEvent sample = run.sample();
      if (!sample.isRowLock()) {
        // StepBuilder passes insertions on as they are, so it places and names each run.
        byte[] placeholder = new byte[0];
        runsByPlaceholder.put(placeholder, run);
        events.add(
            new CaptureEvent(
                sample.hasTextImages() ? CaptureEvent.TEXT_ROW : CaptureEvent.BINARY_ROW,
                sample.relationOid(),
                sample.commandId(),
                null,
                placeholder));
      }
    }
    events.sort(Comparator.comparingInt(CaptureEvent::commandId));
    builder = new StepBuilder(catalog, events);
  }

  void streamSteps() {
    for (Step step : builder.build().steps()) {
      if (step instanceof Step.Rows rows) {
        streamRuns(rows.table(), rows.inserted().stream().map(runsByPlaceholder::get).toList());
      } else {
        output.accept(step);
      }
    }
  }

  private void streamRuns(TableName name, List<RowLayout.Run> runs) {
    List<RowBlock> unordered = new ArrayList<>();
    for (RowLayout.Run run : runs) {
      if (run.isOrdered()) {
        run.blocks().forEach(block -> streamOrdered(name, block));
      } else {
        unordered.addAll(run.blocks());
      }
    }
    if (!unordered.isEmpty()) {
      streamUnordered(name, unordered, runs.get(runs.size() - 1).sample().relationOid());
    }
  }

  /** The state after each of these rows has satisfied the constraints, so a block may end there. */
  private void streamOrdered(TableName name, RowBlock block) {
    for (Step step : new StepBuilder(catalog, block.readEvents()).build().steps()) {
      Step.Rows rows = (Step.Rows) step;
      output.accept(new Step.Rows(name, rows.deleted(), rows.updated(), rows.inserted()));
    }
  }

  /** All deletions precede all insertions, so a unique value can move between any two rows. */
  private void streamUnordered(TableName name, List<RowBlock> blocks, long oid) {
    Table table = builder.changesSchema() ? null : catalog.findTable(oid);
    BiPredicate<byte[], byte[]> isUpdate =
        (oldImage, newImage) ->
            table != null
                && !table.identity().isEmpty()
                && StepBuilder.selectFixedFields(table, oldImage)
                    .equals(StepBuilder.selectFixedFields(table, newImage));
    boolean hasOldImages = blocks.stream().anyMatch(RowBlock::hasOldImages);
    boolean hasNewImages = blocks.stream().anyMatch(RowBlock::hasNewImages);
    BitSet cancelled = hasOldImages && hasNewImages ? findCancelled(blocks) : new BitSet();
    RowOutput rows = new RowOutput(name);
    if (hasOldImages) {
      visitChanges(
          blocks,
          cancelled,
          (event, oldImage, newImage) -> {
            if (oldImage != null && (newImage == null || !isUpdate.test(oldImage, newImage))) {
              rows.step.deleted().add(oldImage);
            }
          },
          rows::flush);
    }
    if (hasNewImages) {
      visitChanges(
          blocks,
          cancelled,
          (event, oldImage, newImage) -> {
            if (newImage != null) {
              rows.useSettings(indexSettings.findSettings(event));
              boolean isPaired = oldImage != null && isUpdate.test(oldImage, newImage);
              (isPaired ? rows.step.updated() : rows.step.inserted()).add(newImage);
            }
          },
          rows::flush);
    }
  }

  private BitSet findCancelled(List<RowBlock> blocks) {
    long eventCount = blocks.stream().mapToLong(RowBlock::eventCount).sum();
    try (ImageCanceller canceller = new ImageCanceller(directory, 2 * eventCount)) {
      int index = 0;
      for (RowBlock block : blocks) {
        for (CaptureEvent event : block.readEvents()) {
          if (event.first() != null) {
            canceller.addImage(event.first(), index, false);
          }
          if (event.second() != null) {
            canceller.addImage(event.second(), index, true);
          }
          index++;
        }
      }
      return canceller.findCancelled();
    }
  }

  /** Passes null in place of a cancelled image. */
  private static void visitChanges(
      List<RowBlock> blocks, BitSet cancelled, ChangeVisitor visitor, Runnable blockListener) {
    int index = 0;
    for (RowBlock block : blocks) {
      for (CaptureEvent event : block.readEvents()) {
        visitor.visitChange(
            event,
            cancelled.get(ImageCanceller.getImageNumber(index, false)) ? null : event.first(),
            cancelled.get(ImageCanceller.getImageNumber(index, true)) ? null : event.second());
        index++;
      }
      blockListener.run();
    }
  }

  /** Collects the rows of one block. */
  private final class RowOutput {
    Step.Rows step;
    private Step.IndexSettings settings = Step.IndexSettings.NONE;

    RowOutput(TableName name) {
      step = createStep(name);
    }

    void useSettings(Step.IndexSettings nextSettings) {
      if (!nextSettings.equals(settings)) {
        flush();
        settings = nextSettings;
      }
    }

    void flush() {
      if (!step.deleted().isEmpty() || !step.updated().isEmpty() || !step.inserted().isEmpty()) {
        settings.wrapRows(step).forEach(output);
        step = createStep(step.table());
      }
    }
  }

  private static Step.Rows createStep(TableName name) {
    return new Step.Rows(name, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }
}
