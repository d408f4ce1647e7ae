package io.lazyrep.dispatcher.model;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Confines a RuntimeException to one session. Each callback from a timer or a shared object into a
 * session runs through its guard. An Error still stops the process.
 */
public final class SessionGuard implements Executor {
  private final Consumer<RuntimeException> failureHandler;

  /** {@code failureHandler} must end the session, and can be called again afterwards. */
  public SessionGuard(Consumer<RuntimeException> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Runs {@code action} inside this call. */
  @Override
  public void execute(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException exception) {
      failSession(exception);
    }
  }

  public Runnable wrapCallback(Runnable callback) {
    return () -> execute(callback);
  }

  public void failSession(RuntimeException cause) {
    failureHandler.accept(cause);
  }
}
