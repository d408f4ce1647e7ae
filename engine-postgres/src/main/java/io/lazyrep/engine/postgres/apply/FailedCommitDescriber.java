package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.changes.ChangeDescriber;
import io.lazyrep.engine.postgres.changes.Chunks;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.replica.engine.ChangeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Describes a writeset whose apply has failed, including the stored parts of a large transaction.
 */
public final class FailedCommitDescriber {
  private ChangeReport partsReport = new ChangeReport();

  /** The version of the commit record whose parts {@link #partsReport} describes. */
  private long describedVersion;

  private boolean isReportComplete;

  /** Reads the parts that {@code writeset} commits, if any. The future does not fail. */
  public CompletableFuture<Void> readParts(Connector connector, CommittedWriteset writeset) {
    if ((isReportComplete && writeset.version() == describedVersion)
        || !(LargeRecord.decode(writeset.changes()) instanceof LargeRecord.Commit commit)) {
      return CompletableFuture.completedFuture(null);
    }
    ChangeReport report = new ChangeReport();
    return connector
        .connectAsSuperuser(Map.of())
        .thenCompose(
            connection ->
                describeParts(connection, connector.getEventLoop(), commit.largeId(), report)
                    .whenComplete((done, failure) -> connection.close()))
        .handle(
            (done, failure) -> {
              if (failure != null) {
                report.addDetail(
                    () ->
                        "parts of a large transaction that cannot be read: "
                            + Futures.unwrap(failure));
              }
              partsReport = report;
              describedVersion = writeset.version();
              isReportComplete = failure == null;
              return null;
            });
  }

  /** Must follow {@link #readParts} for {@code writeset}. */
  public void describeChanges(CommittedWriteset writeset, ChangeReport report) {
    if (writeset.version() == describedVersion) {
      report.addReport(partsReport);
    }
    ChangeDescriber.describeChanges(writeset.changes(), report);
  }

  private static CompletableFuture<Void> describeParts(
      BackendConnection connection, Executor eventLoop, long largeId, ChangeReport report) {
    List<byte[]> slices = new ArrayList<>();
    Consumer<LargeRecord.Part> describePart =
        part -> {
          slices.add(part.bytes());
          if (part.end() != LargeRecord.End.NOTHING) {
            ChangeDescriber.describeSteps(Chunks.decodeChunk(slices), report);
            slices.clear();
          }
        };
    return PartStore.countOpenParts(connection)
        .thenCompose(
            counts ->
                Futures.forEachInOrder(
                    IntStream.range(0, counts.getOrDefault(largeId, 1)).boxed().toList(),
                    index ->
                        PartStore.readPart(connection, largeId, index)
                            .thenAcceptAsync(describePart)
                            .whenCompleteAsync((done, failure) -> {}, eventLoop)));
  }
}
