package io.lazyrep.engine.postgres.connection;

import java.util.Collection;
import java.util.stream.Collectors;

/** Parameters of the type {@code oid[]}. */
public final class OidArrays {
  private OidArrays() {}

  public static String format(Collection<Long> oids) {
    return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }
}
