package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The thread pool of one JRaft group. After each proposal JRaft submits one task per follower,
 * which builds a request and hands it to the data reactor. Those tasks run on that reactor
 * directly, which saves a thread wake-up for each. All others may block, and get a thread.
 */
public final class RaftWorkers extends ThreadPoolExecutor {
  private static final AtomicInteger GROUP_COUNT = new AtomicInteger();
  private static final String PROPOSAL_THREAD_PREFIX = "JRaft-NodeImpl-Disruptor";

  private final Executor dataReactor;

  /** JRaft keeps pools by group id forever, and peers do not compare group ids. */
  private final String groupId = "certifiers" + GROUP_COUNT.incrementAndGet();

  private RaftWorkers(Executor dataReactor) {
    super(
        0,
        Integer.MAX_VALUE,
        10,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        new DefaultThreadFactory("raft-worker", true));
    this.dataReactor = dataReactor;
  }

  public static RaftWorkers create(Executor dataReactor) {
    RaftWorkers workers = new RaftWorkers(dataReactor);
    ThreadPoolsFactory.registerThreadPool(workers.groupId, workers);
    return workers;
  }

  String getGroupId() {
    return groupId;
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread().getName().startsWith(PROPOSAL_THREAD_PREFIX)) {
      dataReactor.execute(task);
    } else {
      super.execute(task);
    }
  }
}
