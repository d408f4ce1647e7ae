package io.lazyrep.check.client;

import io.lazyrep.bench.client.FailureKind;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;

/**
 * A sequential client that checks the SQLSTATE contract and the answers of {@code
 * lazyrep.transaction_status}. It alternates between two connections, so that a transaction and its
 * successor use different addresses.
 */
public final class Client {
  private static final String GET_ID = "SELECT lazyrep.transaction_id()";
  private static final String GET_STATUS = "SELECT lazyrep.transaction_status(?)";
  private static final Pattern TOKEN_WITH_DIGIT = Pattern.compile("[\\w:./-]*\\d([\\w:./-]*\\w)?");
  private static final Set<String> CONSTRAINT_VIOLATIONS = Set.of("23503", "23505");

  /** The other commits are sent as an application sends them, without asking for the id. */
  private static final double ID_PROBABILITY = 0.7;

  private static final double EARLY_STATUS_PROBABILITY = 0.01;
  private static final double LATE_STATUS_PROBABILITY = 0.03;

  /** Reconnecting spreads the clients over the addresses again after a failover. */
  private static final double RECONNECT_PROBABILITY = 0.001;

  private static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long FINAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final List<Session> writeSessions;
  private final List<Session> readSessions;
  private final Recorder recorder;
  private final Checks checks;
  private final boolean hasStatusFunction;
  private final Deque<Attempt> unresolved = new ArrayDeque<>();
  private long attemptCount;

  /** The statements of a transaction. In autocommit form it is a single one. */
  @FunctionalInterface
  public interface Body {
    void execute(Attempt attempt) throws SQLException;
  }

  /** How a transaction is delimited. */
  public enum Form {
    AUTOCOMMIT,
    INTERACTIVE,
    /** Interactive, and ended by the client's {@code ROLLBACK}. */
    ROLLED_BACK;

    public static Form drawCommitting() {
      return ThreadLocalRandom.current().nextBoolean() ? AUTOCOMMIT : INTERACTIVE;
    }
  }

  public Client(SessionPool pool, Recorder recorder, Checks checks, boolean hasStatusFunction) {
    this.writeSessions = List.of(pool.createSession(), pool.createSession());
    this.readSessions = writeSessions.stream().map(pool::createReadSession).toList();
    this.recorder = recorder;
    this.checks = checks;
    this.hasStatusFunction = hasStatusFunction;
  }

  /** Returns whether the server has lazyrep's functions, which plain PostgreSQL lacks. */
  public static boolean detectStatusFunction(Session session) throws SQLException {
    try {
      return session.retry(
          () -> {
            session.begin();
            session.query(GET_ID, row -> {});
            session.rollback();
            return true;
          });
    } catch (SQLException error) {
      if (FailureKind.getSqlState(error).equals("3F000")) {
        return false;
      }
      throw error;
    }
  }

  public long getAttemptCount() {
    return attemptCount;
  }

  public Attempt runRead(String name, Form form, Body body) {
    return runAttempt(readSessions, name, form, body);
  }

  public Attempt runWrite(String name, Form form, Body body) {
    Outcome[] earlyStatus = {Outcome.UNKNOWN};
    Attempt attempt =
        runAttempt(
            writeSessions,
            name,
            form,
            running -> {
              body.execute(running);
              if (hasStatusFunction
                  && form != Form.AUTOCOMMIT
                  && running.changedRows
                  && draw(ID_PROBABILITY)) {
                running.transactionId = running.query(GET_ID).get(0).get(0);
                // An answer is final, so one that is given before COMMIT must hold afterwards.
                if (draw(EARLY_STATUS_PROBABILITY)) {
                  earlyStatus[0] = queryStatus(running);
                  checks.verify(
                      "wrong_status",
                      earlyStatus[0] != Outcome.COMMITTED,
                      () -> "T" + running.id + " had status committed before its COMMIT");
                }
              }
            });
    applyStatus(attempt, earlyStatus[0]);
    if (attempt.transactionId != null && attempt.outcome == Outcome.UNKNOWN) {
      unresolved.add(attempt);
    } else if (attempt.transactionId != null && draw(LATE_STATUS_PROBABILITY)) {
      applyStatus(attempt, queryStatus(attempt));
    }
    resolveOldestOutcome();
    return attempt;
  }

  /** Repeats a query at the write addresses until it succeeds, and returns its rows. */
  public List<List<String>> queryFinalState(String sql) throws SQLException {
    long deadlineNanos = recorder.readClock() + FINAL_TIMEOUT_NANOS;
    while (true) {
      var rows = new ArrayList<List<String>>();
      Attempt attempt =
          runAttempt(
              writeSessions,
              "final read",
              Form.AUTOCOMMIT,
              running -> rows.addAll(running.query(sql)));
      if (attempt.isCommitted()) {
        return rows;
      }
      if (recorder.readClock() > deadlineNanos) {
        throw new SQLException("the final read still fails after 60 s: " + sql, attempt.sqlState);
      }
      LockSupport.parkNanos(BACKOFF_NANOS);
    }
  }

