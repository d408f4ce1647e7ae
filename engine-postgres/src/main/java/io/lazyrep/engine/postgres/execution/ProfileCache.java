package io.lazyrep.engine.postgres.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.LockingSelect;
import io.lazyrep.engine.postgres.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The profiles of recent statements, which tells the repeated ones from those that run once. */
final class ProfileCache {
  /** A profile, and how often its statement was executed. */
  static final class Entry {
    final StatementProfile profile;
    private int executionCount;

    /** Whether its last run was too long, or its result too large, for a {@link ReadPipeline}. */
    boolean wasExpensive;

    private @Nullable Catalog rewriteCatalog;
    private @Nullable String lockingText;

    private Entry(Statement statement) {
      profile = StatementProfile.of(statement);
    }

    /** Returns the text that also reports the rows that it locks, or null if there is none. */
    @Nullable String findLockingText(Catalog catalog) {
      if (profile.mayHaveLockingClause() && catalog != rewriteCatalog) {
        rewriteCatalog = catalog;
        lockingText = LockingSelect.rewrite(profile.statement().text(), catalog);
      }
      return lockingText;
    }

    /** Whether backends should keep it as a prepared statement. */
    boolean isWorthPreparing() {
      return executionCount > 1 && profile.isReusable();
    }
  }

  private static final int MAX_CHARS = 4 << 20;
  private static final int ENTRY_OVERHEAD_CHARS = 256;

  private final Cache<Statement, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARS)
          .<Statement, Entry>weigher(
              (statement, entry) -> statement.text().length() + ENTRY_OVERHEAD_CHARS)
          .build();

  /** Returns the entry of each operation's statement, or null where there is none. */
  @Nullable Entry[] findEntries(List<Operation> operations) {
    @Nullable Entry[] found = new Entry[operations.size()];
    for (int index = 0; index < found.length; index++) {
      Operation operation = operations.get(index);
      if (operation instanceof Operation.Bind bind) {
        found[index] = countExecution(bind.statement());
      } else if (operation instanceof Operation.Query query) {
        found[index] = countExecution(query.statement());
      } else if (operation instanceof Operation.Parse parse) {
        found[index] = findEntry(parse.statement());
      } else if (operation instanceof Operation.DescribeStatement describe) {
        found[index] = findEntry(describe.statement());
      }
    }
    return found;
  }

  /** Whether {@code entries} name one statement, and that runs outside a transaction block. */
  static boolean isOneMaintenanceCommand(@Nullable Entry[] entries) {
    Statement command = null;
    for (Entry entry : entries) {
      if (entry == null) {
        continue;
      }
      if (!entry.profile.runsOutsideTransaction()
          || (command != null && !command.equals(entry.profile.statement()))) {
        return false;
      }
      command = entry.profile.statement();
    }
    return command != null;
  }

  static void recordCost(@Nullable Entry[] entries, boolean isExpensive) {
    for (Entry entry : entries) {
      if (entry != null) {
        entry.wasExpensive = isExpensive;
      }
    }
  }

  Entry findEntry(Statement statement) {
    return statement.text().length() < StatementProfile.MAX_CACHED_LENGTH
        ? entries.get(statement, Entry::new)
        : new Entry(statement);
  }

  private Entry countExecution(Statement statement) {
    Entry entry = findEntry(statement);
    entry.executionCount = Math.min(2, entry.executionCount + 1);
    return entry;
  }
}
