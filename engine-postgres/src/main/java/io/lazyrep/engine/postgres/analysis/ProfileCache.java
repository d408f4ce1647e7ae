package io.lazyrep.engine.postgres.analysis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.sql.StatementShape;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The profiles of recent statements, which tells the repeated ones from those that run once. */
public final class ProfileCache {
  /** A profile, and how often its statement was executed. */
  public static final class Entry {
    public final StatementProfile profile;
    private int executionCount;

    /** Shared by the statements that differ only in their literals. */
    public final ShapeSpeed speed;

    private @Nullable ReturningClause returningClause;
    private String returningText = "";

    private Entry(StatementProfile profile, ShapeSpeed speed) {
      this.profile = profile;
      this.speed = speed;
    }

    /** Returns the text with {@code clause}. */
    public String getReturningText(ReturningClause clause) {
      if (!clause.equals(returningClause)) {
        returningClause = clause;
        returningText = clause.appendTo(profile.statement().text());
      }
      return returningText;
    }

    /** Whether backends should keep it as a prepared statement. */
    public boolean isWorthPreparing() {
      return executionCount > 1 && profile.isReusable();
    }
  }

  private static final int MAX_CHARS = 4 << 20;
  private static final int MAX_NEW_ENTRY_CHARS = 1 << 20;
  private static final int ENTRY_OVERHEAD_CHARS = 256;

  private final Cache<Statement, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARS)
          .<Statement, Entry>weigher((statement, entry) -> countChars(statement))
          .build();

  /** Most statements with literals run once, and an insertion in {@link #entries} costs more. */
  private final Map<Statement, Entry> newEntries = new LinkedHashMap<>();

  private long newEntryChars;

  private final Cache<StatementShape, ShapeSpeed> speeds =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARS)
          .<StatementShape, ShapeSpeed>weigher(
              (shape, speed) -> shape.text().length() + ENTRY_OVERHEAD_CHARS)
          .build();

  /** Returns the entry of each operation's statement, or null where there is none. */
  public @Nullable Entry[] findEntries(List<Operation> operations) {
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
  public static boolean isOneMaintenanceCommand(@Nullable Entry[] entries) {
    return isOneCommand(entries, StatementProfile::runsOutsideTransaction);
  }

  /** Whether the only statement of {@code entries} replaces the role, whatever it was. */
  public static boolean isOneRoleChange(@Nullable Entry[] entries) {
    return isOneCommand(entries, ProfileCache::isRoleChange);
  }

  /** Whether {@code operations} replace the role before they parse or run anything else. */
  public static boolean startsWithRoleChange(
      List<Operation> operations, @Nullable Entry[] entries) {
    for (int index = 0; index < entries.length; index++) {
      Entry entry = entries[index];
      Operation operation = operations.get(index);
      if (entry != null && !isRoleChange(entry.profile)) {
        return false;
      } else if (operation instanceof Operation.Query || operation instanceof Operation.Execute) {
        return true;
      }
    }
    return false;
  }

  private static boolean isRoleChange(StatementProfile profile) {
    SettingChange change = profile.settingChange();
    return change != null && change.name().equals("role") && !change.isFromCurrent();
  }

  private static boolean isOneCommand(
      @Nullable Entry[] entries, Predicate<StatementProfile> predicate) {
    Statement command = null;
    for (Entry entry : entries) {
      if (entry == null) {
        continue;
      }
      if (!predicate.test(entry.profile)
          || (command != null && !command.equals(entry.profile.statement()))) {
        return false;
      }
      command = entry.profile.statement();
    }
    return command != null;
  }

  public static void recordRun(
      @Nullable Entry[] entries, long durationNanos, boolean isOutputLarge) {
    for (Entry entry : entries) {
      if (entry != null) {
        entry.speed.recordRun(durationNanos, isOutputLarge);
      }
    }
  }

  public Entry findEntry(Statement statement) {
    if (statement.text().length() >= StatementProfile.MAX_CACHED_LENGTH) {
      return createEntry(statement);
    }
    Entry entry = entries.getIfPresent(statement);
    if (entry == null) {
      entry = newEntries.get(statement);
    }
    if (entry == null) {
      entry = createEntry(statement);
      addNewEntry(statement, entry);
    }
    return entry;
  }

  private void addNewEntry(Statement statement, Entry entry) {
    newEntries.put(statement, entry);
    newEntryChars += countChars(statement);
    Iterator<Statement> oldest = newEntries.keySet().iterator();
    while (newEntryChars > MAX_NEW_ENTRY_CHARS) {
      newEntryChars -= countChars(oldest.next());
      oldest.remove();
    }
  }

  private static int countChars(Statement statement) {
    return statement.text().length() + ENTRY_OVERHEAD_CHARS;
  }

  private Entry createEntry(Statement statement) {
    StatementProfile profile;
    try {
      profile = StatementProfile.of(statement);
    } catch (RuntimeException | StackOverflowError failure) {
      // It is a function of the text alone, so its failure concerns only this statement.
      throw new SqlErrorException(ExecutionErrors.convertFailure(failure));
    }
    StatementShape shape = profile.shape();
    return new Entry(
        profile, shape == null ? new ShapeSpeed() : speeds.get(shape, key -> new ShapeSpeed()));
  }

  private Entry countExecution(Statement statement) {
    Entry entry = findEntry(statement);
    if (entry.executionCount < 2 && ++entry.executionCount == 2) {
      newEntries.remove(statement);
      newEntryChars -= countChars(statement);
      entries.put(statement, entry);
    }
    return entry;
  }
}
