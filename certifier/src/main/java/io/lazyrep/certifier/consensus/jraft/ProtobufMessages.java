package io.lazyrep.certifier.consensus.jraft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

/** Decodes JRaft's messages. They come from authenticated peers, so an invalid one is a bug. */
final class ProtobufMessages {
  private ProtobufMessages() {}

  static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
