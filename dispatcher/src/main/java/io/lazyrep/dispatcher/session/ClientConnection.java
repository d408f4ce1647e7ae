package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.SocketAddresses;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client from its first byte to its last. A failure here closes no other connection. */
public final class ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private final SqlServer server;
  private final ClientSocket socket;
  private final ClientInput input;
  private final LockCheckingSocket checkingSocket;
  private final ClientOutput output;
  private final SessionGuard guard = new SessionGuard(this::closeAfterException);
  private @Nullable Handshake handshake;
  private @Nullable Session session;
  private boolean isProcessing;
  private boolean isClosed;

  ClientConnection(SqlServer server, ClientSocket socket) {
    this.server = server;
    this.socket = socket;
    input = new ClientInput(socket);
    checkingSocket = new LockCheckingSocket(socket, this);
    output = new ClientOutput(checkingSocket);
    handshake = new Handshake(server, this, input, output);
  }

  /** Takes ownership of {@code bytes}. */
  public void onBytes(ByteBuf bytes) {
    if (isClosed) {
      bytes.release();
    } else {
      input.append(bytes);
      processInput();
    }
  }

  public void onWritable() {
    output.onWritable();
    processInput();
  }

  public void onDisconnect() {
    if (isClosed || session == null || !session.hasWorkBeforeTerminate()) {
      close(null);
    } else {
      checkingSocket.discardOutput(() -> server.cluster.scheduler().execute(() -> close(null)));
      onWritable();
    }
  }

  /** Handles as much input as the state allows. It is called again whenever that state changes. */
  void processInput() {
    if (isProcessing || isClosed) {
      return;
    }
    isProcessing = true;
    try {
      if (handshake != null) {
        handshake.processInput();
      }
      if (session != null) {
        session.processInput();
      }
      input.compact();
    } catch (RuntimeException exception) {
      closeAfterException(exception);
    } finally {
      isProcessing = false;
      if (isClosed) {
        input.release();
      }
    }
  }

  private void closeAfterException(RuntimeException exception) {
    if (exception instanceof SqlErrorException refusal) {
      close(refusal.getError());
    } else {
      LOG.error("closing a client connection after an internal error", exception);
      close(SqlError.of("XX000", "internal error in the dispatcher"));
    }
  }

  SessionGuard getGuard() {
    return guard;
  }

  void startSession(StartupParameters parameters, Credentials credentials) {
    handshake = null;
    server.onAuthenticated(this);
    session = new Session(server, this, input, output, parameters, credentials.roleKey());
    checkingSocket.watchSession(session.getLockMonitor(), session.getCommits());
    session.start(parameters.user(), credentials.hasConnectionLimit());
  }

  SessionActivity.Client describeClient() {
    return socket.describeClient();
  }

  @Nullable SocketAddresses getAddresses() {
    return socket.getAddresses();
  }

  /** Whether the client is too far behind with reading. */
  boolean isBlockedByClient() {
    return !socket.isWritable();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Idempotent. Sends {@code error} as FATAL, or 08007 if a commit is unreported. */
  void close(@Nullable SqlError error) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    server.onClosed(this);
    if (handshake != null) {
      handshake.cancel();
    }
    if (session != null) {
      try {
        session.release();
      } catch (RuntimeException exception) {
        // No guard may catch this: only the end of the process frees the session's locks.
        throw new AssertionError("cannot release a client session", exception);
      }
    }
    output.flush();
    checkingSocket.close(error);
    if (!isProcessing) {
      input.release();
    }
  }
}
