package io.lazyrep.cli.node;

import io.lazyrep.core.FormatVersion;
import io.lazyrep.transport.MessageVersion;
import java.util.Objects;

/** The release that this process runs. */
public final class Release {
  private Release() {}

  public static String describe() {
    String version = Release.class.getPackage().getImplementationVersion();
    return "%s (format version %d, message version %d)"
        .formatted(
            Objects.requireNonNullElse(version, "unpackaged"),
            FormatVersion.CURRENT,
            MessageVersion.CURRENT);
  }
}
