package io.lazyrep.dispatcher.model;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;

/** Tells what a completed batch has changed beside its output. */
public final class ResultEffects {
  private ResultEffects() {}

  /** Whether a result has effects that belong to one session. */
  public static boolean hasSessionEffects(Completion completion) {
    return completion.variables() != null
        || !completion.reportedParameters().isEmpty()
        || (completion.outcome() instanceof Outcome.Finished finished
            && (finished.settings() != null
                || finished.isPinned()
                || (finished.writeset() != null
                    && !finished.writeset().notifications().isEmpty())));
  }

  /** Whether a result writes or changes its session, as a schema change can make a read do. */
  public static boolean hasEffects(Completion completion) {
    return hasSessionEffects(completion)
        || (completion.outcome() instanceof Outcome.Finished finished
            && finished.writeset() != null);
  }
}
