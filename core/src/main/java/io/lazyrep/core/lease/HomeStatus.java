package io.lazyrep.core.lease;

import java.util.Map;

/**
 * What a replica reports about its role as the home.
 *
 * @param epoch the one that it holds, or 0
 * @param causesByTable for each leased table, the statements that have requested it, without their
 *     literals. It is empty for a table that only an earlier epoch has requested.
 */
public record HomeStatus(long epoch, Map<String, String> causesByTable) {
  public static final HomeStatus NONE = new HomeStatus(0, Map.of());
}
