package io.lazyrep.transport;

/**
 * The version of the messages between nodes. It rises with every release that changes a message,
 * independently of the stored format, and the handshake refuses another one.
 */
public final class MessageVersion {
  public static final int CURRENT = 2;

  private MessageVersion() {}
}
