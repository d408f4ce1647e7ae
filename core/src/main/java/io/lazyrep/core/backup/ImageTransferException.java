package io.lazyrep.core.backup;

import io.lazyrep.core.runtime.Futures;

/** An expected failure of a backup or a rebuild, after which it is tried again. */
public final class ImageTransferException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ImageTransferException(String message) {
    super(message, null, false, false);
  }

  /** Returns one line for a log or a status, without the wrapper that futures add. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return cause instanceof ImageTransferException
        ? String.valueOf(cause.getMessage())
        : cause.toString();
  }
}
