package io.lazyrep.dispatcher.session;

import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Link;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The lease side of a {@link FakeReplica}. It drains before a grant, and releases nothing. */
final class FakeHome {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final FakeReplica replica;
  private final FakeCertifier certifier;
  private final Map<Long, Runnable> grants = new HashMap<>();
  private long lastDrainId;

  /** The epoch that it believes to hold, or 0. */
  long epoch;

  /** Whether it submits a writeset and then stays silent, as a home does that fails then. */
  boolean crashesAfterSubmission;

  /** Whether its applier stops before the next submission, whose verdict it then never reports. */
  boolean stallsBeforeSubmission;

  boolean canYield;

  /** The refusals of the next Runs under the lease. */
  final Deque<Outcome.LeaseRefused.Reason> refusals = new ArrayDeque<>();

  FakeHome(FakeReplica replica, FakeCertifier certifier) {
    this.replica = replica;
    this.certifier = certifier;
  }

  /** Returns false if {@code request} does not concern the lease. */
  boolean handleRequest(Link<ReplicaResponse> link, ReplicaRequest request) {
    if (request instanceof ReplicaRequest.AcquireHome acquire) {
      if (acquire.previousEpoch() == certifier.lease.epoch()
          && (epoch == 0 || epoch != acquire.previousEpoch())) {
        certifier.nameHome(replica.reactor.getNodeId());
        epoch = certifier.lease.epoch();
      }
      link.send(new ReplicaResponse.HomeNamed(acquire.requestId(), certifier.lease));
    } else if (request instanceof ReplicaRequest.YieldHome yieldRequest) {
      epoch = canYield ? 0 : epoch;
      link.send(new ReplicaResponse.HomeYielded(yieldRequest.requestId(), canYield));
    } else if (request instanceof ReplicaRequest.Run run && run.home() != null) {
      admitRun(link, run);
    } else if (request instanceof ReplicaRequest.Drained drained) {
      grantTables(drained.drainId());
    } else if (request instanceof ReplicaRequest.TryDrain trial) {
      link.send(new ReplicaResponse.DrainTried(trial.requestId(), false));
    } else if (request instanceof ReplicaRequest.Submit submit) {
      submitWriteset(link, submit);
    } else if (request instanceof ReplicaRequest.RollBack rollBack
        && epoch != 0
        && replica.attempts.remove(rollBack.attemptId()) != null) {
      sendOutcome(link, rollBack.attemptId(), new Outcome.RolledBack());
    } else {
      return false;
    }
    return true;
  }

  private void admitRun(Link<ReplicaResponse> link, ReplicaRequest.Run run) {
    FakeAttempt attempt =
        replica.attempts.computeIfAbsent(
            run.attemptId(), id -> new FakeAttempt(replica, link, id, run.start()));
    HomeRequest home = run.home();
    Outcome.LeaseRefused.Reason refusal =
        home.epoch() == epoch ? refusals.poll() : Outcome.LeaseRefused.Reason.NOT_HOME;
    if (refusal != null) {
      if (refusal != Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS) {
        replica.attempts.remove(run.attemptId());
      }
      sendOutcome(link, run.attemptId(), new Outcome.LeaseRefused(refusal));
    } else if (certifier.lease.tables().containsAll(home.leasedTables())) {
      attempt.startRun(run);
    } else {
      long drainId = ++lastDrainId;
      grants.put(
          drainId,
          () -> {
            certifier.setLeasedTables(
                certifier.lease.tables().union(home.leasedTables()),
                home.isBrief() ? home.leasedTables() : TableSet.NONE);
            link.send(new ReplicaResponse.DrainEnded(drainId));
            attempt.startRun(run);
          });
      link.send(
          new ReplicaResponse.DrainRequested(drainId, home.leasedTables(), home.isBrief(), 0));
      replica.reactor.schedule(DRAIN_TIMEOUT, () -> grantTables(drainId));
    }
  }

  private void grantTables(long drainId) {
    Optional.ofNullable(grants.remove(drainId)).ifPresent(Runnable::run);
  }

  private void submitWriteset(Link<ReplicaResponse> link, ReplicaRequest.Submit submit) {
    FakeAttempt attempt = replica.attempts.remove(submit.attemptId());
    if (crashesAfterSubmission || stallsBeforeSubmission) {
      replica.holdApply();
    }
    Verdict verdict = certifier.certifyAtHome(epoch, attempt.createCertify(submit));
    if (crashesAfterSubmission) {
      replica.reactor.crash();
    } else if (!stallsBeforeSubmission) {
      link.send(new ReplicaResponse.Decided(submit.attemptId(), verdict));
      if (attempt.awaitsLocalCommit() && verdict instanceof Verdict.Committed) {
        attempt.resolve();
      }
    }
  }

  private void sendOutcome(Link<ReplicaResponse> link, long attemptId, Outcome outcome) {
    link.send(
        new ReplicaResponse.Done(
            attemptId, new byte[0], Completion.of(outcome, 0), replica.getAppliedVersion(), 0));
  }
}
