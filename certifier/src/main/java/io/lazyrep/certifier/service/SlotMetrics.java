package io.lazyrep.certifier.service;

import io.lazyrep.core.changestream.Slot;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The gauges that each replication slot has. */
final class SlotMetrics {
  private static final Map<String, ToLongFunction<Slot>> READERS =
      Map.of(
          "lag_versions",
          Slot::lagVersions,
          "lag_seconds",
          Slot::lagSeconds,
          "active",
          slot -> slot.isActive() ? 1 : 0,
          "invalid",
          slot -> slot.invalidation() == null ? 0 : 1);

  private final Map<MultiGauge, ToLongFunction<Slot>> readersByGauge = new HashMap<>();

  SlotMetrics(MeterRegistry registry) {
    READERS.forEach(
        (name, reader) ->
            readersByGauge.put(
                MultiGauge.builder("lazyrep.certifier.slot_" + name).register(registry), reader));
  }

  void updateSlots(List<Slot> slots) {
    readersByGauge.forEach(
        (gauge, reader) ->
            gauge.register(
                slots.stream()
                    .<MultiGauge.Row<?>>map(
                        slot ->
                            MultiGauge.Row.of(
                                Tags.of("slot", slot.name()), reader.applyAsLong(slot)))
                    .toList(),
                true));
  }
}
