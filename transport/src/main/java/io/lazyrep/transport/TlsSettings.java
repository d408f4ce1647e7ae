package io.lazyrep.transport;

import io.lazyrep.core.config.Setting;
import java.util.List;

/** The settings of TLS, between nodes and for SQL clients. */
public final class TlsSettings {
  public static final Setting<String> DIRECTORY =
      Setting.ofString(
          "tls.directory",
          "",
          "The directory of ca.crt, NODE_ID.crt and NODE_ID.key, which 'lazyrep certificates' writes. Empty disables TLS.");

  public static final Setting<Boolean> REQUIRED =
      Setting.ofBoolean(
          "tls.required",
          true,
          "Whether nodes and SQL clients must use TLS on every address but loopback.");

  public static final List<Setting<?>> ALL = List.of(DIRECTORY, REQUIRED);

  private TlsSettings() {}
}
