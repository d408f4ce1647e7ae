package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** The settings under which a transaction has computed the index entries of each row. */
final class IndexSettingsHistory {
  /** By table OID, and by the command id of the first row event with those settings. */
  private final Map<Long, NavigableMap<Integer, Step.IndexSettings>> changes = new HashMap<>(0);

  IndexSettingsHistory(List<CaptureEvent> events) {
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.INDEX_SETTINGS) {
        changes
            .computeIfAbsent(event.relationOid(), oid -> new TreeMap<>())
            .put(event.commandId(), new Step.IndexSettings(event.getText(0)));
      }
    }
  }

  Step.IndexSettings findSettings(CaptureEvent rowEvent) {
    NavigableMap<Integer, Step.IndexSettings> tableChanges = changes.get(rowEvent.relationOid());
    Map.Entry<Integer, Step.IndexSettings> change =
        tableChanges == null ? null : tableChanges.floorEntry(rowEvent.commandId());
    return change == null ? Step.IndexSettings.NONE : change.getValue();
  }

  /**
   * Divides {@code rows}, the net change of {@code rowEvents}, by the settings of its new images.
   * The first part has all deletions.
   */
  Map<Step.IndexSettings, Step.Rows> splitRows(Step.Rows rows, List<CaptureEvent> rowEvents) {
    if (!changes.containsKey(rowEvents.get(0).relationOid())
        || (rows.updated().isEmpty() && rows.inserted().isEmpty())) {
      return Map.of(Step.IndexSettings.NONE, rows);
    }
    Map<ByteString, Step.IndexSettings> settingsByImage = new HashMap<>();
    for (CaptureEvent event : rowEvents) {
      byte[] newImage = event.second();
      if (newImage != null) {
        settingsByImage.put(new ByteString(newImage), findSettings(event));
      }
    }
    Map<Step.IndexSettings, Step.Rows> parts = new LinkedHashMap<>();
    Function<byte[], Step.Rows> findPart =
        image ->
            parts.computeIfAbsent(
                Objects.requireNonNull(settingsByImage.get(new ByteString(image))),
                settings ->
                    new Step.Rows(
                        rows.table(),
                        parts.isEmpty() ? rows.deleted() : new ArrayList<>(),
                        new ArrayList<>(),
                        new ArrayList<>()));
    rows.updated().forEach(image -> findPart.apply(image).updated().add(image));
    rows.inserted().forEach(image -> findPart.apply(image).inserted().add(image));
    return parts;
  }
}
