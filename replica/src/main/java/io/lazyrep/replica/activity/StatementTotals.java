package io.lazyrep.replica.activity;

import io.lazyrep.core.activity.DispatcherMessage;
import io.lazyrep.core.activity.StatementStatistics;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Sums the statement statistics of event loops as their replies arrive. */
public final class StatementTotals {
  private final Map<StatementStatistics.Key, StatementStatistics> statements = new HashMap<>();
  private long evictionCount;
  private long resetMicros;

  void addReply(DispatcherMessage.Statements reply) {
    reply.statements().forEach(row -> statements.merge(row.key(), row, StatementStatistics::merge));
    evictionCount += reply.evictionCount();
    resetMicros = Math.max(resetMicros, reply.resetMicros());
  }

  public Collection<StatementStatistics> getStatements() {
    return statements.values();
  }

  public long getEvictionCount() {
    return evictionCount;
  }

  /** The latest complete reset or start of a dispatcher, in microseconds since 1970. */
  public long getResetMicros() {
    return resetMicros;
  }
}
