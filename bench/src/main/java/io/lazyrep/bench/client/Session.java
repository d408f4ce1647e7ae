package io.lazyrep.bench.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One client connection that caches its prepared statements and fails over between addresses.
 *
 * <p>One thread uses it at a time. After any {@link SQLException}, call {@link #recover}.
 */
public final class Session {
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long RETRY_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Target target;
  private final List<String> addresses;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private int addressIndex;
  private boolean inTransaction;
  private boolean transactionWrote;
  private boolean commitSent;
  private volatile @Nullable Connection connection;
  private volatile boolean timed;
  private volatile long attemptStartNanos;

  /** Work that a session can repeat. */
  @FunctionalInterface
  public interface Work<T> {
    T execute() throws SQLException;
  }

  /** Receives each row of a result. */
  @FunctionalInterface
  public interface RowConsumer {
    void accept(ResultSet row) throws SQLException;
  }

  Session(Target target, List<String> addresses, int sessionIndex) {
    this.target = target;
    this.addresses = addresses;
    this.addressIndex = sessionIndex % addresses.size();
  }

  /** Returns the open connection, or tries each address once and throws the last error. */
  public Connection connect() throws SQLException {
    Connection current = connection;
    for (int remaining = addresses.size(); current == null; remaining--) {
      try {
        Connection opened = target.connect(addresses.get(addressIndex));
        attemptStartNanos = System.nanoTime();
        connection = opened;
        target.isolation().applyTo(opened);
        current = opened;
      } catch (SQLException error) {
        failOver();
        if (remaining == 1) {
          throw error;
        }
      }
    }
    return current;
  }

  public boolean isConnected() {
    return connection != null;
  }

  /** Subjects the following requests to the response timeout, until {@link #stopTimer}. */
  public void startTimer(long nowNanos) {
    attemptStartNanos = nowNanos;
    timed = true;
  }

  public void stopTimer() {
    timed = false;
  }

  /** Starts a transaction. The driver sends {@code BEGIN} together with the next statement. */
  public void begin() throws SQLException {
    connect().setAutoCommit(false);
    inTransaction = true;
    transactionWrote = false;
  }

  public void commit() throws SQLException {
    Connection current = connect();
    commitSent = transactionWrote;
    current.commit();
    leaveTransaction(current);
  }

  public void rollback() throws SQLException {
    Connection current = connect();
    current.rollback();
    leaveTransaction(current);
  }

  private void leaveTransaction(Connection current) throws SQLException {
    current.setAutoCommit(true);
    inTransaction = false;
    commitSent = false;
  }

  /** Runs a query that writes nothing, and returns its row count. */
  public int query(String sql, RowConsumer consumer, Object... parameters) throws SQLException {
    int rowCount = 0;
    try (ResultSet rows = bindParameters(sql, parameters).executeQuery()) {
      for (; rows.next(); rowCount++) {
        consumer.accept(rows);
      }
    }
    return rowCount;
  }

  /** Returns the first column of the last row as a number, or 0 for no row or NULL. */
  public long queryLong(String sql, Object... parameters) throws SQLException {
    long[] value = {0};
    query(sql, row -> value[0] = row.getLong(1), parameters);
    return value[0];
  }

  /** Runs a statement that writes, and returns the number of changed rows. */
  public int update(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = bindParameters(sql, parameters);
    transactionWrote = true;
    commitSent = !inTransaction;
    int rowCount = statement.executeUpdate();
    commitSent = false;
    return rowCount;
  }

  private PreparedStatement bindParameters(String sql, Object[] parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connect().prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  /** Ends the failed transaction, drops a broken connection and classifies {@code error}. */
  public FailureKind recover(SQLException error) {
    FailureKind kind = FailureKind.classify(error, commitSent);
    commitSent = false;
    if (connection != null && FailureKind.isConnectionFailure(error)) {
      failOver();
    } else if (inTransaction) {
      try {
        rollback();
      } catch (SQLException rollbackError) {
        failOver();
      }
    }
    return kind;
  }

  /** Runs idempotent {@code work}, and repeats it for up to a minute after a transient error. */
  public <T> T retry(Work<T> work) throws SQLException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return work.execute();
      } catch (SQLException error) {
        if (recover(error) == FailureKind.REJECTED
            || System.nanoTime() - startNanos > RETRY_TIMEOUT_NANOS) {
          throw error;
        }
        LockSupport.parkNanos(RETRY_BACKOFF_NANOS);
      }
    }
  }

  /** Runs a statement that is safe to repeat, with {@link #retry}. */
  public void updateIdempotently(String sql, Object... parameters) throws SQLException {
    retry(() -> update(sql, parameters));
  }

  /**
   * Inserts rows atomically. A duplicate key on a retry means that an earlier attempt committed.
   */
  public void insertOnce(String sql, Object... parameters) throws SQLException {
    int[] attemptCount = {0};
    try {
      retry(
          () -> {
            attemptCount[0]++;
            return update(sql, parameters);
          });
    } catch (SQLException error) {
      if (attemptCount[0] == 1 || !FailureKind.getSqlState(error).equals("23505")) {
        throw error;
      }
    }
  }

  /** Closes the connection. The next request connects to the next address. */
  public void switchAddress() {
    close();
    failOver();
  }

  private void failOver() {
    abortConnection();
    connection = null;
    statements.clear();
    inTransaction = false;
    addressIndex = (addressIndex + 1) % addresses.size();
  }

  /** Called by the watchdog thread. The blocked request fails with a connection error. */
  void abortIfOverdue(long nowNanos) {
    if (timed && nowNanos - attemptStartNanos > target.responseTimeout().toNanos()) {
      abortConnection();
    }
  }

  private void abortConnection() {
    Connection current = connection;
    if (current != null) {
      try {
        current.abort(Runnable::run);
      } catch (SQLException error) {
        throw new IllegalStateException("Connection.abort failed", error);
      }
    }
  }

  public void close() {
    Connection current = connection;
    if (current != null) {
      try {
        current.close();
      } catch (SQLException error) {
        abortConnection();
      }
    }
  }
}
