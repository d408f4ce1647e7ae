package io.lazyrep.cli.admin;

import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.lease.HomeStatus;
import io.lazyrep.core.runtime.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a status request.
 *
 * @param release as {@code lazyrep --version} prints it
 * @param traffic of a dispatcher
 * @param slots of a certifier
 */
public record NodeReport(
    NodeStatus status,
    long pid,
    String release,
    Storage storage,
    @Nullable Traffic traffic,
    HomeStatus home,
    List<Slot> slots) {
  public static final Protocol<Request, NodeReport> PROTOCOL =
      new Protocol<>("node-status", Request.class, NodeReport.class);

  /** Asks for one report. */
  public record Request() {}

  /**
   * What a certifier's log records about its own disk, and about those of the majority.
   *
   * @param isBackupFailing whether its last attempt to get a base backup that it needs has failed
   */
  public record Storage(boolean isDiskLow, boolean isRefusingUpdates, boolean isBackupFailing) {}
}