  /** Asks for the status of every remaining unknown outcome whose id is known. */
  public void resolveAllOutcomes() {
    long deadlineNanos = recorder.readClock() + FINAL_TIMEOUT_NANOS;
    while (!unresolved.isEmpty() && recorder.readClock() < deadlineNanos) {
      resolveOldestOutcome();
      LockSupport.parkNanos(BACKOFF_NANOS);
    }
    checks.verify("status_unavailable", unresolved.isEmpty(), () -> "no answer for " + unresolved);
  }

  private void resolveOldestOutcome() {
    Attempt attempt = unresolved.poll();
    if (attempt != null) {
      applyStatus(attempt, queryStatus(attempt));
      if (attempt.outcome == Outcome.UNKNOWN) {
        unresolved.add(attempt);
      } else {
        applyStatus(attempt, queryStatus(attempt));
      }
    }
  }

  /** A status that resolves an outcome is checked later, like an acknowledgement, against reads. */
  private void applyStatus(Attempt attempt, Outcome status) {
    if (status == Outcome.UNKNOWN) {
      return;
    }
    if (attempt.outcome == Outcome.UNKNOWN) {
      attempt.outcome = status;
      attempt.endNanos = recorder.readClock();
      recorder.countResolution(status);
    } else {
      checks.verify(
          "wrong_status",
          status == attempt.outcome,
          () -> attempt + " with id " + attempt.transactionId + " has status " + status);
    }
  }

  private Outcome queryStatus(Attempt subject) {
    var answers = new ArrayList<List<String>>();
    Attempt query =
        runAttempt(
            writeSessions,
            "status of T" + subject.id,
            Form.AUTOCOMMIT,
            running ->
                answers.addAll(
                    running.query(GET_STATUS, Objects.requireNonNull(subject.transactionId))));
    if (!query.isCommitted()) {
      return Outcome.UNKNOWN;
    }
    if (answers.equals(List.of(List.of("committed")))) {
      return Outcome.COMMITTED;
    }
    boolean isAborted = answers.equals(List.of(List.of("aborted")));
    checks.verify(
        "wrong_status", isAborted, () -> "the status of T" + subject.id + " is " + answers);
    return isAborted ? Outcome.ABORTED : Outcome.UNKNOWN;
  }

  private Attempt runAttempt(List<Session> sessions, String name, Form form, Body body) {
    Session session = sessions.get((int) (attemptCount++ % sessions.size()));
    if (draw(RECONNECT_PROBABILITY)) {
      session.switchAddress();
    }
    Attempt attempt = recorder.startAttempt(name, session);
    FailureKind failure = null;
    session.startTimer(System.nanoTime());
    try {
      if (form != Form.AUTOCOMMIT) {
        session.begin();
      }
      body.execute(attempt);
      if (form == Form.INTERACTIVE) {
        session.commit();
      } else if (form == Form.ROLLED_BACK) {
        session.rollback();
      }
      attempt.outcome = form == Form.ROLLED_BACK ? Outcome.ABORTED : Outcome.COMMITTED;
    } catch (SQLException error) {
      failure = session.recover(error);
      recordFailure(attempt, failure, error);
    } finally {
      session.stopTimer();
    }
    attempt.endNanos = recorder.readClock();
    recorder.finishAttempt(attempt);
    if (failure == FailureKind.UNAVAILABLE) {
      LockSupport.parkNanos(BACKOFF_NANOS);
    }
    return attempt;
  }

  private void recordFailure(Attempt attempt, FailureKind failure, SQLException error) {
    String sqlState = FailureKind.getSqlState(error);
    attempt.sqlState = sqlState;
    attempt.outcome = failure == FailureKind.UNKNOWN_OUTCOME ? Outcome.UNKNOWN : Outcome.ABORTED;
    boolean isExpected =
        failure == FailureKind.REJECTED
            ? CONSTRAINT_VIOLATIONS.contains(sqlState)
            : !sqlState.equals("08P01");
    checks.verify("unexpected_error", isExpected, () -> attempt + ": " + error.getMessage());
    if (sqlState.equals("08007") && attempt.sentWrite) {
      recordIdFromDetail(attempt, error);
    }
  }

  private void recordIdFromDetail(Attempt attempt, SQLException error) {
    String detail =
        error instanceof PSQLException serverError && serverError.getServerErrorMessage() != null
            ? Objects.requireNonNullElse(serverError.getServerErrorMessage().getDetail(), "")
            : "";
    if (attempt.transactionId == null) {
      attempt.transactionId =
          TOKEN_WITH_DIGIT
              .matcher(detail)
              .results()
              .map(MatchResult::group)
              .max(Comparator.comparingInt(String::length))
              .orElse(null);
    }
    checks.verify(
        "missing_transaction_id",
        attempt.transactionId != null && detail.contains(attempt.transactionId),
        () -> attempt + " has detail '" + detail + "'");
  }

  private static boolean draw(double probability) {
    return ThreadLocalRandom.current().nextDouble() < probability;
  }
}
