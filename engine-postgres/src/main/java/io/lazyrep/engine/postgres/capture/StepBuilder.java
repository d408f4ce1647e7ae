package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.ImageMultiset;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.ddl.DdlResolver;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Turns the events of a transaction into the steps that replicas apply. */
final class StepBuilder {
  private final Catalog catalog;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Long, TableName> names = new HashMap<>();
  private final Map<Long, List<CaptureEvent>> pendingRows = new LinkedHashMap<>();
  private final Set<Long> pendingTruncations = new LinkedHashSet<>();

  /** Whether the transaction ran DDL, so that its tables may differ from the catalog. */
  private final boolean changesSchema;

  /** The step of each replicated DDL_END event. */
  private final Map<CaptureEvent, Step> ddlSteps = new HashMap<>();

  private final List<CaptureEvent> events;
  private final IndexSettingsHistory indexSettings;

  /** The {@code events} are in command order. */
  StepBuilder(Catalog catalog, List<CaptureEvent> events) {
    this.catalog = catalog;
    this.events = events;
    indexSettings = new IndexSettingsHistory(events);
    DdlResolver resolver = new DdlResolver();
    CaptureEvent start = null;
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.DDL_START) {
        start = event;
      } else if (event.kind() == CaptureEvent.AGENT_STATEMENT) {
        ddlSteps.put(event, new Step.AgentStatement(event.getText(0)));
      } else if (event.kind() == CaptureEvent.DDL_END) {
        String sql =
            resolver.resolve(
                Objects.requireNonNull(start).getSecondText(),
                Boolean.parseBoolean(start.getText(1)),
                List.of(
                    new String(Objects.requireNonNull(event.first()), StandardCharsets.UTF_8)
                        .split("\0", -1)));
        if (sql != null) {
          ddlSteps.put(event, new Step.Ddl(formatSettings(start, event), sql));
        }
      }
    }
    resolver.verifyScripts();
    changesSchema = !ddlSteps.isEmpty();
  }

  /** Adds the ids of the command's new objects to the JSON object of its settings. */
  private static String formatSettings(CaptureEvent start, CaptureEvent end) {
    String settings = start.getText(0);
    String ids = end.second() == null ? "{}" : end.getSecondText();
    return "{\"lazyrep_internal.object_ids\": " + ids + ", " + settings.substring(1);
  }

  boolean changesSchema() {
    return changesSchema;
  }

  Changes build() {
    for (CaptureEvent event : events) {
      long oid = event.relationOid();
      switch (event.kind()) {
        case CaptureEvent.BINARY_ROW,
            CaptureEvent.RETURNED_UPDATE,
            CaptureEvent.TEXT_ROW,
            CaptureEvent.COPIED_BINARY_ROW,
            CaptureEvent.COPIED_TEXT_ROW ->
            pendingRows.computeIfAbsent(oid, key -> new ArrayList<>()).add(event);
        case CaptureEvent.TRUNCATE -> {
          pendingRows.remove(oid);
          pendingTruncations.add(oid);
        }
        case CaptureEvent.TABLE_NAME ->
            names.put(oid, new TableName(event.getText(0), event.getText(1)));
        case CaptureEvent.DDL_START, CaptureEvent.DDL_END, CaptureEvent.AGENT_STATEMENT -> {
          if (changesSchema) {
            flushPendingSteps();
            Optional.ofNullable(ddlSteps.get(event)).ifPresent(steps::add);
          }
        }
        case CaptureEvent.SEARCH_PATH -> steps.add(0, new Step.Confinement());
        case CaptureEvent.NEW_OBJECTS -> steps.add(0, new Step.NewObjects());
        default -> {}
      }
    }
    flushPendingSteps();
    return new Changes(steps);
  }

  private void flushPendingSteps() {
    if (!pendingTruncations.isEmpty()) {
      steps.add(new Step.Truncate(pendingTruncations.stream().map(this::getName).toList()));
      pendingTruncations.clear();
    }
    pendingRows.forEach(
        (oid, rowEvents) -> {
          Step.Rows rows = buildRowStep(oid, rowEvents);
          // An empty step remains, so that the certifier still checks the schema version of SET v =
          // v.
          indexSettings
              .splitRows(rows, rowEvents)
              .forEach((settings, part) -> steps.addAll(settings.wrapRows(part)));
        });
    pendingRows.clear();
  }

  private Step.Rows buildRowStep(long oid, List<CaptureEvent> rowEvents) {
    Step.Rows rows =
        new Step.Rows(getName(oid), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    if (rowEvents.stream().allMatch(event -> event.first() == null)) {
      rowEvents.forEach(event -> rows.inserted().add(Objects.requireNonNull(event.second())));
    } else {
      ImageMultiset images = new ImageMultiset();
      Table table = catalog.findTable(oid);
      Map<ByteString, byte[]> returnedImages = new HashMap<>();
      for (CaptureEvent event : rowEvents) {
        byte[] oldImage = event.first();
        byte[] newImage = event.second();
        if (event.commandId() == CaptureEvent.RETURNED_COMMAND_ID && newImage != null) {
          if (table == null) {
            throw CaptureErrors.createSchemaConflict();
          }
          byte[] previous = returnedImages.put(selectFixedFields(table, newImage), newImage);
          if (event.kind() == CaptureEvent.RETURNED_UPDATE) {
            oldImage = previous;
            if (previous == null) {
              // The old image is unknown. A deletion needs only its identity, which is unchanged.
              rows.deleted().add(newImage);
            }
          }
        }
        Optional.ofNullable(oldImage).ifPresent(images::remove);
        Optional.ofNullable(newImage).ifPresent(images::add);
      }
      images.drainTo(rows.deleted(), rows.inserted());
      if (!changesSchema && table != null && !table.identity().isEmpty()) {
        pairUpdates(table, rows);
      }
    }
    return rows;
  }

  /** Replaces a deletion and an insertion with the same fixed fields by an update. */
  private static void pairUpdates(Table table, Step.Rows rows) {
    Map<ByteString, byte[]> deleted = new LinkedHashMap<>();
    rows.deleted().forEach(image -> deleted.put(selectFixedFields(table, image), image));
    List<byte[]> added = List.copyOf(rows.inserted());
    rows.inserted().clear();
    for (byte[] image : added) {
      boolean isUpdate = deleted.remove(selectFixedFields(table, image)) != null;
      (isUpdate ? rows.updated() : rows.inserted()).add(image);
    }
    rows.deleted().clear();
    rows.deleted().addAll(deleted.values());
  }

  static ByteString selectFixedFields(Table table, byte[] image) {
    return RowImage.parse(image, table.hasTextImages(), table.columns().size())
        .selectFields(table.fixedFields());
  }

  private TableName getName(long oid) {
    TableName name = names.containsKey(oid) ? names.get(oid) : catalog.findName(oid);
    if (name == null) {
      throw CaptureErrors.createSchemaConflict();
    }
    return name;
  }
}
