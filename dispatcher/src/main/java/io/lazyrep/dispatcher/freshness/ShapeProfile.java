package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.rowcache.ReadTemplates;
import org.jspecify.annotations.Nullable;

/**
 * What an event loop has learned about the statements of one shape in one name resolution context.
 */
public final class ShapeProfile {
  /** The schema version of a profile without an analysis. */
  private static final long NO_VERSION = -1;

  private final SpeculationBudget wholeTransactionBudget = new SpeculationBudget();
  private final SpeculationBudget interactiveBudget = new SpeculationBudget();
  private Analysis analysis = Analysis.UNKNOWN;
  private long schemaVersion = NO_VERSION;

  /** The schema version for which {@link #definitionVersion} was computed. */
  private long checkedSchemaVersion = NO_VERSION;

  private long definitionVersion;
  private long usualLatencyNanos;

  private @Nullable HomeProfile homeProfile;
  private final RetryLeases retryLeases = new RetryLeases();

  private @Nullable TransactionProfile transactionProfile;
  private @Nullable ReadTemplates readTemplates;
  boolean isAnalysisPending;

  /** Returns the analysis unless a schema change since has affected it. */
  @Nullable Analysis getAnalysis(VersionVector versions) {
    if (checkedSchemaVersion != versions.getSchemaVersion()) {
      checkedSchemaVersion = versions.getSchemaVersion();
      definitionVersion = versions.getDefinitionVersion(analysis.definitions());
    }
    return definitionVersion <= schemaVersion ? analysis : null;
  }

  /** The last schema change that has affected the result of the last {@link #getAnalysis}. */
  long getDefinitionVersion() {
    return definitionVersion;
  }

  /**
   * {@code newAnalysis} describes {@code newSchemaVersion}, or a later one that barriers have
   * shown.
   */
  void setAnalysis(Analysis newAnalysis, long newSchemaVersion) {
    analysis = newAnalysis;
    schemaVersion = newSchemaVersion;
    checkedSchemaVersion = NO_VERSION;
  }

  /** Returns the profile of the interactive transactions that start with this shape. */
  TransactionProfile getTransactionProfile() {
    if (transactionProfile == null) {
      transactionProfile = new TransactionProfile();
    }
    return transactionProfile;
  }

  public SpeculationBudget getSpeculationBudget(boolean isWholeTransaction) {
    return isWholeTransaction ? wholeTransactionBudget : interactiveBudget;
  }

  /** A moving average of the execution time, or 0 before the first execution. */
  public long getUsualLatencyNanos() {
    return usualLatencyNanos;
  }

  public void recordLatency(long latencyNanos) {
    usualLatencyNanos +=
        usualLatencyNanos == 0 ? latencyNanos : (latencyNanos - usualLatencyNanos) / 8;
  }

  public ReadTemplates getReadTemplates() {
    if (readTemplates == null) {
      readTemplates = new ReadTemplates();
    }
    return readTemplates;
  }

  public HomeProfile getHomeProfile() {
    if (homeProfile == null) {
      homeProfile = new HomeProfile();
    }
    return homeProfile;
  }

  /** For the transactions that start with this statement. */
  public RetryLeases getRetryLeases() {
    return retryLeases;
  }
}
