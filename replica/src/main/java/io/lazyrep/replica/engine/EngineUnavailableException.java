package io.lazyrep.replica.engine;

/** The engine needs an action of the operator. Its data is not suspected, so it is not rebuilt. */
public final class EngineUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public EngineUnavailableException(String message) {
    super(message, null, false, false);
  }
}
