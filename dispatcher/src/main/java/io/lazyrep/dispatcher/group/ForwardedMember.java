package io.lazyrep.dispatcher.group;

import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.contention.GroupMembership;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.QueuedBatch;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A statement that joins the groups of another event loop, the owner. There a proxy with its own
 * session and transaction stands for it, so the loops share only the batch and the result.
 */
public final class ForwardedMember implements GroupMembership {
  private final Scheduler origin;
  private final StatementGrouper owner;
  private final QueuedBatch member;

  /** Confined to the owner. */
  private final Transaction proxy = new Transaction();

  public ForwardedMember(Scheduler origin, StatementGrouper owner, QueuedBatch member) {
    this.origin = origin;
    this.owner = owner;
    this.member = member;
  }

  /** {@code enqueue} gets the proxy, on the owner's loop. */
  public void start(Consumer<QueuedBatch> enqueue) {
    SessionState state = member.session().getState();
    proxy.contention.setAnalyzedSchemaVersion(
        member.transaction().contention.getAnalyzedSchemaVersion());
    member.transaction().contention.enterQueue(this);
    ClusterAccess cluster = owner.getCluster();
    cluster
        .scheduler()
        .execute(
            () -> {
              SessionContext session =
                  new SessionContext(
                      cluster, owner, state, Map.of(), 0, new SessionGuard(this::failMember));
              session.getCommits().addMember(member.session().getCommits());
              enqueue.accept(
                  new QueuedBatch(
                      session,
                      proxy,
                      member.batch(),
                      true,
                      new ProxyListener(session),
                      () -> runAtOrigin(member.runAlone()),
                      () -> origin.execute(member.suspendGrouping()),
                      () -> {}));
            });
  }

  @Override
  public void cancel() {
    owner.getCluster().scheduler().execute(() -> proxy.contention.cancelInQueue());
  }

  @Override
  public void remove() {

    owner.getCluster().scheduler().execute(() -> proxy.contention.abandonQueue());
  }

  private void failMember(RuntimeException cause) {
    origin.execute(() -> member.session().getGuard().failSession(cause));
  }

  /** Drops {@code action} if the client has gone. */
  private void runAtOrigin(Runnable action) {
    origin.execute(
        () -> {
          if (member.transaction().contention.leaveQueue()) {
            member.session().getGuard().execute(action);
          }
        });
  }

  /** A group passes a member's whole output, and then its outcome. */
  private final class ProxyListener implements ResultListener {
    private final SessionContext session;
    private byte[] output = new byte[0];

    ProxyListener(SessionContext session) {
      this.session = session;
    }

    @Override
    public void onOutput(byte[] messages) {
      output = messages;
    }

    @Override
    public void onCommitted(boolean isUpdate) {
      String replicaId = session.getLastReplicaId();
      deliver(
          () -> {
            member.transaction().markExternalResult();
            member.session().setLastReplicaId(replicaId);
            member.listener().onCommitted(isUpdate);
          });
    }

    @Override
    public void onFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
      deliver(() -> member.listener().onFailure(sqlState, errorResponse, isCommitFailure));
    }

    @Override
    public void awaitClient(Runnable callback) {
      throw new IllegalStateException("a group streams no output");
    }

    @Override
    public void onOpen(boolean expectsCopyData) {
      throw new IllegalStateException("a group always finishes");
    }

    private void deliver(Runnable outcome) {
      byte[] messages = output;
      runAtOrigin(
          () -> {
            member.endExecution().run();
            member.listener().onOutput(messages);
            outcome.run();
          });
    }
  }
}
