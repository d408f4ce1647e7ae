package io.lazyrep.dispatcher.transaction;

import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ResultListener;

/**
 * The first batch of a transaction, while it waits for a permit or a group.
 *
 * @param runAlone continues the batch's own execution
 * @param suspendGrouping keeps its shape out of groups for a while, in the batch's own event loop
 * @param endExecution ends that execution, before {@code listener} gets the result of a group
 */
public record QueuedBatch(
    SessionContext session,
    Transaction transaction,
    Batch batch,
    boolean finish,
    ResultListener listener,
    Runnable runAlone,
    Runnable suspendGrouping,
    Runnable endExecution) {}
