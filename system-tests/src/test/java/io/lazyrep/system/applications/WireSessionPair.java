package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.applications.WireSession.Message;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** A session of a cluster and one of a plain server, which must give the same replies. */
final class WireSessionPair implements AutoCloseable {
  private final List<String> history = new ArrayList<>();
  private final WireSession expected;
  private final WireSession actual;

  WireSessionPair(PlainPostgres reference, TestCluster cluster) throws IOException {
    expected = new WireSession(reference.getPort());
    actual = new WireSession(cluster.getSqlPort(1));
  }

  /** Sends each statement as a Query, and returns the replies to the last. */
  List<String> run(String... statements) throws IOException {
    List<String> replies = List.of();
    for (String sql : statements) {
      replies = compare(WireSession.query(sql));
    }
    return replies;
  }

  /** Has the cluster's session run its next transactions on {@code replicaId}. */
  void moveTo(String replicaId) throws IOException {
    assertThat(
            actual.exchange(
                List.of(WireSession.query("SET lazyrep.replica = '" + replicaId + "'"))))
        .contains("C SET");
  }

  /** Sends {@code messages} and a Sync, and returns the replies. */
  List<String> compare(Message... messages) throws IOException {
    return compare(true, messages);
  }

  /** Unless {@code isOrderDefined}, the rows of the one result may have any order. */
  List<String> compare(boolean isOrderDefined, Message... messages) throws IOException {
    history.add(List.of(messages).toString());
    List<String> replies;
    try {
      replies = normalize(expected.exchange(List.of(messages)), isOrderDefined);
    } catch (IOException exception) {
      throw new IOException(
          "the plain server failed after " + String.join("\n", history), exception);
    }
    assertThat(normalize(actual.exchange(List.of(messages)), isOrderDefined))
        .as(() -> String.join("\n", history))
        .isEqualTo(replies);
    history.add("  " + replies);
    return replies;
  }

  @Override
  public void close() throws IOException {
    expected.close();
    actual.close();
  }

  /** Removes the differences that mean nothing to a client. */
  private static List<String> normalize(List<String> received, boolean isOrderDefined) {
    Iterator<String> sortedRows =
        received.stream().filter(reply -> reply.startsWith("D")).sorted().iterator();
    List<String> replies = new ArrayList<>(received);
    replies.replaceAll(
        reply -> isOrderDefined || !reply.startsWith("D") ? reply : sortedRows.next());
    String text =
        String.join("\n", replies)
            // PostgreSQL warns when it drops a portal that was bound in a failed transaction.
            .replace("N 01000\n", "")
            // Whether a statement fails before its description depends on its plan.
            .replaceAll("(?m)^T .*\n(E 22012)", "$1")
            // In a failed transaction, a missing portal has two possible errors.
            .replace("E 34000\nZ E", "E 25P02\nZ E");
    return List.of(text.split("\n"));
  }
}
