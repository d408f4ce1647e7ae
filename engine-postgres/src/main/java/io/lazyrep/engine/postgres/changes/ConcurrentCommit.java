package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.sql.ConstraintValidation;
import java.util.regex.Pattern;

/**
 * Recognizes the schema changes that commit beside the running writers of their table: those of
 * index commands with {@code CONCURRENTLY}, and validations. They add no write to any statement.
 */
public final class ConcurrentCommit {
  private static final Pattern AGENT_CALL =
      Pattern.compile(
          "SELECT lazyrep_internal\\.(publish_index|withdraw_index|mark_constraint_valid|require_collations)\\("
              + "|SET LOCAL lazyrep_internal\\.fallible_tables ");

  private ConcurrentCommit() {}

  public static boolean matches(CommittedWriteset change) {
    return change.changes().length <= Changes.MAX_INLINE_BYTES
        && LargeRecord.decode(change.changes()) == null
        && Changes.decode(change.changes()).steps().stream().allMatch(ConcurrentCommit::isAllowed);
  }

  /** Whether the statement {@code text} gives such a change. */
  public static boolean isStatement(String text) {
    return text.startsWith("CALL lazyrep_internal.commit_index_change(")
        || ConstraintValidation.matches(text);
  }

  private static boolean isAllowed(Step step) {
    if (step instanceof Step.Ddl ddl) {
      return ConstraintValidation.matches(ddl.sql());
    } else if (step instanceof Step.AgentStatement statement) {
      return AGENT_CALL.matcher(statement.sql()).lookingAt();
    }
    return step instanceof Step.Confinement || step instanceof Step.Rows;
  }
}
