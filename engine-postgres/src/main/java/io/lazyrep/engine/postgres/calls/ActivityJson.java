package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.activity.JsonText;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.activity.StatementStatistics;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.replica.activity.SessionDirectory;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replies that activity.sql reads. They are ASCII, so that the server can read any prefix. */
final class ActivityJson {
  private ActivityJson() {}

  static String formatResult(SessionDirectory.Result result) {
    return "{\"user\":%s,\"missing\":%s,\"sessions\":%s}"
        .formatted(
            quoteUnlessEmpty(result.user()),
            quoteUnlessEmpty(String.join(", ", result.missingDispatcherIds())),
            result.sessions().stream()
                .map(ActivityJson::formatSession)
                .collect(Collectors.joining(",", "[", "]")));
  }

  static String formatStatements(SessionDirectory.Result result, boolean includesRows) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    addField(object, "missing", quoteUnlessEmpty(String.join(", ", result.missingDispatcherIds())));
    addField(object, "dealloc", result.statements().getEvictionCount());
    addField(object, "stats_reset", result.statements().getResetMicros());
    if (includesRows) {
      addField(
          object,
          "statements",
          result.statements().getStatements().stream()
              .map(ActivityJson::formatStatement)
              .collect(Collectors.joining(",", "[", "]")));
    }
    return object.toString();
  }

  private static String formatStatement(StatementStatistics statement) {
    StatementStatistics.Durations durations = statement.durations();
    StringJoiner object = new StringJoiner(",", "{", "}");
    addField(object, "login", JsonText.quoteString(statement.key().user()));
    addField(object, "queryid", statement.key().queryId());
    addField(object, "query", JsonText.quoteString(statement.query()));
    addField(object, "calls", durations.callCount());
    addField(object, "cached_calls", statement.cachedCallCount());
    addField(object, "rows", statement.rowCount());
    addField(object, "total_exec_time", durations.totalNanos() / 1e6);
    addField(object, "min_exec_time", Math.min(durations.minNanos(), durations.maxNanos()) / 1e6);
    addField(object, "max_exec_time", durations.maxNanos() / 1e6);
    addField(object, "mean_exec_time", durations.getMeanNanos() / 1e6);
    addField(object, "stddev_exec_time", durations.getDeviationNanos() / 1e6);
    addField(object, "stats_since", statement.startMicros());
    addField(object, "minmax_stats_since", statement.extremesStartMicros());
    return object.toString();
  }

  /** The values of {@code ids} are integers or sets of them. */
  static String formatIds(Map<Integer, ?> ids) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    ids.forEach((key, value) -> addField(object, key.toString(), value));
    return object.toString();
  }

  private static String formatSession(SessionActivity session) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    addField(object, "pid", session.processId());
    addField(object, "login", JsonText.quoteString(session.user()));
    addField(object, "application_name", JsonText.quoteString(session.applicationName()));
    addField(object, "client_addr", quoteUnlessEmpty(session.client().address()));
    addField(object, "client_port", session.client().port());
    addField(object, "tls_version", quoteUnlessEmpty(session.client().tlsVersion()));
    addField(object, "tls_cipher", quoteUnlessEmpty(session.client().tlsCipher()));
    addField(object, "dispatcher", JsonText.quoteString(session.dispatcherId()));
    addField(object, "replica", quoteUnlessEmpty(session.replicaId()));
    addField(object, "backend_start", session.times().sessionStart());
    addField(object, "xact_start", session.times().transactionStart());
    addField(object, "query_start", session.times().queryStart());
    addField(object, "state_change", session.times().stateChange());
    addField(object, "state", JsonText.quoteString(session.state()));
    addField(object, "query", JsonText.quoteString(session.query()));
    if (session.currentWait() != null) {
      addField(object, "wait_event_type", JsonText.quoteString(session.currentWait().type()));
      addField(object, "wait_event", JsonText.quoteString(session.currentWait().event()));
    }
    StringJoiner locks = new StringJoiner(",", "[", "]");
    for (SessionActivity.Lock lock : session.locks()) {
      if (lock.name() instanceof LockName.Advisory name) {
        StringJoiner entry = new StringJoiner(",", "{", "}");
        addField(entry, "key", name.key());
        addField(entry, "is_pair", name.isPair());
        addField(entry, "is_shared", lock.isShared());
        addField(entry, "granted", lock.isGranted());
        locks.add(entry.toString());
      }
    }
    addField(object, "advisory_locks", locks);
    return object.toString();
  }

  private static void addField(StringJoiner object, String name, Object json) {
    object.add("\"" + name + "\":" + json);
  }

  private static String quoteUnlessEmpty(@Nullable String text) {
    return text == null || text.isEmpty() ? "null" : JsonText.quoteString(text);
  }
}
