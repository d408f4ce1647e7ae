package io.lazyrep.bench.client;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a task on several threads. */
public final class Parallel {
  private Parallel() {}

  /** The work of one thread. It should return soon after an interrupt. */
  @FunctionalInterface
  public interface Task {
    void run(int threadIndex) throws SQLException, InterruptedException;
  }

  /** Waits for all threads. The first failure interrupts the others and is rethrown. */
  public static void runThreads(int threadCount, Task task)
      throws SQLException, InterruptedException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      var completions = new ExecutorCompletionService<Integer>(executor);
      for (int index = 0; index < threadCount; index++) {
        int threadIndex = index;
        completions.submit(
            () -> {
              task.run(threadIndex);
              return threadIndex;
            });
      }
      for (int index = 0; index < threadCount; index++) {
        completions.take().get();
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof SQLException error) {
        throw error;
      }
      throw new IllegalStateException("a client thread failed", failure);
    } finally {
      executor.shutdownNow();
    }
  }
}
