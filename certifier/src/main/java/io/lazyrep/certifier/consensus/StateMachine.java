package io.lazyrep.certifier.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The consumer of the replicated log. All methods are called on its reactor, in log order. After a
 * start it receives the latest snapshot, if there is one, and then every later entry again.
 */
public interface StateMachine {
  /** Applies {@code entries} before returning. */
  void applyEntries(List<CommittedEntry> entries);

  /** This node leads in {@code term}, and has applied all entries of earlier terms. */
  void onLeaderStart(long term);

  void onLeaderStop();

  /**
   * Captures the current state before returning, and writes it as regular files directly in {@code
   * directory}, on any thread. Entries continue to arrive meanwhile. The caller fsyncs and
   * checksums those files. Anything outside them that the snapshot relies on must be durable on
   * completion.
   */
  CompletableFuture<Void> saveSnapshot(Path directory);

  /**
   * Replaces the state with a snapshot that this node or the leader saved. Nothing else is
   * delivered until the result completes. {@code directory} is valid until then. A failure stops
   * the process.
   */
  CompletableFuture<Void> loadSnapshot(Path directory);
}
