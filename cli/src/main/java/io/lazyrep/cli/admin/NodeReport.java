package io.lazyrep.cli.admin;

import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.runtime.Protocol;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a status request.
 *
 * @param traffic the totals of a dispatcher
 */
public record NodeReport(NodeStatus status, long pid, @Nullable Traffic traffic) {
  public static final Protocol<Request, NodeReport> PROTOCOL =
      new Protocol<>("node-status", Request.class, NodeReport.class);

  /** Asks for one report. */
  public record Request() {}

  /**
   * Totals since a dispatcher started. Rates and means come from the difference of two samples.
   *
   * @param startCount the number of start delays that {@code startDelaySeconds} sums
   */
  public record Traffic(
      long transactionCount,
      long startCount,
      double startDelaySeconds,
      Map<String, Long> conflictsByTable) {}
}
