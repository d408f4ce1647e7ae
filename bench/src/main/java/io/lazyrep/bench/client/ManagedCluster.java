package io.lazyrep.bench.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lazyrep cluster as its configuration describes it.
 *
 * @param hosts the dispatchers' SQL addresses, as {@code host:port}
 * @param password null if the configuration does not hold it
 */
public record ManagedCluster(
    List<String> hosts,
    String database,
    String user,
    @Nullable String password,
    ReplicaVerifier verifier) {
  @Override
  public String toString() {
    return user + "@" + hosts + "/" + database;
  }
}
