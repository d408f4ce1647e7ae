package io.lazyrep.transport;

import io.lazyrep.core.VersionRange;

/**
 * The version of the messages between nodes. A release adds messages, and never changes one that it
 * still reads. {@code MessageSchemaTest} enforces that, and docs/upgrades.md has the rules.
 */
public final class MessageVersion {
  public static final VersionRange RANGE = new VersionRange(5, 5, 5);

  private MessageVersion() {}
}
