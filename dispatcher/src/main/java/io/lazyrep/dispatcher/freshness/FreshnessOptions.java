package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.dispatcher.DispatcherSettings;

/** The optimizations of {@link Freshness} that are enabled. */
public record FreshnessOptions(boolean usesEarlySnapshots, boolean usesConstraintScopes) {
  public static FreshnessOptions of(ClusterConfig config) {
    return new FreshnessOptions(
        config.get(DispatcherSettings.EARLY_SNAPSHOTS),
        config.get(DispatcherSettings.CONSTRAINT_SCOPES));
  }
}
