package io.lazyrep.engine.postgres.schema;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Chunks;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the locale of a database in its log, where each schema change records it. */
public final class LocaleFinder {
  /** See describe_collations in collations.sql. */
  private static final Pattern REQUIRED_LOCALE =
      Pattern.compile(
          "SELECT lazyrep_internal\\.require_collations\\(.*[{ ]\"the database locale\": \"([^\"]+) and ([^\"]+)\"");

  private final Map<Long, List<byte[]>> slicesByLargeId = new HashMap<>();
  private @Nullable DatabaseLocale locale;

  /** Takes the {@code changes} of each writeset, in order from the first version. */
  public void addChanges(byte[] changes) {
    if (locale == null) {
      Changes.decode(changes).steps().forEach(this::addStep);
    }
  }

  /** Returns nothing before the first schema change. */
  public Optional<DatabaseLocale> getLocale() {
    return Optional.ofNullable(locale);
  }

  private void addStep(Step step) {
    if (step instanceof Step.AgentStatement statement) {
      Matcher matcher = REQUIRED_LOCALE.matcher(statement.sql());
      if (matcher.lookingAt()) {
        locale = new DatabaseLocale(matcher.group(1), matcher.group(2));
      }
    } else if (step instanceof Step.Large large) {
      addLargeRecord(large.record());
    }
  }

  private void addLargeRecord(LargeRecord record) {
    if (record instanceof LargeRecord.Commit commit) {
      addChanges(commit.changes());
    } else if (record instanceof LargeRecord.Part part) {
      List<byte[]> slices =
          slicesByLargeId.computeIfAbsent(part.largeId(), id -> new ArrayList<>());
      slices.add(part.bytes());
      if (part.end() != LargeRecord.End.NOTHING) {
        Chunks.decodeChunk(slices).forEach(this::addStep);
        slices.clear();
      }
    }
  }
}
