package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.replica.activity.SessionDirectory;
import java.util.HexFormat;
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

  /** The values of {@code ids} are integers or sets of them. */
  static String formatIds(Map<Integer, ?> ids) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    ids.forEach((key, value) -> addField(object, key.toString(), value));
    return object.toString();
  }

  private static String formatSession(SessionActivity session) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    addField(object, "pid", session.processId());
    addField(object, "login", quote(session.user()));
    addField(object, "application_name", quote(session.applicationName()));
    addField(object, "client_addr", quoteUnlessEmpty(session.client().address()));
    addField(object, "client_port", session.client().port());
    addField(object, "tls_version", quoteUnlessEmpty(session.client().tlsVersion()));
    addField(object, "tls_cipher", quoteUnlessEmpty(session.client().tlsCipher()));
    addField(object, "dispatcher", quote(session.dispatcherId()));
    addField(object, "replica", quoteUnlessEmpty(session.replicaId()));
    addField(object, "backend_start", session.times().sessionStart());
    addField(object, "xact_start", session.times().transactionStart());
    addField(object, "query_start", session.times().queryStart());
    addField(object, "state_change", session.times().stateChange());
    addField(object, "state", quote(session.state()));
    addField(object, "query", quote(session.query()));
    if (session.currentWait() != null) {
      addField(object, "wait_event_type", quote(session.currentWait().type()));
      addField(object, "wait_event", quote(session.currentWait().event()));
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
    return text == null || text.isEmpty() ? "null" : quote(text);
  }

  private static String quote(String text) {
    StringBuilder json = new StringBuilder("\"");
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        json.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        json.append(character);
      }
    }
    return json.append('"').toString();
  }
}
