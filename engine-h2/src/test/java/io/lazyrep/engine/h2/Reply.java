package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The output and the outcome of one run. */
record Reply(byte[] messages, Completion completion) {
  Writeset getWriteset() {
    assertThat(completion.outcome()).as(this::getErrorText).isInstanceOf(Outcome.Finished.class);
    return ((Outcome.Finished) completion.outcome()).writeset();
  }

  String getErrorText() {
    return completion.outcome() instanceof Outcome.Failed failed
        ? new String(failed.errorResponse(), StandardCharsets.UTF_8).replace('\0', ' ')
        : "";
  }

  /** Returns the last statement's messages in the form of {@code postgres-results.txt}. */
  String formatLastResult() {
    if (completion.outcome() instanceof Outcome.Failed failed) {
      return failed.sqlState().equals("0A000") ? "refused" : "ERROR " + failed.sqlState();
    }
    List<String> parts = new ArrayList<>();
    ByteBuf input = Unpooled.wrappedBuffer(messages);
    while (input.isReadable()) {
      char type = (char) input.readByte();
      parts.add(formatMessage(type, input.readSlice(input.readInt() - Integer.BYTES)));
      if (type == 'C' && input.isReadable()) {
        parts.clear();
      }
    }
    return String.join(" | ", parts).replace("\n", "\\n");
  }

  private static String formatMessage(char type, ByteBuf body) {
    List<String> fields = new ArrayList<>();
    switch (type) {
      case 'C' -> fields.add(WireFormat.readString(body));
      case 'd' -> fields.add(body.toString(StandardCharsets.UTF_8));
      case 'D' ->
          WireFormat.readValues(body)
              .forEach(
                  value ->
                      fields.add(
                          value == null ? "NULL" : new String(value, StandardCharsets.UTF_8)));
      case 'T' -> {
        for (int count = body.readShort(); count > 0; count--) {
          fields.add(WireFormat.readString(body) + ":" + body.skipBytes(6).readInt());
          body.skipBytes(8);
        }
      }
      case 't' ->
          IntStream.range(0, body.readShort()).forEach(index -> fields.add("$" + body.readInt()));
      default -> fields.add("<" + type + ">");
    }
    return String.join(",", fields);
  }
}
