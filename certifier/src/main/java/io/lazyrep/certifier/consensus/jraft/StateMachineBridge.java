package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import io.lazyrep.certifier.consensus.CommittedEntry;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.storage.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** JRaft's view of the state machine. Runs on JRaft's state machine thread. */
final class StateMachineBridge extends StateMachineAdapter {
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  private final RaftContext context;
  private final NodeImpl node;
  private final DeliveryQueue deliveries;
  private final LongConsumer leaderStartListener;
  private volatile boolean isNodeInitialized;

  StateMachineBridge(
      RaftContext context,
      NodeImpl node,
      DeliveryQueue deliveries,
      LongConsumer leaderStartListener) {
    this.leaderStartListener = leaderStartListener;
    this.context = context;
    this.node = node;
    this.deliveries = deliveries;
  }

  /** Every later snapshot that is loaded comes from a leader. */
  void onNodeInitialized() {
    isNodeInitialized = true;
  }

  @Override
  public void onApply(Iterator iterator) {
    List<CommittedEntry> batch = new ArrayList<>();
    long batchBytes = 0;
    while (iterator.hasNext()) {
      if (iterator.getIndex() > deliveries.getQueuedIndex()) {
        byte[] data = StorageAdapter.getArray(iterator.getData());
        batch.add(new CommittedEntry(iterator.getIndex(), data));
        batchBytes += data.length;
      }
      iterator.next();
      if (!batch.isEmpty() && (batchBytes >= MAX_BATCH_BYTES || !iterator.hasNext())) {
        try {
          deliveries.addEntries(batch, batchBytes);
        } catch (InterruptedException exception) {
          throw new IllegalStateException("the state machine thread was interrupted", exception);
        }
        batch = new ArrayList<>();
        batchBytes = 0;
      }
    }
  }

  @Override
  public void onLeaderStart(long term) {
    leaderStartListener.accept(term);
    // Nothing is proposed before this event, so the commit index is that of the term's first entry.
    deliveries.addLeaderStart(term, NodeInternals.getCommitIndex(node));
  }

  @Override
  public void onLeaderStop(Status status) {
    super.onLeaderStop(status);
    deliveries.addLeaderStop();
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    if (writer.getCurrentMeta().getLastIncludedIndex() < deliveries.getQueuedIndex()) {
      done.run(new Status(RaftError.EBUSY, "the state machine is ahead of the restarted log"));
      return;
    }
    CompletableFuture.anyOf(
            deliveries.addSnapshotSave(Path.of(writer.getPath())), context.stopped())
        .whenCompleteAsync(
            (result, failure) -> done.run(finishSave(writer, failure)), context.workers());
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    Path directory = Path.of(reader.getPath());
    SnapshotMeta meta;
    try {
      meta = SnapshotManifest.verifyFiles(directory);
    } catch (IOException exception) {
      context.reportFailure(exception);
      return false;
    }
    long index = meta.getLastIncludedIndex();
    if (index > deliveries.getQueuedIndex()) {
      deliveries.loadSnapshot(directory, index);
    }
    context.storage().onSnapshot(new EntryId(meta.getLastIncludedTerm(), index));
    if (isNodeInitialized) {
      // JRaft closes only the reader of its first load. An open reader keeps the files forever.
      Utils.closeQuietly(reader);
    }
    return !context.stopped().isDone();
  }

  @Override
  public void onError(RaftException exception) {
    context.reportFailure(new IOException(exception.getStatus().getErrorMsg(), exception));
  }

  /** A failure leaves the previous snapshot and the log as they are. */
  private Status finishSave(SnapshotWriter writer, @Nullable Throwable failure) {
    if (failure != null || context.stopped().isDone()) {
      return new Status(RaftError.ECANCELED, "%s", failure == null ? "stopped" : failure);
    }
    try {
      SnapshotManifest.addFiles(writer);
    } catch (IOException exception) {
      return new Status(RaftError.ECANCELED, "%s", exception);
    }
    return Status.OK();
  }
}
