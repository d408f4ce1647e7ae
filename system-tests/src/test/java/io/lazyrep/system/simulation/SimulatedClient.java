package io.lazyrep.system.simulation;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.session.ClientConnection;
import io.lazyrep.dispatcher.session.ClientSocket;
import io.lazyrep.dispatcher.session.SqlServer;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.Scram;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.system.support.ScramProof;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A PostgreSQL client on the event loop of its dispatcher. It has one query in flight. */
final class SimulatedClient implements ClientSocket {
  /** The value of the last row, and the SQLSTATE of an error. Each is empty if there was none. */
  record Result(String value, String sqlState) {}

  static final String USER = "lazyrep";
  private static final String PASSWORD = "secret";
  static final String VERIFIER = Scram.createVerifier(PASSWORD);

  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;

  private final Scheduler scheduler;
  private final SqlServer server;
  private final ClientConnection connection;
  private final Map<String, String> startupParameters;
  private final Runnable onClose;
  private Consumer<Result> callback;
  private int processId;
  private int secretKey;
  private String value = "";
  private String sqlState = "";

  SimulatedClient(
      Scheduler scheduler,
      SqlServer server,
      Map<String, String> startupParameters,
      Consumer<SimulatedClient> onLogin,
      Runnable onClose) {
    this.scheduler = scheduler;
    this.server = server;
    this.onClose = onClose;
    callback = result -> onLogin.accept(this);
    connection = server.accept(this);
    this.startupParameters = new TreeMap<>(startupParameters);
    this.startupParameters.put("user", USER);
    write(output -> FrontendMessages.writeStartup(output, this.startupParameters));
  }

  Map<String, String> getStartupParameters() {
    return startupParameters;
  }

  void sendQuery(String text, Consumer<Result> onResult) {
    callback = onResult;
    value = "";
    sqlState = "";
    write(output -> FrontendMessages.writeQuery(output, text));
  }

  /** Sends a CancelRequest on a connection of its own. */
  void cancelQuery() {
    byte[] request =
        WireFormat.toBytes(
            output -> FrontendMessages.writeCancelRequest(output, processId, secretKey));
    server.accept(new CancelSocket()).onBytes(Unpooled.wrappedBuffer(request));
  }

  @Override
  public void send(ByteBuf bytes) {
    while (bytes.isReadable()) {
      char type = (char) bytes.readByte();
      ByteBuf body = bytes.readSlice(bytes.readInt() - Integer.BYTES);
      switch (type) {
        case 'R' -> authenticate(body.readInt(), body.toString(StandardCharsets.US_ASCII));
        case 'D' ->
            value = new String(WireFormat.readValues(body).get(0), StandardCharsets.US_ASCII);
        case 'E' -> recordError(ErrorFields.read(body).getSqlState());
        case 'K' -> {
          processId = body.readInt();
          secretKey = body.readInt();
        }
        case 'Z' -> scheduler.execute(() -> callback.accept(new Result(value, sqlState)));
        default -> {}
      }
    }
  }

  /** The guard of a session reports an exception only to its client. */
  private void recordError(String errorSqlState) {
    if (errorSqlState.equals("XX000")) {
      throw new AssertionError("the dispatcher has closed a session after an internal error");
    }
    sqlState = errorSqlState;
  }

  private void authenticate(int requestCode, String serverFirst) {
    if (requestCode == AUTHENTICATION_SASL) {
      writePasswordMessage(
          output -> {
            WireFormat.writeString(output, Scram.MECHANISM);
            output.writeInt(ScramProof.CLIENT_FIRST.length() + 3);
          },
          "n,," + ScramProof.CLIENT_FIRST);
    } else if (requestCode == AUTHENTICATION_SASL_CONTINUE) {
      writePasswordMessage(output -> {}, ScramProof.createClientFinal(serverFirst, PASSWORD));
    }
  }

  private void writePasswordMessage(Consumer<ByteBuf> headerWriter, String text) {
    write(
        output -> {
          int lengthIndex = WireFormat.beginMessage(output, 'p');
          headerWriter.accept(output);
          output.writeCharSequence(text, StandardCharsets.US_ASCII);
          WireFormat.endMessage(output, lengthIndex);
        });
  }

  private void write(Consumer<ByteBuf> writer) {
    scheduler.execute(() -> connection.onBytes(Unpooled.wrappedBuffer(WireFormat.toBytes(writer))));
  }

  @Override
  public ByteBuf allocateBuffer() {
    return Unpooled.buffer();
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void setReading(boolean isReading) {}

  @Override
  public void close() {
    scheduler.execute(onClose);
  }

  private static final class CancelSocket implements ClientSocket {
    @Override
    public void send(ByteBuf bytes) {}

    @Override
    public ByteBuf allocateBuffer() {
      return Unpooled.buffer();
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean isReading) {}

    @Override
    public void close() {}
  }
}
