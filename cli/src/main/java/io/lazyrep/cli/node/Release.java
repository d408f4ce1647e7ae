package io.lazyrep.cli.node;

import io.lazyrep.transport.Compatibility;
import java.util.Objects;

/** The release that this process runs. */
public final class Release {
  private Release() {}

  public static String describe() {
    String version = Release.class.getPackage().getImplementationVersion();
    return Objects.requireNonNullElse(version, "unpackaged") + ", " + Compatibility.CURRENT;
  }
}
