package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.Scram;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.system.support.ScramProof;
import io.lazyrep.system.support.TestCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A client that sends single protocol messages, and returns the replies as text. */
final class WireSession implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int FIRST_USER_TYPE_ID = 16_384;
  private static final String END_MARKER = "end of exchange";

  /** A frontend message, with its text for the report of a failure. */
  record Message(String text, Consumer<ByteBuf> writer) {
    @Override
    public String toString() {
      return text;
    }
  }

  static final Message SYNC = new Message("Sync", FrontendMessages::writeSync);
  static final Message FLUSH = new Message("Flush", FrontendMessages::writeFlush);

  private final Socket socket;
  private final DataInputStream input;

  WireSession(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    logIn();
  }

  static Message query(String sql) {
    return new Message("Query " + sql, output -> FrontendMessages.writeQuery(output, sql));
  }

  static Message parse(String name, String sql) {
    return new Message(
        "Parse '" + name + "' " + sql,
        output -> FrontendMessages.writeParse(output, name, sql, List.of()));
  }

  /** The values and the results are text. */
  static Message bind(String portal, String statement, String... values) {
    List<byte[]> bytes =
        Arrays.stream(values).map(value -> value.getBytes(StandardCharsets.UTF_8)).toList();
    byte[] arguments = new BindArguments(List.of(), bytes, List.of()).encode();
    return new Message(
        "Bind '" + portal + "' '" + statement + "' " + List.of(values),
        output -> FrontendMessages.writeBind(output, portal, statement, arguments));
  }

  static Message describe(char target, String name) {
    return new Message(
        "Describe " + target + " '" + name + "'",
        output -> FrontendMessages.writeDescribe(output, target, name));
  }

  static Message execute(String portal, int maxRows) {
    return new Message(
        "Execute '" + portal + "' " + maxRows,
        output -> FrontendMessages.writeExecute(output, portal, maxRows));
  }

  static Message close(char target, String name) {
    return new Message(
        "Close " + target + " '" + name + "'",
        output -> FrontendMessages.writeClose(output, target, name));
  }

  /** Sends {@code messages} and a Sync, and returns all replies. */
  List<String> exchange(List<Message> messages) throws IOException {
    // The number of ReadyForQuery replies depends on which Query messages are skipped. The end is
    // therefore marked by more consecutive CloseComplete replies than the messages can cause.
    int markerLength = messages.size() + 1;
    write(
        output -> {
          messages.forEach(message -> message.writer().accept(output));
          FrontendMessages.writeSync(output);
          for (int index = 0; index < markerLength; index++) {
            FrontendMessages.writeClose(output, 'S', END_MARKER);
          }
          FrontendMessages.writeSync(output);
        });
    List<String> replies = new ArrayList<>();
    for (int closeCount = 0; closeCount < markerLength; ) {
      String reply = formatReply(input.readByte(), readBody());
      closeCount = reply.equals("3") ? closeCount + 1 : 0;
      replies.add(reply);
    }
    assertThat(formatReply(input.readByte(), readBody())).startsWith("Z");
    return replies.subList(0, replies.size() - markerLength);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String formatReply(byte type, ByteBuf body) {
    List<Object> parts = new ArrayList<>(List.of((char) type));
    switch (type) {
      case 'E', 'N' -> {
        ErrorFields error = ErrorFields.read(body);
        parts.add(error.getSqlState());
        if ("RevalidateCachedQuery".equals(error.fields().get('R'))) {
          parts.add("RevalidateCachedQuery");
        }
      }
      case 't' -> {
        for (int count = body.readUnsignedShort(); count > 0; count--) {
          parts.add(formatType(body.readInt()));
        }
      }
      case 'T' -> {
        for (int count = body.readUnsignedShort(); count > 0; count--) {
          String name = WireFormat.readString(body);
          parts.add(name + ":" + formatType(body.skipBytes(6).readInt()));
          body.skipBytes(8);
        }
      }
      case 'D' ->
          WireFormat.readValues(body)
              .forEach(value -> parts.add(value == null ? "NULL" : formatValue(value)));
      default -> parts.add(body.toString(StandardCharsets.UTF_8).replace('\0', ' '));
    }
    return String.join(" ", parts.stream().map(Object::toString).toList()).strip();
  }

  private static String formatValue(byte[] value) {
    String text = new String(value, StandardCharsets.UTF_8);
    boolean isText = text.chars().noneMatch(character -> character < '\t' || character == 0xfffd);
    return isText ? text : "0x" + HexFormat.of().formatHex(value);
  }

  private static String formatType(int typeId) {
    return typeId >= FIRST_USER_TYPE_ID ? "user-defined" : Integer.toString(typeId);
  }

  private void logIn() throws IOException {
    write(
        output ->
            FrontendMessages.writeStartup(
                output, Map.of("user", TestCluster.USER, "database", TestCluster.DATABASE)));
    readAuthentication();
    String clientFirst = "n,," + ScramProof.CLIENT_FIRST;
    writePassword(
        output -> {
          WireFormat.writeString(output, Scram.MECHANISM);
          output.writeInt(clientFirst.length());
        },
        clientFirst);
    writePassword(
        output -> {}, ScramProof.createClientFinal(readAuthentication(), TestCluster.PASSWORD));
    for (byte type = 0; type != 'Z'; readBody()) {
      type = input.readByte();
    }
  }

  private String readAuthentication() throws IOException {
    assertThat((char) input.readByte()).isEqualTo('R');
    return readBody().skipBytes(Integer.BYTES).toString(StandardCharsets.US_ASCII);
  }

  private void writePassword(Consumer<ByteBuf> headerWriter, String text) throws IOException {
    write(
        output -> {
          int lengthIndex = WireFormat.beginMessage(output, 'p');
          headerWriter.accept(output);
          output.writeCharSequence(text, StandardCharsets.US_ASCII);
          WireFormat.endMessage(output, lengthIndex);
        });
  }

  private ByteBuf readBody() throws IOException {
    return Unpooled.wrappedBuffer(input.readNBytes(input.readInt() - Integer.BYTES));
  }

  private void write(Consumer<ByteBuf> writer) throws IOException {
    socket.getOutputStream().write(WireFormat.toBytes(writer));
  }
}
