package io.lazyrep.replica.engine;

/** A stored page fails its checksum. The engine still runs, and a restart would not repair it. */
public final class EngineCorruptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public EngineCorruptionException(String message) {
    super(message, null, false, false);
  }
}
