package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.activity.BackendActivity;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells which session each backend serves, and what it waits for. */
public final class BackendSessions {
  private final BackendPool pool;
  private final ServerMonitor monitor;
  private CompletableFuture<?> runningQuery = CompletableFuture.completedFuture(null);

  /** The result of the query after {@code runningQuery}, which all callers meanwhile share. */
  private @Nullable CompletableFuture<List<BackendActivity>> nextResult;

  public BackendSessions(BackendPool pool, ServerMonitor monitor) {
    this.pool = pool;
    this.monitor = monitor;
  }

  /** Maps the process ids of backends to those of their sessions. */
  public Map<Integer, Integer> getSessionIdsByBackend() {
    Map<Integer, Integer> ids = new HashMap<>();
    for (PooledBackend backend : pool.getBackends()) {
      SessionId session =
          backend.borrower == null ? backend.pinnedSession : backend.borrower.getSession();
      if (session != null && session.getProcessId() != 0) {
        ids.put(backend.connection.getProcessId(), session.getProcessId());
      }
    }
    return ids;
  }

  public CompletableFuture<List<BackendActivity>> listActivities() {
    if (runningQuery.isDone()) {
      return startQuery();
    }
    if (nextResult == null) {
      nextResult = runningQuery.thenCompose(done -> startQuery());
    }
    return nextResult;
  }

  private CompletableFuture<List<BackendActivity>> startQuery() {
    nextResult = null;
    CompletableFuture<List<BackendActivity>> result = monitor.readWaits().thenApply(this::readRows);
    runningQuery = result;
    return result;
  }

  private List<BackendActivity> readRows(QueryResult result) {
    Map<Integer, Integer> sessionIds = getSessionIdsByBackend();
    List<BackendActivity> activities = new ArrayList<>();
    for (Row row : result.rows()) {
      Integer sessionId = sessionIds.get(row.getInt(0));
      if (sessionId != null) {
        activities.add(
            new BackendActivity(sessionId, row.isNull(1) ? null : readWait(row, sessionIds)));
      }
    }
    return activities;
  }

  /** A blocker that serves no session, such as the applier, keeps the id of its backend. */
  private static SessionActivity.Wait readWait(Row row, Map<Integer, Integer> sessionIds) {
    List<Integer> blockerIds =
        ServerMonitor.readBlockerIds(row).stream()
            .map(id -> sessionIds.getOrDefault(id, id))
            .toList();
    return new SessionActivity.Wait(row.getString(1), row.getString(2), blockerIds);
  }
}
