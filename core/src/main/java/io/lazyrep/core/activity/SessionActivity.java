package io.lazyrep.core.activity;

import io.lazyrep.core.certification.message.LockName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code pg_stat_activity}.
 *
 * @param replicaId the replica of its open transaction, or empty
 * @param locks the cluster-wide locks that it holds or waits for
 */
public record SessionActivity(
    int processId,
    String user,
    String applicationName,
    Client client,
    String dispatcherId,
    String replicaId,
    Times times,
    String state,
    String query,
    @Nullable Wait currentWait,
    List<Lock> locks) {

  /** The strings are empty if the connection has no such property. */
  public record Client(String address, int port, String tlsVersion, String tlsCipher) {
    public static final Client UNKNOWN = new Client("", -1, "", "");
  }

  /** Microseconds since 1970 on the dispatcher's clock, or 0 for none. */
  public record Times(
      long sessionStart, long transactionStart, long queryStart, long stateChange) {}

  /** {@code blockerIds} are the process ids of the holders of a lock on a replica. */
  public record Wait(String type, String event, List<Integer> blockerIds) {
    public Wait(String type, String event) {
      this(type, event, List.of());
    }
  }

  public record Lock(LockName name, boolean isShared, boolean isGranted) {}
}
