package io.lazyrep.engine.h2;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.h2.storage.DatabaseState;
import io.lazyrep.engine.h2.storage.LocalRowLocks;
import io.lazyrep.engine.h2.storage.LocalTableLocks;
import io.lazyrep.replica.sequence.SequenceAllocator;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What all transactions of an engine share.
 *
 * @param snapshots returns the latest applied state, on any thread
 * @param planners H2's sessions and plans are not thread-safe, so each thread has its own
 */
record ExecutionServices(
    Scheduler eventLoop,
    Executor workers,
    Supplier<DatabaseState> snapshots,
    SequenceAllocator sequences,
    ThreadLocal<Planner> planners,
    HeapGuard heapGuard,
    LocalRowLocks rowLocks,
    LocalTableLocks tableLocks) {}
