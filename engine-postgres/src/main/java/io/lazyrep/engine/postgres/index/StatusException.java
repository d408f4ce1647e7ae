package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.execution.IndexChangeStatus;

/** Ends the steps of an {@link IndexChange} with a status. */
final class StatusException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient IndexChangeStatus status;

  StatusException(IndexChangeStatus status) {
    super(status.toString(), null, false, false);
    this.status = status;
  }

  static StatusException ofInterruption(String reason) {
    return new StatusException(new IndexChangeStatus.Interrupted(reason));
  }

  IndexChangeStatus getStatus() {
    return status;
  }
}
