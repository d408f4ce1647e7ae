package io.lazyrep.cli.transfer;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.engine.postgres.changes.StatementSummaries;
import java.util.List;
import java.util.StringJoiner;

/** Formats the lines of {@code restore --list}. It must get the versions in order. */
public final class VersionDescriber {
  /** The pseudo-tables of the certifiers are in this schema. */
  private static final String INTERNAL_PREFIX = "lazyrep_internal.";

  private final EngineKind engine;
  private final BackupTimes times;
  private final StatementSummaries summaries = new StatementSummaries();

  public VersionDescriber(EngineKind engine, BackupTimes times) {
    this.engine = engine;
    this.times = times;
  }

  public String describeVersion(CommittedWriteset writeset) {
    StringJoiner line = new StringJoiner(" ");
    line.add(Long.toString(writeset.version()));
    line.add(times.findTime(writeset.version()).map(Object::toString).orElse("-"));
    line.add(classifyVersion(writeset));
    writeset.tables().stream()
        .filter(table -> !table.startsWith(INTERNAL_PREFIX) && ReadLocks.findTable(table) == null)
        .forEach(line::add);
    List<String> statements =
        engine == EngineKind.POSTGRES ? summaries.summarizeVersion(writeset.changes()) : List.of();
    if (!statements.isEmpty()) {
      line.add("-- " + String.join("; ", statements));
    }
    return line.toString();
  }

  private static String classifyVersion(CommittedWriteset writeset) {
    LargeRecord record = LargeRecord.decode(writeset.changes());
    if (record != null && !(record instanceof LargeRecord.Commit)) {
      return "internal";
    }
    return writeset.changesSchema() ? "schema" : "rows";
  }
}
