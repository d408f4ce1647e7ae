package io.lazyrep.replica.lease;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.replica.apply.AppliedVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The parts of the agent that outlive an epoch.
 *
 * @param schemaVersion supplies the version of the last schema change that a statement can see
 * @param hasWriters as {@code Engine.hasWriters}
 */
record HomeServices(
    Scheduler scheduler,
    CertifierClient certifier,
    AppliedVersion appliedVersion,
    LongSupplier schemaVersion,
    Function<TableSet, CompletableFuture<Boolean>> hasWriters,
    TableDrains drains) {}
