package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.lazyrep.core.SqlError;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.Scram;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A client that renders what it receives as a transcript, such as {@code D:7 C:SELECT Z:I}. Each
 * element is a message type with its SQLSTATE, first value, tag or status.
 */
final class TestClient implements ClientSocket {
  static final byte[] NO_ARGUMENTS = new BindArguments(List.of(), List.of(), List.of()).encode();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SimulatedCluster cluster;
  private final ByteBuf received = Unpooled.buffer();
  private final List<String> transcript = new ArrayList<>();
  private String authenticationData = "";
  private int processId;
  private int secret;

  final ClientConnection connection;
  SqlError lastError;
  SqlError unknownOutcome;
  Runnable sendListener = () -> {};
  int packetCount;
  int rowCount;
  boolean isWritable = true;
  boolean isReading = true;
  boolean isClosed;

  TestClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    connection = cluster.server.accept(this);
  }

  String logIn(Map<String, String> parameters, String password) {
    authenticate(parameters, password);
    return awaitReady();
  }

  /** Sends the last message of a login. */
  void authenticate(Map<String, String> parameters, String password) {
    String clientFirst = "n=,r=nonce";
    String serverFirst = requestChallenge(parameters, clientFirst);
    String[] fields = serverFirst.split(",", -1);
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    byte[] clientKey =
        ScramFunctions.clientKey(
            mechanism,
            ScramFunctions.saltedPassword(
                mechanism,
                StringPreparation.NO_PREPARATION,
                password.toCharArray(),
                Base64.getDecoder().decode(fields[1].substring(2)),
                Integer.parseInt(fields[2].substring(2))));
    String clientFinal = "c=biws," + fields[0];
    byte[] proof =
        ScramFunctions.clientProof(
            clientKey,
            ScramFunctions.clientSignature(
                mechanism,
                ScramFunctions.storedKey(mechanism, clientKey),
                clientFirst + "," + serverFirst + "," + clientFinal));
    writeMessage(
        'p',
        body ->
            body.writeCharSequence(
                clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof),
                StandardCharsets.US_ASCII));
  }

  /** Returns the server's first SCRAM message. */
  String requestChallenge(Map<String, String> parameters, String clientFirst) {
    write(buffer -> FrontendMessages.writeStartup(buffer, parameters));
    awaitMessage("R");
    writeMessage(
        'p',
        body -> {
          WireFormat.writeString(body, Scram.MECHANISM);
          body.writeInt(clientFirst.length() + 3)
              .writeCharSequence("n,," + clientFirst, StandardCharsets.US_ASCII);
        });
    awaitMessage("R");
    return authenticationData;
  }

  String query(String text) {
    startQuery(text);
    return awaitReady();
  }

  String queryValue(String text) {
    String result = query(text);
    assertThat(result).contains("D:");
    return result.split("D:", -1)[1].split(" ", -1)[0];
  }

  void startQuery(String text) {
    write(buffer -> FrontendMessages.writeQuery(buffer, text));
  }

  /** Sends Parse, Bind and Execute for each text, and one Sync. */
  String runPipeline(String... texts) {
    return exchange(
        buffer -> {
          for (String text : texts) {
            writeExecution(buffer, text);
          }
        });
  }

  /** Sends the messages of {@code writer} and a Sync. */
  String exchange(Consumer<ByteBuf> writer) {
    write(writer.andThen(FrontendMessages::writeSync));
    return awaitReady();
  }

  static void writeExecution(ByteBuf buffer, String text) {
    FrontendMessages.writeParse(buffer, "", text, List.of());
    FrontendMessages.writeBind(buffer, "", "", NO_ARGUMENTS);
    FrontendMessages.writeExecute(buffer, "", 0);
  }

  void write(Consumer<ByteBuf> writer) {
    connection.onBytes(Unpooled.wrappedBuffer(WireFormat.toBytes(writer)));
  }

  void writeMessage(char type, Consumer<ByteBuf> bodyWriter) {
    byte[] body = WireFormat.toBytes(bodyWriter);
    write(buffer -> buffer.writeByte(type).writeInt(body.length + Integer.BYTES).writeBytes(body));
  }

  /** Sends a CancelRequest whose secret is off by {@code secretOffset}. */
  void requestCancel(int secretOffset) {
    new TestClient(cluster)
        .write(
            buffer ->
                FrontendMessages.writeCancelRequest(buffer, processId, secret + secretOffset));
  }

  String awaitReady() {
    return awaitMessage("Z");
  }

  /** Returns the transcript up to the next message of {@code type}, or up to the disconnection. */
  String awaitMessage(String type) {
    assertThat(cluster.network.runUntil(() -> isClosed || findMessage(type) >= 0, TIMEOUT))
        .as("message %s after %s", type, transcript)
        .isTrue();
    return take(findMessage(type) < 0 ? transcript.size() : findMessage(type) + 1);
  }

  /** Returns what arrives within {@code millis}. */
  String receiveForMillis(long millis) {
    cluster.runForMillis(millis);
    return take(transcript.size());
  }

  @Override
  public ByteBuf allocateBuffer() {
    return Unpooled.buffer();
  }

  @Override
  public void send(ByteBuf bytes) {
    sendListener.run();
    packetCount++;
    if (bytes.readableBytes() == 1) {
      transcript.add(bytes.readString(1, StandardCharsets.US_ASCII));
    }
    received.writeBytes(bytes);
    while (received.isReadable()) {
      char type = (char) received.readByte();
      transcript.add(type + render(type, received.readSlice(received.readInt() - Integer.BYTES)));
    }
    received.clear();
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  @Override
  public void setReading(boolean reading) {
    isReading = reading;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  boolean hasMessage(String type) {
    return findMessage(type) >= 0;
  }

  private int findMessage(String type) {
    return IntStream.range(0, transcript.size())
        .filter(index -> transcript.get(index).startsWith(type))
        .findFirst()
        .orElse(-1);
  }

  private String take(int count) {
    String text = String.join(" ", transcript.subList(0, count));
    transcript.subList(0, count).clear();
    return text;
  }

  private String render(char type, ByteBuf body) {
    switch (type) {
      case 'E', 'N' -> {
        ErrorFields fields = ErrorFields.read(body);
        lastError = fields.toSqlError();
        if (lastError.sqlState().equals(SqlError.TRANSACTION_RESOLUTION_UNKNOWN)) {
          unknownOutcome = lastError;
        }
        return ":" + fields.getSqlState();
      }
      case 'D' -> {
        rowCount++;
        return ":"
            + new String(WireFormat.readValues(body).get(0), StandardCharsets.US_ASCII)
                .replace("\0", "");
      }
      case 'C' -> {
        return ":" + WireFormat.readString(body);
      }
      case 'S', 'A' -> {
        body.skipBytes(type == 'A' ? Integer.BYTES : 0);
        return ":" + WireFormat.readString(body) + "=" + WireFormat.readString(body);
      }
      case 'Z' -> {
        return ":" + (char) body.readByte();
      }
      case 'R' ->
          authenticationData = body.skipBytes(Integer.BYTES).toString(StandardCharsets.US_ASCII);
      case 'K' -> {
        processId = body.readInt();
        secret = body.readInt();
      }
      default -> {}
    }
    return "";
  }
}
