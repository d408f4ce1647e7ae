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
  /** JRaft insists on this group. Responses are handled on the reactors, so it never starts. */
  private static final FixedThreadsExecutorGroup UNUSED_EXECUTORS =
      DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(1, "raft-unused", 16);

  private RaftOptionsFactory() {}

  /** Must precede any other use of JRaft, which sizes its global pool by the number of cores. */
  static void limitThreadPool() {
    System.setProperty("jraft.rpc.closure.threadpool.size.min", "1");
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
    raft.setMaxByteCountPerRpc(1 << 20);
    return options;
  }
}
