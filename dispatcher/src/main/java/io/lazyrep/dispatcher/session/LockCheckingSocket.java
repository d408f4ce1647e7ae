package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.dispatcher.lock.LockMonitor;
import io.lazyrep.dispatcher.transaction.UnreportedCommits;
import io.lazyrep.pgwire.BackendMessages;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delays each answer to a holder of advisory locks until the certifiers have confirmed them. A
 * session that has lost a lock gets a FATAL error in place of its answers. Every FATAL error is
 * sent here, because it depends on the answers that have reached the socket.
 */
final class LockCheckingSocket {
  /** The errors that can interrupt a large message. */
  private static final Set<String> INPUT_REFUSALS =
      Set.of(
          SqlError.PROGRAM_LIMIT_EXCEEDED, SqlError.CANNOT_CONNECT_NOW, MemoryBudget.OUT_OF_MEMORY);

  /** Bounds the result of a query that a client has sent before it closed its socket. */
  private static final long MAX_DISCARDED_BYTES = 16 << 20;

  private record Answer(ByteBuf bytes, long submissionNumber) {}

  private final ClientSocket socket;
  private final ClientConnection connection;
  private final Deque<Answer> delayedAnswers = new ArrayDeque<>(0);
  private @Nullable LockMonitor monitor;
  private @Nullable UnreportedCommits commits;
  private @Nullable Runnable delayedClose;

  /** Present once the client has closed its socket. */
  private @Nullable Runnable discardLimitListener;

  private long discardedBytes;
  private boolean isClosed;

  LockCheckingSocket(ClientSocket socket, ClientConnection connection) {
    this.socket = socket;
    this.connection = connection;
  }

  void watchSession(LockMonitor sessionMonitor, UnreportedCommits sessionCommits) {
    monitor = sessionMonitor;
    commits = sessionCommits;
    sessionMonitor.setLossListener(this::endSession);
  }

  /** Drops all further output, and calls {@code limitListener} when it exceeds a limit. */
  void discardOutput(Runnable limitListener) {
    discardLimitListener = limitListener;
  }

  void send(ByteBuf bytes) {
    Answer answer = new Answer(bytes, commits == null ? 0 : commits.getLastAnsweredNumber());
    if (isClosed) {
      bytes.release();
    } else if (discardLimitListener != null) {
      discardedBytes += bytes.readableBytes();
      bytes.release();
      if (discardedBytes > MAX_DISCARDED_BYTES) {
        discardLimitListener.run();
      }
    } else if (monitor == null || (delayedAnswers.isEmpty() && !monitor.hasLocks())) {
      sendAnswer(answer);
    } else {
      delayedAnswers.add(answer);
      if (delayedAnswers.size() == 1) {
        confirmAnswers(monitor);
      }
    }
  }

  private void confirmAnswers(LockMonitor locks) {
    int answerCount = delayedAnswers.size();
    locks.confirm(
        () -> {
          if (isClosed) {
            return;
          }
          for (int index = 0; index < answerCount; index++) {
            sendAnswer(delayedAnswers.remove());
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

  private void sendAnswer(Answer answer) {
    socket.send(answer.bytes());
    if (commits != null) {
      commits.markReported(answer.submissionNumber());
    }
  }

  private void endSession(String reason) {
    delayedAnswers.forEach(answer -> answer.bytes().release());
    delayedAnswers.clear();
    closeSocket(SqlError.of("57P02", "terminating the session: " + reason));
    connection.close(null);
  }

  ByteBuf allocateBuffer() {
    return socket.allocateBuffer();
  }

  boolean isWritable() {
    return discardLimitListener != null || (delayedAnswers.isEmpty() && socket.isWritable());
  }

  /** Closes the socket after the delayed answers, and a FATAL error if there is a {@code cause}. */
  void close(@Nullable SqlError cause) {
    if (delayedAnswers.isEmpty()) {
      closeSocket(cause);
    } else {
      delayedClose = () -> closeSocket(cause);
    }
  }

  private void closeSocket(@Nullable SqlError cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (cause != null) {
      ByteBuf fatal = socket.allocateBuffer();
      BackendMessages.writeFatal(fatal, commits == null ? cause : commits.selectFatalError(cause));
      socket.send(fatal);
    }
    if (cause != null && INPUT_REFUSALS.contains(cause.sqlState())) {
      socket.closeAfterInput();
    } else {
      socket.close();
    }
  }
}
