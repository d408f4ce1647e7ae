package io.lazyrep.dispatcher.execution;

/** A batch in flight, which reports to a {@code ResultListener}. */
public interface Execution {
  /** The listener can be called inside this call. */
  void start();

  WaitEvent getWaitEvent();

  /** Handles a CancelRequest. A submitted writeset still gets its verdict. */
  void cancel();

  /** Ends the execution without a result, because the client has gone. */
  void abandon();
}
