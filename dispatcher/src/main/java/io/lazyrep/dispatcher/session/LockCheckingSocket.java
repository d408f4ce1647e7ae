package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.dispatcher.lock.LockMonitor;
import io.lazyrep.pgwire.BackendMessages;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Delays each answer to a holder of advisory locks until the certifiers have confirmed them. A
 * session that has lost a lock gets a FATAL error in place of its answers.
 */
final class LockCheckingSocket implements ClientSocket {
  private static final int READY_FOR_QUERY_BYTES = 6;

  private record Answer(ByteBuf bytes, long commitCount) {}

  private final ClientSocket socket;
  private final ClientConnection connection;
  private final Deque<Answer> delayedAnswers = new ArrayDeque<>(0);
  private @Nullable LockMonitor monitor;
  private @Nullable Runnable delayedClose;
  private long reportedCommitCount;
  private boolean hasLostLocks;

  LockCheckingSocket(ClientSocket socket, ClientConnection connection) {
    this.socket = socket;
    this.connection = connection;
  }

  void watchLocks(LockMonitor sessionMonitor) {
    monitor = sessionMonitor;
    sessionMonitor.setLossListener(reason -> endSession(sessionMonitor, reason));
  }

  @Override
  public void send(ByteBuf bytes) {
    if (hasLostLocks) {
      bytes.release();
    } else if (monitor == null) {
      socket.send(bytes);
    } else if (delayedAnswers.isEmpty() && !monitor.hasLocks()) {
      sendAnswer(bytes, monitor.getCommitCount());
    } else {
      delayedAnswers.add(new Answer(bytes, monitor.getCommitCount()));
      if (delayedAnswers.size() == 1) {
        confirmAnswers(monitor);
      }
    }
  }

  private void confirmAnswers(LockMonitor locks) {
    int answerCount = delayedAnswers.size();
    locks.confirm(
        () -> {
          if (hasLostLocks) {
            return;
          }
          for (int index = 0; index < answerCount; index++) {
            Answer answer = delayedAnswers.remove();
            sendAnswer(answer.bytes(), answer.commitCount());
          }
          if (!delayedAnswers.isEmpty()) {
            confirmAnswers(locks);
          } else if (delayedClose != null) {
            delayedClose.run();
          } else if (socket.isWritable()) {
            connection.onWritable();
          }
        });
  }

  private void sendAnswer(ByteBuf bytes, long commitCount) {
    int start = bytes.writerIndex() - READY_FOR_QUERY_BYTES;
    if (start >= bytes.readerIndex()
        && bytes.getByte(start) == 'Z'
        && bytes.getInt(start + 1) == READY_FOR_QUERY_BYTES - 1) {
      reportedCommitCount = commitCount;
    }
    socket.send(bytes);
  }

  private void endSession(LockMonitor locks, String reason) {
    hasLostLocks = true;
    delayedAnswers.forEach(answer -> answer.bytes().release());
    delayedAnswers.clear();
    // 57P02 promises that nothing has committed which the client does not know of.
    String sqlState =
        locks.getCommitCount() > reportedCommitCount
            ? SqlError.TRANSACTION_RESOLUTION_UNKNOWN
            : "57P02";
    if (delayedClose != null || !connection.isClosed()) {
      ByteBuf fatal = socket.allocateBuffer();
      BackendMessages.writeFatal(
          fatal, SqlError.of(sqlState, "terminating the session: " + reason));
      socket.send(fatal);
    }
    if (delayedClose != null) {
      delayedClose.run();
    }
    connection.close(null);
  }

  @Override
  public ByteBuf allocateBuffer() {
    return socket.allocateBuffer();
  }

  @Override
  public boolean isWritable() {
    return delayedAnswers.isEmpty() && socket.isWritable();
  }

  @Override
  public void setReading(boolean isReading) {
    socket.setReading(isReading);
  }

  @Override
  public void close() {
    closeAfterAnswers(socket::close);
  }

  @Override
  public void closeAfterInput() {
    closeAfterAnswers(socket::closeAfterInput);
  }

  private void closeAfterAnswers(Runnable close) {
    if (delayedAnswers.isEmpty()) {
      close.run();
    } else {
      delayedClose = close;
    }
  }
}
