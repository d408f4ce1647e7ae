package io.lazyrep.system.applications;

import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Concurrent clients that retry as the SQL documentation prescribes. */
final class Transactions {
  private static final Set<String> RETRYABLE_SQL_STATES = Set.of("40001", "40P01", "57P03");
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_BACKOFF_MILLIS = 50;

  interface Work<T> {
    T run() throws SQLException;
  }

  interface Client<T> {
    T run(int clientIndex) throws Exception;
  }

  private Transactions() {}

  /** Runs {@code work} in a transaction until it commits. Other than retryable errors propagate. */
  static <T> T commitWithRetry(Connection connection, Work<T> work)
      throws SQLException, InterruptedException {
    connection.setAutoCommit(false);
    long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        T result = work.run();
        connection.commit();
        return result;
      } catch (SQLException exception) {
        if (!isRetryable(exception) || System.nanoTime() > deadline) {
          throw exception;
        }
        connection.rollback();
        Thread.sleep(
            ThreadLocalRandom.current().nextInt(Math.min(attemptCount, MAX_BACKOFF_MILLIS)));
      }
    }
  }

  static boolean isRetryable(SQLException exception) {
    return RETRYABLE_SQL_STATES.contains(String.valueOf(exception.getSQLState()));
  }

  /** Runs each client on its own thread and returns the results in the order of their indexes. */
  static <T> List<T> runConcurrently(int clientCount, Client<T> client) throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(clientCount);
    try {
      List<Callable<T>> tasks =
          IntStream.range(0, clientCount)
              .<Callable<T>>mapToObj(index -> () -> client.run(index))
              .toList();
      List<T> results = new ArrayList<>();
      for (Future<T> future : executor.invokeAll(tasks)) {
        results.add(future.get());
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }

  /** Spreads clients over the two dispatchers. */
  static Connection connectClient(TestCluster cluster, int clientIndex) throws SQLException {
    return cluster.connect(1 + clientIndex % 2);
  }
}
