package io.lazyrep.transport;

import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.VersionRange;

/** What a release writes and reads. Nodes also exchange stored data: log entries and images. */
public record Compatibility(VersionRange messages, VersionRange formats) {
  public static final Compatibility CURRENT =
      new Compatibility(MessageVersion.RANGE, FormatVersion.RANGE);

  boolean isCompatible(Compatibility other) {
    return messages.isCompatible(other.messages) && formats.isCompatible(other.formats);
  }

  @Override
  public String toString() {
    return "format version " + formats + ", message version " + messages;
  }
}
