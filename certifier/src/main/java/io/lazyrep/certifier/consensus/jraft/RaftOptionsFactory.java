package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.ApplyTaskMode;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroupFactory;
import com.alipay.sofa.jraft.util.concurrent.FixedThreadsExecutorGroup;
import io.lazyrep.certifier.consensus.Consensus;
import java.time.Duration;
import java.util.List;

/** JRaft's settings. The measurements behind them are in journal/consensus.md. */
final class RaftOptionsFactory {
  private static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;

  /** JRaft insists on this group. Responses are handled on the reactors, so it never starts. */
  private static final FixedThreadsExecutorGroup UNUSED_EXECUTORS =
      DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(1, "raft-unused", 16);

  private RaftOptionsFactory() {}

  /** Must precede any other use of JRaft, which reads these properties once. */
  static void setSystemProperties() {
    // The default follows the number of cores.
    System.setProperty("jraft.rpc.closure.threadpool.size.min", "1");
    // The buffer for a snapshot chunk grows by this much, 1 KB by default, with a copy each time.
    System.setProperty("jraft.byte_buf.size", String.valueOf(SNAPSHOT_CHUNK_BYTES));
  }

  static NodeOptions createOptions(
      RaftContext context, RequestSender sender, StateMachine stateMachine) {
    List<PeerId> members = context.getNodeIds().stream().map(PeerIds::toPeerId).toList();
    NodeOptions options = new TransportRpcFactory.Options(sender);
    options.setInitialConf(new Configuration(members));
    options.setFsm(stateMachine);
    options.setServiceFactory(
        new StorageAdapter(context.storage(), members, context::reportFailure));
    options.setSnapshotUri(context.storageConfig().getSnapshotDirectory().toString());
    options.setSnapshotIntervalSecs(0);
    options.setElectionTimeoutMs(context.electionTimeoutMillis());
    // Reads use no lease. It only makes a leader without a quorum step down.
    options.setLeaderLeaseTimeRatio(100);
    options.setApplyTaskMode(ApplyTaskMode.NonBlocking);
    // Heartbeats detect a failed peer. These only end a call that a live peer never answers.
    options.setRpcDefaultTimeout((int) Duration.ofMinutes(1).toMillis());
    options.setRpcInstallSnapshotTimeout((int) Duration.ofHours(1).toMillis());

    options.setRpcProcessorThreadPoolSize(3);
    options.setAppendEntriesExecutors(UNUSED_EXECUTORS);

    RaftOptions raft = options.getRaftOptions();
    raft.setSyncMeta(true);
    raft.setMaxElectionDelayMs(context.electionTimeoutMillis() / 5);
    raft.setDisruptorBufferSize(16 * Consensus.MAX_PENDING_PROPOSALS);
    raft.setMaxReplicatorInflightMsgs(32);
    raft.setMaxAppendBufferSize(4 << 20);
    raft.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
    return options;
  }
}
