package io.lazyrep.replica.engine;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import java.util.function.Consumer;

/** Receives the results of an {@link EngineTransaction}. */
public interface TransactionListener {
  /** The size at which an engine passes buffered output to {@link #onOutput}. */
  int OUTPUT_CHUNK_BYTES = 64 << 10;

  /** A part of a large result, as whole backend messages. */
  void onOutput(byte[] messages);

  /** The end of a run, with the rest of its output. */
  void onComplete(byte[] messages, Completion completion);

  /**
   * The transaction has failed between two runs, and the next run reports the error. A client in
   * {@code COPY FROM STDIN} can be waiting for it.
   */
  default void onCopyFailure() {}

  /** The running statement called an advisory lock function, which returns the given result. */
  void onLockCall(LockCall call, Consumer<Boolean> resultCallback);
}
