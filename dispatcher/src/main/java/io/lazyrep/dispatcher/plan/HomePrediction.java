package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.dispatcher.freshness.HomeProfile;
import io.lazyrep.dispatcher.freshness.SessionAnalyses;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.LeaseTracker;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import org.jspecify.annotations.Nullable;

/** Predicts from earlier transactions whether an interactive one will need the home. */
final class HomePrediction {
  private final LeaseTracker leases;
  private final SessionContext session;

  /** That of the first statement of the transaction, which learns from its end. */
  private @Nullable HomeProfile firstProfile;

  /** That of its first statement which is no deterministic read, and so may prevent a move. */
  private @Nullable HomeProfile effectProfile;

  private boolean isPredicted;

  HomePrediction(LeaseTracker leases, SessionContext session) {
    this.leases = leases;
    this.session = session;
  }

  boolean isPredicted() {
    return isPredicted;
  }

  /**
   * A move can fail, so a transaction that may need the home goes there before its first write. It
   * starts there if its first statement is no deterministic read, if most of its kind need the
   * home, or if that has a lease and is almost idle.
   */
  void addBatch(Batch batch, boolean isFirst) {
    if (effectProfile != null) {
      return;
    }
    SessionAnalyses analyses = session.getAnalyses();
    ReplicaConnection home = leases.findHome();
    boolean mayNeedHome =
        isFirst
            && (session.takeHomePreference()
                || (home != null && home.isAlmostIdle() && !leases.getLease().tables().isEmpty()));
    for (ParsedStatement statement : batch.getStatements()) {
      ShapeProfile shape = analyses.findProfile(statement);
      if (shape == null) {
        continue;
      }
      if (isFirst && firstProfile == null) {
        firstProfile = shape.getHomeProfile();
        mayNeedHome |= firstProfile.startsAtHome();
      }
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null || !analysis.isDeterministic()) {
        effectProfile = shape.getHomeProfile();
        mayNeedHome |=
            effectProfile.mayNeedHome() && firstProfile != null && firstProfile.mayNeedHome();
        break;
      }
    }
    isPredicted |= mayNeedHome && home != null;
  }

  void recordFailedMove() {
    session.setHomePreference();
    if (firstProfile != null) {
      firstProfile.recordFailedMove();
    }
  }

  /** Idempotent. */
  void recordEnd(boolean neededHome) {
    if (firstProfile != null) {
      firstProfile.recordEnd(neededHome);
    }
    if (effectProfile != null && effectProfile != firstProfile) {
      effectProfile.recordEnd(neededHome);
    }
    firstProfile = null;
    effectProfile = null;
  }
}
