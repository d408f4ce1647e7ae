package io.lazyrep.bench.driver;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.client.FailureKind;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.StepRecorder.Ending;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** One running step: its clock, the workers' loops and the retry policy. */
final class Step {
  private static final int MAX_ATTEMPTS = 10;
  private static final long FIRST_BACKOFF_NANOS = 2_000_000;
  private static final long RECONNECT_BACKOFF_NANOS = 50_000_000;

  private final Workload workload;
  private final StepRecorder recorder;
  private final BenchListener listener;
  private final long originNanos;
  private final long durationNanos;
  private final long timeoutNanos;
  private final Set<String> reportedSqlStates = ConcurrentHashMap.newKeySet();

  /**
   * Creates a step whose measurement starts at {@code originNanos} of {@link System#nanoTime}. No
   * attempt starts later than {@code timeout} after its transaction was due.
   */
  Step(
      Workload workload,
      StepRecorder recorder,
      BenchListener listener,
      long originNanos,
      Duration duration,
      Duration timeout) {
    this.workload = workload;
    this.recorder = recorder;
    this.listener = listener;
    this.originNanos = originNanos;
    this.durationNanos = duration.toNanos();
    this.timeoutNanos = timeout.toNanos();
  }

  void runClosedLoop(
      Supplier<Session> readSessions, Supplier<Session> updateSessions, double updateShare)
      throws InterruptedException {
    for (long now = readClock(); now < durationNanos && isActive(); now = readClock()) {
      boolean isUpdate = ThreadLocalRandom.current().nextDouble() < updateShare;
      runTransaction((isUpdate ? updateSessions : readSessions).get(), isUpdate, now);
    }
  }

  void runOpenLoop(Supplier<Session> sessions, boolean isUpdate, ArrivalQueue arrivals)
      throws InterruptedException {
    while (isActive() && !arrivals.isDrained()) {
      Session session = sessions.get();
      // A worker without a connection leaves the arrivals to the others.
      if (!session.isConnected() && readClock() < durationNanos && !tryConnect(session)) {
        continue;
      }
      Long intendedNanos = arrivals.pollArrival();
      if (intendedNanos != null) {
        runTransaction(session, isUpdate, intendedNanos);
      }
    }
  }

  boolean isActive() {
    return !workload.isExhausted() && !Thread.currentThread().isInterrupted();
  }

  private boolean tryConnect(Session session) throws InterruptedException {
    session.startTimer(System.nanoTime());
    try {
      session.connect();
      return true;
    } catch (SQLException error) {
      recordError(readClock(), error);
      sleepUntil(readClock() + RECONNECT_BACKOFF_NANOS);
      return false;
    } finally {
      session.stopTimer();
    }
  }

  private void runTransaction(Session session, boolean isUpdate, long intendedNanos)
      throws InterruptedException {
    Transaction transaction = isUpdate ? workload.createUpdate() : workload.createRead(session);
    Ending ending = Ending.FAILED;
    int attemptCount = 0;
    while (ending == Ending.FAILED && attemptCount < MAX_ATTEMPTS) {
      long now = readClock();
      if (now - intendedNanos > timeoutNanos) {
        recorder.recordError(intendedNanos, "timeout");
        break;
      }
      attemptCount++;
      session.startTimer(originNanos + now);
      try {
        ending = transaction.execute(session) ? Ending.CHANGED : Ending.UNCHANGED;
      } catch (SQLException error) {
        recordError(intendedNanos, error);
        FailureKind kind = session.recover(error);
        if (kind == FailureKind.REJECTED) {
          break;
        } else if (kind == FailureKind.UNKNOWN_OUTCOME) {
          ending = Ending.UNKNOWN;
        } else if (kind == FailureKind.UNAVAILABLE && attemptCount < MAX_ATTEMPTS) {
          long backoffNanos =
              ThreadLocalRandom.current().nextLong(FIRST_BACKOFF_NANOS << attemptCount);
          sleepUntil(Math.min(readClock() + backoffNanos, intendedNanos + timeoutNanos));
        }
      } finally {
        session.stopTimer();
      }
    }
    long endNanos = readClock();
    switch (ending) {
      case CHANGED, UNCHANGED -> transaction.onCommit(session);
      case FAILED -> transaction.onAbort();
      case UNKNOWN -> transaction.onUnknownOutcome();
    }
    recorder.recordTransaction(
        transaction.getName(), isUpdate, intendedNanos, endNanos, attemptCount, ending);
  }

  private void recordError(long intendedNanos, SQLException error) {
    String sqlState = FailureKind.getSqlState(error);
    recorder.recordError(intendedNanos, sqlState);
    if (reportedSqlStates.add(sqlState)) {
      listener.onProgress(
          "first error with SQLSTATE "
              + sqlState
              + ": "
              + String.valueOf(error.getMessage()).replaceAll("\\s+", " "));
    }
  }

  void reportProgress() throws InterruptedException {
    sleepUntil(0);
    listener.onMeasurementStart();
    for (int index = 0; TimeUnit.SECONDS.toNanos(index) < durationNanos && isActive(); index++) {
      sleepUntil(TimeUnit.SECONDS.toNanos(index + 1L));
      listener.onProgress(recorder.describeSecond(index));
    }
  }

  long readClock() {
    return System.nanoTime() - originNanos;
  }

  void sleepUntil(long stepNanos) throws InterruptedException {
    for (long now = readClock(); now < stepNanos; now = readClock()) {
      LockSupport.parkNanos(stepNanos - now);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
