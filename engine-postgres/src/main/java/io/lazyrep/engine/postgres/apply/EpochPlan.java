package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import java.util.List;

/**
 * The statements of each lane of an epoch.
 *
 * @param hash as in {@link LaneFunction#getPlanHash}
 */
record EpochPlan(List<List<Call>> lanes, long hash) {}
