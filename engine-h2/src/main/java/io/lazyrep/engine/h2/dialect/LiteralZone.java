package io.lazyrep.engine.h2.dialect;

import java.time.ZoneId;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The time zone in which the calling thread reads literals. A prepared statement keeps the zone of
 * its Parse for them, and uses the session's zone for everything else.
 */
public final class LiteralZone {
  private static final ThreadLocal<ZoneId> OVERRIDE = new ThreadLocal<>();

  private LiteralZone() {}

  public static Plan createPlanIn(ZoneId zone, Supplier<Plan> planner) {
    OVERRIDE.set(zone);
    try {
      return planner.get();
    } finally {
      OVERRIDE.remove();
    }
  }

  static ZoneId resolve(ZoneId sessionZone) {
    return Objects.requireNonNullElse(OVERRIDE.get(), sessionZone);
  }
}
