package io.lazyrep.engine.postgres.server;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL server of a replica, whoever runs it. The methods block. */
public interface DatabaseServer extends AutoCloseable {
  /** Ends every session of an earlier run, and returns the socket of a server that is ready. */
  Path start() throws IOException, InterruptedException;

  /**
   * Returns a position before which the last {@link #start} has not replayed the WAL, or null if it
   * has proved that no file was truncated.
   */
  @Nullable Long getUncheckedRedoLsn();

  /** Reports that the tables have passed the check that {@link #getUncheckedRedoLsn} requires. */
  default void confirmFiles() {}

  /** Once it returns, no server runs on the data, which may then be replaced. */
  void abort() throws IOException;

  /** The id of the running postmaster, or null. May be called from any thread. */
  @Nullable Long getProcessId();

  @Override
  void close();
}
