package io.lazyrep.replica;

import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.ChangeReport;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineImage;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An engine that stores only its position. Each transaction reports the version that it saw. */
final class FakeEngine implements Engine {
  final List<Integer> batchSizes = new ArrayList<>();
  LogPosition position = LogPosition.START;
  LogPosition incompleteBatchEnd;
  boolean failsApply;
  boolean stallsApply;
  Duration applyDuration = Duration.ZERO;
  boolean hasAbortedTransactions;
  int imageBytes;
  long imageBytesRead;
  int openImageCount;
  private final Scheduler scheduler;

  FakeEngine(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public CompletableFuture<LogPosition> start() {
    return CompletableFuture.completedFuture(position);
  }

  @Override
  public EngineTransaction begin(TransactionStart start, TransactionListener listener) {
    return new EngineTransaction() {
      @Override
      public void run(List<Operation> operations, boolean finish) {
        listener.onComplete(
            new byte[0],
            Completion.of(
                finish ? new Outcome.Finished(null, null, false, false) : new Outcome.Open(false),
                position.version()));
      }

      @Override
      public void commitLocalState(long version) {}

      @Override
      public void cancel() {}

      @Override
      public void abort() {}

      @Override
      public boolean hasEnded() {
        return hasAbortedTransactions;
      }

      @Override
      public void setOutputPaused(boolean paused) {}
    };
  }

  @Override
  public void closeSession(SessionId session) {}

  @Override
  public CompletableFuture<Analysis> analyze(SessionState state, Statement statement) {
    return CompletableFuture.completedFuture(Analysis.UNKNOWN);
  }

  @Override
  public CompletableFuture<Optional<Credentials>> fetchVerifier(String user) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    if (stallsApply) {
      return new CompletableFuture<>();
    }
    return CompletableFuture.runAsync(
        () -> {
          if (failsApply) {
            throw new IllegalStateException("a row is missing");
          }
          incompleteBatchEnd = null;
          batchSizes.add(batch.size());
          position = batch.get(batch.size() - 1).getPosition();
        },
        applyDuration.isZero() ? scheduler : task -> scheduler.schedule(applyDuration, task));
  }

  @Override
  public LogPosition getIncompleteBatchEnd() {
    return incompleteBatchEnd;
  }

  @Override
  public void describeChanges(CommittedWriteset writeset, ChangeReport report) {
    report.addDetail(() -> "version " + writeset.version());
  }

  @Override
  public CompletableFuture<EngineSnapshot> openSnapshot() {
    Map<String, String> checksums = Map.of("version", Long.toString(position.version()));
    return CompletableFuture.completedFuture(() -> CompletableFuture.completedFuture(checksums));
  }

  @Override
  public CompletableFuture<EngineImage> openImage() {
    openImageCount++;
    return CompletableFuture.completedFuture(
        new EngineImage() {
          @Override
          public List<ImageFile> getBaseFiles() {
            return List.of(new ImageFile("data", false, imageBytes));
          }

          @Override
          public CompletableFuture<Void> endBaseCopy() {
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public CompletableFuture<Void> capture() {
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public CompletableFuture<List<ImageFile>> listFinalFiles() {
            return CompletableFuture.completedFuture(List.of());
          }

          @Override
          public byte[] readRange(String path, long offset, int length) {
            imageBytesRead += length;
            return createImageContent(offset, length);
          }

          @Override
          public void close() {
            openImageCount--;
          }
        });
  }

  static byte[] createImageContent(long offset, int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) ((offset + index) % 251);
    }
    return bytes;
  }

  @Override
  public CompletableFuture<Void> stop() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Long getProcessId() {
    return null;
  }

  @Override
  public void close() {}
}
