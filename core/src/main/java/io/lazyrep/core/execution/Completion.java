package io.lazyrep.core.execution;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An outcome with its effects on the session.
 *
 * @param snapshotVersion at most the version of the transaction's snapshot
 * @param reportedParameters the ParameterStatus values that changed. With {@link Outcome.Finished}
 *     they are the values after the commit. The dispatcher reverts them after a rollback.
 * @param variables the new {@link SessionState#variables}, or null if they are unchanged
 */
public record Completion(
    Outcome outcome,
    long snapshotVersion,
    Map<String, String> reportedParameters,
    @Nullable Map<String, String> variables) {
  public static Completion of(Outcome outcome, long snapshotVersion) {
    return new Completion(outcome, snapshotVersion, Map.of(), null);
  }
}
