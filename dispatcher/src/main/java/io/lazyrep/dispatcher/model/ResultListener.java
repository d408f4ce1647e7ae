package io.lazyrep.dispatcher.model;

/** Receives the result of a {@link BatchExecution}, which ends with one of the last three calls. */
public interface ResultListener {
  /** Whole backend messages for the client. */
  void onOutput(byte[] messages);

  /** Sends the output so far, and runs {@code callback} once the client can take more. */
  void awaitClient(Runnable callback);

  /** The transaction is still open. */
  void onOpen(boolean expectsCopyData);

  void onCommitted(boolean isUpdate);

  /**
   * The batch failed.
   *
   * @param isCommitFailure whether the error belongs to the commit and not to an operation
   */
  void onFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure);
}
