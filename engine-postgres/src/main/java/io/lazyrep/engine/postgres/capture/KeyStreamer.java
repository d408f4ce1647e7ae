package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Computes the conflict keys of a large transaction one block at a time, and has its rows verified.
 * It blocks.
 */
final class KeyStreamer {
  private final CaptureContext context;
  private final Catalog catalog;
  private final RowLayout layout;
  private final Writeset header;
  private final Set<String> exclusiveTables;
  private final Function<List<CaptureEvent>, ConflictKeyBuilder> builderFactory;

  KeyStreamer(
      CaptureContext context,
      Catalog catalog,
      RowLayout layout,
      Writeset header,
      Function<List<CaptureEvent>, ConflictKeyBuilder> builderFactory) {
    this.context = context;
    this.catalog = catalog;
    this.layout = layout;
    this.header = header;
    this.builderFactory = builderFactory;
    exclusiveTables =
        header.tables().stream()
            .filter(access -> access.mode() == TableAccess.Mode.EXCLUSIVE)
            .map(TableAccess::table)
            .collect(Collectors.toCollection(HashSet::new));
  }

  private boolean hasOwnKeys(Table table, RowBlock block) {
    return !exclusiveTables.contains(table.rootName())
        && !exclusiveTables.contains(catalog.findMemberName(table.oid()))
        && (block.hasOldImages() || !table.keys().constraintKeys().isEmpty());
  }

  private boolean needsVerification(Table table, RowBlock block) {
    return !header.changesSchema()
        && block.hasNewImages()
        && (table.needsOwnerRights()
            || block.maxEventBytes() > RowSizeVerifier.MAX_UNVERIFIED_BYTES);
  }

  void streamKeys(Consumer<List<TableAccess>> output) {
    for (RowBlock block : layout.streamBlocks().toList()) {
      Table table = catalog.findTable(block.oid());
      // The header has locked the tables whose definition may differ from the catalog.
      if (table == null || (header.changesSchema() && exclusiveTables.contains(table.rootName()))) {
        continue;
      }
      boolean needsKeys =
          hasOwnKeys(table, block)
              || !table.keys().referenceKeys().isEmpty()
              || table.keys().derivation() != null;
      boolean needsVerification = needsVerification(table, block);
      List<CaptureEvent> events = needsKeys || needsVerification ? block.readEvents() : List.of();
      if (needsVerification) {
        verifyRows(table, events);
      }
      if (needsKeys) {
        output.accept(computeKeys(events));
      }
    }
  }

  private List<TableAccess> computeKeys(List<CaptureEvent> events) {
    ConflictKeyBuilder keys = builderFactory.apply(events);
    Map<ConflictKeyBuilder.ImageSource, List<byte[]>> images = keys.listImagesToDerive();
    if (!images.isEmpty()) {
      context.awaitOnLoop(() -> keys.deriveKeyRecords(context.keyDeriver(), images));
    }
    return keys.build();
  }

  private void verifyRows(Table table, List<CaptureEvent> events) {
    List<byte[]> images =
        events.stream().map(CaptureEvent::second).filter(Objects::nonNull).toList();
    List<Step> steps = List.of(new Step.Rows(table.name(), List.of(), List.of(), images));
    var largeRows = RowSizeVerifier.listLargeRows(catalog, steps);
    var indexedRows = IndexKeyVerifier.listCandidateRows(catalog, steps);
    context.awaitOnLoop(() -> context.rowSizeVerifier().verifyRows(catalog, largeRows));
    context.awaitOnLoop(() -> context.indexKeyVerifier().verifyKeys(catalog, indexedRows));
  }
}
