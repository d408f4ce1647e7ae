package io.lazyrep.dispatcher.group;

import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;

/**
 * The first batch of a transaction, while {@link ContentionControl} delays it.
 *
 * @param runAlone continues the batch's own execution
 * @param endExecution ends that execution, before {@code listener} gets the result of a group
 */
public record QueuedBatch(
    SessionContext session,
    Transaction transaction,
    Batch batch,
    boolean finish,
    ResultListener listener,
    Runnable runAlone,
    Runnable endExecution) {}
