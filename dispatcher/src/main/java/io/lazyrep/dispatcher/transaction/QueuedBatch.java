package io.lazyrep.dispatcher.transaction;

/**
 * The first batch of a transaction, while {@link ContentionControl} delays it.
 *
 * @param runAlone continues the batch's own execution
 * @param shed fails it, because the queue of its row is full
 * @param endExecution ends that execution, before {@code listener} gets the result of a group
 */
record QueuedBatch(
    SessionContext session,
    Transaction transaction,
    Batch batch,
    boolean finish,
    ResultListener listener,
    Runnable runAlone,
    Runnable shed,
    Runnable endExecution) {}
