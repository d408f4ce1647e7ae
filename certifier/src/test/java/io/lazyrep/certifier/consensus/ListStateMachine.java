package io.lazyrep.certifier.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps the list of applied values. Tests read it from any thread. */
final class ListStateMachine implements StateMachine {
  private static final String SNAPSHOT_FILE = "values";

  private final List<String> values = new ArrayList<>();
  private volatile boolean isLeader;
  private volatile int loadCount;

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  boolean isLeader() {
    return isLeader;
  }

  int getLoadCount() {
    return loadCount;
  }

  @Override
  public synchronized void applyEntries(List<CommittedEntry> entries) {
    entries.forEach(entry -> values.add(new String(entry.data(), StandardCharsets.UTF_8)));
  }

  @Override
  public void onLeaderStart(long term) {
    isLeader = true;
  }

  @Override
  public void onLeaderStop() {
    isLeader = false;
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(Path directory) {
    try {
      Files.write(directory.resolve(SNAPSHOT_FILE), getValues());
      return CompletableFuture.completedFuture(null);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /** Completes late, so that an entry that is delivered during the load would be lost. */
  @Override
  public CompletableFuture<Void> loadSnapshot(Path directory) {
    return CompletableFuture.runAsync(
        () -> replaceValues(directory.resolve(SNAPSHOT_FILE)),
        CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
  }

  private synchronized void replaceValues(Path file) {
    try {
      values.clear();
      values.addAll(Files.readAllLines(file));
      loadCount = loadCount + 1;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
