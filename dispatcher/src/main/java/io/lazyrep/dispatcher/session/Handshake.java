package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.DispatcherMetrics.TransactionOutcome;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.Scram;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The startup messages and SCRAM authentication. Any error here is fatal for the connection. */
final class Handshake implements Cancellable {
  private static final int MAX_MESSAGE_BYTES = 10_000;
  private static final int AUTHENTICATION_OK = 0;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  private final SqlServer server;
  private final ClientConnection connection;
  private final ClientInput input;
  private final ClientOutput output;
  private final List<Cancellable> pending = new ArrayList<>();
  private final Set<Integer> refusedEncryptionCodes = new HashSet<>();
  private @Nullable StartupParameters parameters;
  private @Nullable Credentials credentials;
  private @Nullable Scram scram;
  private boolean hasEnded;

  Handshake(SqlServer server, ClientConnection connection, ClientInput input, ClientOutput output) {
    this.server = server;
    this.connection = connection;
    this.input = input;
    this.output = output;
    pending.add(
        server
            .cluster
            .scheduler()
            .schedule(
                server.authenticationTimeout,
                () ->
                    connection.close(
                        SqlError.of(
                            SqlError.QUERY_CANCELED, "canceling authentication due to timeout"))));
  }

  void processInput() {
    try {
      boolean hasProgressed = true;
      while (hasProgressed && !hasEnded) {
        hasProgressed = parameters == null ? readStartupMessage() : readSaslMessage(parameters);
      }
    } catch (IndexOutOfBoundsException exception) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    if (!hasEnded) {
      output.flush();
    }
  }

  @Override
  public void cancel() {
    hasEnded = true;
    pending.forEach(Cancellable::cancel);
  }

  private boolean readStartupMessage() {
    ByteBuf body = input.readStartupBody(MAX_MESSAGE_BYTES);
    if (body == null) {
      return false;
    }
    int code = body.readInt();
    if (code == FrontendMessages.CANCEL_REQUEST_CODE) {
      var key = new SessionRegistry.CancelKey(body.readInt(), body.readInt());
      // A driver sends its next statement once this connection has ended.
      hasEnded = true;
      Runnable close = () -> server.cluster.scheduler().execute(() -> connection.close(null));
      if (!server.registry.cancel(key, close)) {
        server.cancelForwarder.accept(key, close);
      }
    } else if ((code == FrontendMessages.SSL_REQUEST_CODE
            || code == FrontendMessages.GSS_REQUEST_CODE)
        && refusedEncryptionCodes.add(code)) {
      output.getBuffer().writeByte('N');
    } else if (code >>> 16 == FrontendMessages.PROTOCOL_VERSION_3 >>> 16) {
      parameters = StartupParameters.read(body);
      if (code != FrontendMessages.PROTOCOL_VERSION_3 || !parameters.protocolOptions().isEmpty()) {
        BackendMessages.writeNegotiateProtocolVersion(
            output.getBuffer(), FrontendMessages.PROTOCOL_VERSION_3, parameters.protocolOptions());
      }
      fetchVerifier(WireFormat.decodeUtf8(parameters.user()));
    } else {
      throw new SqlErrorException(
          SqlError.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol "
              + (code >>> 16)
              + "."
              + (code & 0xffff)
              + ": server supports 3.0");
    }
    return true;
  }

  private void fetchVerifier(String user) {
    pending.add(
        fetchCredentials(
            server,
            connection,
            user,
            stored -> {
              String mock = Scram.createMockVerifier(server.config.secret(), user);
              credentials =
                  stored
                      .filter(role -> role.verifier().startsWith(Scram.MECHANISM + "$"))
                      .orElse(Credentials.ofUnlimited(mock, user));
              writeAuthentication(SASL, Scram.MECHANISM + "\0\0");
              connection.processInput();
            }));
  }

  /** Closes {@code connection} if no answer arrives in time. */
  static Cancellable fetchCredentials(
      SqlServer server,
      ClientConnection connection,
      String user,
      Consumer<Optional<Credentials>> callback) {
    ClusterAccess cluster = server.cluster;
    Cancellable timer =
        cluster
            .scheduler()
            .schedule(
                Duration.ofNanos(cluster.timeouts().startNanos()),
                () -> {
                  cluster
                      .metrics()
                      .recordTransaction(
                          TransactionOutcome.REFUSED, cluster.timeouts().startNanos());
                  connection.close(
                      SqlError.of(
                          SqlError.CANNOT_CONNECT_NOW,
                          "no quorum of certifiers or no fresh replica answered in time"));
                });
    Cancellable lookup =
        server.verifiers.fetchVerifier(
            user,
            stored -> {
              timer.cancel();
              callback.accept(stored);
            });
    return () -> {
      timer.cancel();
      lookup.cancel();
    };
  }

  private boolean readSaslMessage(StartupParameters startup) {
    int type = input.peekType(MAX_MESSAGE_BYTES);
    if (type < 0 || credentials == null) {
      return false;
    }
    if (type != 'p') {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION, "expected SASL response, got message type " + type);
    }
    ByteBuf body = input.readBody();
    if (scram == null) {
      if (!WireFormat.readString(body).equals(Scram.MECHANISM)
          || body.readInt() != body.readableBytes()) {
        throw new SqlErrorException(
            SqlError.PROTOCOL_VIOLATION,
            "client selected an invalid SASL authentication mechanism");
      }
      scram = new Scram(credentials.verifier(), body.toString(StandardCharsets.ISO_8859_1));
      writeAuthentication(SASL_CONTINUE, scram.getServerFirstMessage());
    } else {
      completeAuthentication(
          startup, scram.verifyProof(body.toString(StandardCharsets.ISO_8859_1)));
    }
    return true;
  }

  private void completeAuthentication(
      StartupParameters startup, @Nullable String serverFinalMessage) {
    if (serverFinalMessage == null) {
      throw new SqlErrorException(
          "28P01", "password authentication failed for user " + Identifiers.quote(startup.user()));
    }
    writeAuthentication(SASL_FINAL, serverFinalMessage);
    writeAuthentication(AUTHENTICATION_OK, "");
    if (!WireFormat.decodeUtf8(startup.database()).equals(server.config.database())) {
      throw new SqlErrorException(
          "3D000", "database " + Identifiers.quote(startup.database()) + " does not exist");
    }
    cancel();
    connection.startSession(startup, Objects.requireNonNull(credentials));
  }

  private void writeAuthentication(int code, String data) {
    BackendMessages.writeAuthentication(
        output.getBuffer(), code, data.getBytes(StandardCharsets.ISO_8859_1));
  }
}
