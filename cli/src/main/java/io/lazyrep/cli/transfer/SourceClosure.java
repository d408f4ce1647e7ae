package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The time in which the source is closed to its clients. Unless {@link #makePermanent} comes first,
 * it ends with the request, at a timeout, or when the JVM is asked to exit, whatever the cutover is
 * waiting for.
 */
final class SourceClosure implements AutoCloseable {
  /** Tells whether a command of the operator still asks for the cutover. Any thread may call it. */
  @FunctionalInterface
  interface RequestCheck {
    boolean isPending() throws IOException;
  }

  static final String REQUEST_ENDED = "the command that requested it has ended";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** How long after the timeout the source opens itself, if this process is unreachable. */
  private static final Duration WATCHDOG_DELAY = Duration.ofSeconds(5);

  private final SourcePublication publication;
  private final Duration timeout;
  private final RequestCheck request;
  private final long startNanos = System.nanoTime();
  private final Thread shutdownHook = new Thread(() -> cancelClosure("the import was stopped"));
  private @Nullable String cancellationCause;
  private @Nullable Closeable closingSession;
  private boolean isPermanent;
  private boolean isReopened;

  SourceClosure(SourcePublication publication, Duration timeout, RequestCheck request) {
    this.publication = publication;
    this.timeout = timeout;
    this.request = request;
  }

  void closeSource() throws IOException {
    System.out.println("Closing the source");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    Thread monitor = new Thread(this::monitorClosure, "source-closure");
    monitor.setDaemon(true);
    monitor.start();
    closingSession = publication.closeDatabase(timeout.plus(WATCHDOG_DELAY));
    synchronized (this) {
      if (cancellationCause != null) {
        cancelClosure(cancellationCause);
      }
    }
  }

  /** Returns null on success, and otherwise why the source is opened again. */
  synchronized @Nullable String makePermanent() throws IOException {
    if (checkClosure()) {
      isPermanent = publication.markCutOver();
      if (!isPermanent) {
        cancelClosure("the source has opened itself, because it lost contact with the import");
      }
    }
    return cancellationCause;
  }

  private void monitorClosure() {
    while (checkClosure()) {
      Polling.sleep(POLL_INTERVAL);
    }
    while (!completeCancellation()) {
      Polling.sleep(RETRY_INTERVAL);
    }
  }

  /** Returns false if a cancellation has not been able to open the source yet. */
  private synchronized boolean completeCancellation() {
    return cancellationCause == null || isReopened || cancelClosure(cancellationCause);
  }

  /** Cancels the closure if that is due. Returns whether it is neither cancelled nor permanent. */
  private synchronized boolean checkClosure() {
    if (isPermanent || cancellationCause != null) {
      return false;
    }
    try {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        cancelClosure("it took longer than --cutover-timeout, " + timeout.toSeconds() + " s");
      } else if (!request.isPending()) {
        cancelClosure(REQUEST_ENDED);
      }
    } catch (IOException failure) {
      cancelClosure("cannot read the request: " + failure);
    }
    return cancellationCause == null;
  }

  /** Returns false if the source should be open, and could not be opened. */
  private synchronized boolean cancelClosure(String cause) {
    if (isPermanent) {
      return true;
    }
    cancellationCause = cause;
    try {
      if (publication.reopenDatabase()) {
        System.out.println("The source is open again");
      }
      isReopened = true;
      return true;
    } catch (IOException failure) {
      System.err.println(
          "lazyrep: the source is still closed, and cannot be opened: "
              + failure.getMessage()
              + "\nIf this process ends first, repeat the command or use --abort to open it.");
      return false;
    }
  }

  /** Waits until the source is open, because the cluster admits no client either. */
  @Override
  public void close() throws IOException {
    // Also after a cancellation, which can have preceded the closing.
    while (!cancelClosure("it has failed")) {
      Polling.sleep(RETRY_INTERVAL);
    }
    if (closingSession != null) {
      closingSession.close();
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
