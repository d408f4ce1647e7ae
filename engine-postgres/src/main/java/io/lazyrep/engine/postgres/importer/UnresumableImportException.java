package io.lazyrep.engine.postgres.importer;

import java.io.IOException;

/** A failure after which an online import can only start again. */
public final class UnresumableImportException extends IOException {
  private static final long serialVersionUID = 1;

  public UnresumableImportException(String message) {
    super(message);
  }
}
