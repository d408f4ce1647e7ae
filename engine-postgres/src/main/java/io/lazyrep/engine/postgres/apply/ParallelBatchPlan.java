package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import java.util.List;

/**
 * The statements of each worker of a parallel batch.
 *
 * @param hash as in {@link WorkerFunction#getPlanHash}
 */
record ParallelBatchPlan(List<List<Call>> workers, long hash) {}
