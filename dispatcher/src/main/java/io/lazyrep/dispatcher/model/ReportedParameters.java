package io.lazyrep.dispatcher.model;

import io.lazyrep.pgwire.BackendMessages;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The parameters that ParameterStatus messages report. A rollback reverts their changes. */
public final class ReportedParameters {
  private Map<String, String> initial = Map.of();
  private Map<String, String> committed = Map.of();
  private Map<String, String> current = Map.of();
  private Map<String, String> sent = Map.of();

  /** Returns the current value, or an empty string. */
  public String get(String name) {
    return current.getOrDefault(name, "");
  }

  public ClientEncoding getEncoding() {
    return new ClientEncoding(get("client_encoding"));
  }

  /** Writes a ParameterStatus for each value that the client does not know yet. */
  public void writeChanges(ByteBuf output) {
    if (!sent.equals(current)) {
      Map<String, String> sorted = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      sorted.putAll(current);
      sorted.forEach(
          (name, value) -> {
            if (!value.equals(sent.get(name))) {
              BackendMessages.writeParameterStatus(output, name, value);
            }
          });
    }
    sent = current;
  }

  public void update(Map<String, String> changes) {
    if (!changes.isEmpty()) {
      Map<String, String> merged = new HashMap<>(current);
      merged.putAll(changes);
      current = Map.copyOf(merged);
      initial = initial.isEmpty() ? current : initial;
    }
  }

  public void endTransaction(boolean isCommitted) {
    current = isCommitted ? current : committed;
    committed = current;
  }

  public void reset() {
    current = initial;
  }
}
