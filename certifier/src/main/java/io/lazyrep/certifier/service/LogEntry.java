package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.codec.Codec;
import java.util.List;

/** The commands that share one Raft entry, and with it one sync on each node. */
record LogEntry(List<Request> requests) {
  static final Codec<LogEntry> CODEC = Codec.of(LogEntry.class);

  /** The client id of the commands that a leader issues itself. */
  static final long NO_CLIENT = 0;

  /** A command and the address of its result. */
  record Request(long clientId, long requestId, Command command) {
    long estimateBytes() {
      Command payload = command.unwrap();
      if (payload instanceof Command.Certify certify) {
        return 64 + certify.writeset().estimateBytes();
      }
      if (payload instanceof Command.AddPart part) {
        return 64 + part.writeset().estimateBytes();
      }
      return 64L + (payload instanceof Command.Fragment fragment ? fragment.bytes().length : 0);
    }
  }
}
