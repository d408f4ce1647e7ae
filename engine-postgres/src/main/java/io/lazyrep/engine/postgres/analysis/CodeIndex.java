package io.lazyrep.engine.postgres.analysis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.StatementKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The views and routines of one schema version, by their unqualified names. It finds what a
 * statement can reach through them. A name stands for every object that has it.
 */
public final class CodeIndex {
  /**
   * What a statement can reach.
   *
   * @param sequenceOids the shared sequences whose storage it can read
   * @param settingNames the parameters that it can read with {@code current_setting}
   * @param readsAddress whether a view, a routine or a {@code DO} block in it uses {@code ctid}
   * @param hasForeignAddress whether it has a {@code tid} that is a literal, computed or stored
   * @param executesData whether data can supply a condition of its or a trigger's dynamic SQL
   * @param mayWrite whether it or the code that it names has DML or dynamic SQL
   * @param constraintCommands those that its routines or any trigger can run
   * @param hasConstraintTrigger whether the schema has such a trigger, or it can create one
   * @param takesLocks whether it or the code that it names has a locking clause or {@code LOCK
   *     TABLE}, or whether a trigger can run {@code NOWAIT} or {@code SKIP LOCKED}
   * @param showsAllSettings whether it or a routine that it names has {@code SHOW ALL}
   */
  public record Reach(
      Set<Long> sequenceOids,
      Set<String> settingNames,
      boolean readsAddress,
      boolean hasForeignAddress,
      boolean executesData,
      boolean mayWrite,
      Set<ConstraintCommand> constraintCommands,
      boolean hasConstraintTrigger,
      boolean takesLocks,
      boolean showsAllSettings,
      LockUse lockUse) {
    /** A read-only transaction cannot lock a row. */
    public boolean takesLocks(boolean isReadOnly) {
      return takesLocks && (!isReadOnly || lockUse.locksTable());
    }

    /** Whether it, the code that it names, a trigger or dynamic SQL can run a locking clause. */
    public boolean mayReachLockingClause() {
      return takesLocks || executesData || lockUse.mayFireLockingCode();
    }

    /** A read-only transaction fires no trigger. */
    public boolean mayFireLockingCode(boolean isReadOnly) {
      return !isReadOnly && lockUse.mayFireLockingCode();
    }
  }

  /** The components of {@link Reach} with these names, for one statement of a routine. */
  public record AddressUse(boolean readsAddress, boolean hasForeignAddress) {}

  /**
   * What the code that a statement can reach does with locks.
   *
   * @param mayLockRows whether it or the code that it names can write or lock a row
   * @param mayFireLockingCode whether it can write, and any trigger or other implicit code in the
   *     schema has a locking clause or {@code LOCK TABLE}
   * @param executesData whether data can supply dynamic SQL of the code that it names
   * @param mayShareKeys whether it can reach {@code FOR KEY SHARE}
   * @param mayChangeRows whether it can update or delete a row, and so fire a trigger that skips it
   * @param mayUpsertConditionally whether it can reach {@code ON CONFLICT DO UPDATE ... WHERE}
   */
  public record LockUse(
      boolean catchesLockTimeout,
      boolean namesLockTimeout,
      boolean locksTable,
      boolean mayLockRows,
      boolean mayFireLockingCode,
      boolean executesData,
      boolean mayShareKeys,
      boolean mayChangeRows,
      boolean mayUpsertConditionally) {}

  /**
   * Returns a name and a text that it stands for. The empty name stands for the routines that a
   * statement can run without naming them, such as those of triggers, policies and operators.
   */
  private static final String DEFINITIONS =
      """
      SELECT proname::text, concat(
        CASE WHEN lanname NOT IN ('sql', 'plpgsql') THEN 'EXCEPTION WHEN OTHERS; FOR SHARE; LOCK;' END,
        CASE WHEN proconfig::text ~ '[{,"]lock_timeout=' THEN 'lock_timeout;' END,
        (SELECT string_agg(format('%I tid;', name), ' ')
          FROM unnest(proargnames, coalesce(proallargtypes, proargtypes::oid[])) arguments (name, type_id)
          WHERE name <> '' AND type_id IN ('tid'::regtype, 'tid[]'::regtype)),
        coalesce(pg_get_function_sqlbody(p.oid), prosrc))
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
        AND pronamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)
      UNION ALL
      SELECT v.relname::text, concat_ws(' ', 'FROM',
        CASE WHEN strpos(ev_action::text, ':funcid ' || 'pg_sequence_last_value'::regproc::oid || ' ') > 0
          THEN 'pg_sequences' END,
        CASE WHEN ev_action::text ~ ':waitPolicy [12] ' THEN 'NOWAIT' END,
        CASE WHEN strpos(ev_action::text, ':hasForUpdate true ') > 0 THEN 'FOR SHARE' END,
        CASE WHEN strpos(ev_action::text, ':strength 1 ') > 0 THEN 'FOR KEY SHARE' END,
        (SELECT string_agg(DISTINCT concat_ws(' ',
           CASE WHEN refobjsubid = -1 THEN 'ctid' END,
           CASE refclassid
             WHEN 'pg_proc'::regclass THEN (SELECT quote_ident(proname) FROM pg_proc WHERE oid = refobjid)
             WHEN 'pg_class'::regclass THEN (SELECT quote_ident(relname) FROM pg_class WHERE oid = refobjid)
           END), ' ')
         FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid))
      FROM pg_rewrite r,
        LATERAL (SELECT relname FROM lazyrep_internal.user_relations WHERE oid = ev_class OFFSET 0) v
      WHERE r.oid >= 16384
      UNION ALL
      SELECT (SELECT relname::text FROM pg_class WHERE oid = polrelid),
        CASE WHEN strpos(tree, ':strength 1 ') > 0 THEN 'FOR KEY SHARE' ELSE 'FOR SHARE' END
      FROM pg_policy, concat(polqual, polwithcheck) tree WHERE strpos(tree, ':hasForUpdate true ') > 0
      UNION ALL
      -- A column of a document can have such a type.
      SELECT typname::text, '(address tid)' FROM pg_type
      WHERE oid >= 16384 AND CASE WHEN typtype = 'd' OR (typtype = 'c' AND EXISTS (
          SELECT FROM pg_class c WHERE c.oid = typrelid AND relkind = 'c'))
        THEN lazyrep_internal.contains_address(oid) END
      UNION ALL
      -- OFFSET keeps the search away from the agent's functions, on which every table depends.
      SELECT '', quote_ident(proname) FROM (
        SELECT oid, proname FROM pg_proc
        WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM lazyrep_internal.user_schemas) OFFSET 0) p
      WHERE EXISTS (SELECT FROM pg_depend
        WHERE refclassid = 'pg_proc'::regclass AND refobjid = p.oid
          AND classid <> 'pg_rewrite'::regclass OFFSET 0)
      """;

  /** Likewise, for what tables add. It scans the triggers and the columns of all of them. */
  private static final String TABLE_DEFINITIONS =
      """
      SELECT '', 'CONSTRAINT TRIGGER' WHERE EXISTS (TABLE lazyrep_internal.deferrable_triggers)
      UNION ALL
      SELECT relname::text, 'NULL::tid' FROM lazyrep_internal.user_relations
      WHERE relkind IN ('r', 'p', 'm') AND oid IN (
        SELECT attrelid FROM pg_attribute
        WHERE attrelid >= 16384 AND attnum > 0 AND lazyrep_internal.contains_address(atttypid))
      """;

  private static final String SEQUENCES =
      """
      SELECT relname::text, sequence_id::int8
      FROM lazyrep_internal.sequences JOIN pg_class ON oid = sequence_id
      """;

  private static final int MAX_CACHED_CHARS = 1 << 20;
  private static final int ENTRY_OVERHEAD_CHARS = 256;

  private final Map<String, List<String>> textsByName = new HashMap<>();
  private final Map<String, List<CodeWords>> wordsByName = new HashMap<>();
  private final Map<String, List<Long>> sequenceOidsByName;
  private final List<Row> tableDefinitions;
  private @Nullable Search implicitCode;
  private final Cache<String, Reach> results =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARS)
          .<String, Reach>weigher(
              (text, reach) -> text.length() + reach.sequenceOids().size() + ENTRY_OVERHEAD_CHARS)
          .build();

  private CodeIndex(
      List<Row> definitions,
      List<Row> tableDefinitions,
      Map<String, List<Long>> sequenceOidsByName) {
    this.tableDefinitions = tableDefinitions;
    this.sequenceOidsByName = sequenceOidsByName;
    Stream.concat(definitions.stream(), tableDefinitions.stream())
        .forEach(
            row ->
                textsByName
                    .computeIfAbsent(readText(row, 0), name -> new ArrayList<>(1))
                    .add(readText(row, 1)));
  }

  /** Adds its queries to the segment of a superuser's {@code connection}. */
  static CompletableFuture<CodeIndex> enqueueLoad(BackendConnection connection) {
    var definitions = connection.enqueue(DEFINITIONS);
    var tableDefinitions = connection.enqueue(TABLE_DEFINITIONS);
    return connection
        .enqueue(SEQUENCES)
        .thenApply(
            sequences -> {
              Map<String, List<Long>> oidsByName = new HashMap<>();
              for (Row row : sequences.rows()) {
                oidsByName
                    .computeIfAbsent(readText(row, 0), name -> new ArrayList<>(1))
                    .add(row.getLong(1));
              }
              return new CodeIndex(
                  definitions.join().rows(), tableDefinitions.join().rows(), oidsByName);
            });
  }

  /** Like {@link #enqueueLoad}, after a schema change and {@link #updateSequences}. */
  CompletableFuture<CodeIndex> enqueueReload(
      BackendConnection connection, RelationChanges changes) {
    CompletableFuture<List<Row>> tableRows =
        changes.affectsAddressesOrDeferrableTriggers()
            ? connection.enqueue(TABLE_DEFINITIONS).thenApply(result -> result.rows())
            : CompletableFuture.completedFuture(tableDefinitions);
    return connection
        .enqueue(DEFINITIONS)
        .thenCombine(
            tableRows,
            (definitions, rows) -> new CodeIndex(definitions.rows(), rows, sequenceOidsByName));
  }

  /** Follows a schema change. */
  void updateSequences(RelationChanges changes) {
    Map<Long, String> oldSequences = changes.listOldSequences();
    Map<Long, String> newSequences = changes.listNewSequences();
    if (oldSequences.equals(newSequences)) {
      return;
    }
    oldSequences.forEach(
        (oid, name) ->
            sequenceOidsByName.computeIfPresent(
                WireFormat.encodeUtf8(name),
                (key, oids) -> {
                  oids.remove(oid);
                  return oids.isEmpty() ? null : oids;
                }));
    newSequences.forEach(
        (oid, name) ->
            sequenceOidsByName
                .computeIfAbsent(WireFormat.encodeUtf8(name), key -> new ArrayList<>(1))
                .add(oid));
    implicitCode = null;
    results.invalidateAll();
  }

  /** {@code preparedText} is what an {@code EXECUTE} runs, and otherwise the statement's text. */
  public Reach findReach(StatementProfile profile, String preparedText) {
    String text = profile.statement().text();
    return text.length() < StatementProfile.MAX_CACHED_LENGTH && text.equals(preparedText)
        ? results.get(text, key -> computeReach(profile, text))
        : computeReach(profile, preparedText);
  }

  /** Another statement of the routine can select the {@code ctid} that {@code text} compares. */
  public AddressUse findAddressUse(String text) {
    Search search = new Search();
    search.addCode(CodeWords.of(text), true);
    search.run();
    return new AddressUse(search.readsAddress, search.makesAddress());
  }

  /** Whether {@code text}, which a routine runs, or the code that it names can take a lock. */
  public boolean mayTakeLocks(String text) {
    Search search = new Search();
    search.addCode(CodeWords.of(text), true);
    search.run();
    return search.traits.contains(CodeWords.Trait.TAKES_LOCKS);
  }

  /** Returns the sequences whose storage {@code text}, which a routine runs, can read. */
  public Collection<Long> findSequenceOids(String text) {
    Search search = new Search();
    search.addCode(CodeWords.of(text), true);
    search.run();
    return search.listSequenceOids();
  }

  private Reach computeReach(StatementProfile profile, String preparedText) {
    String text = profile.statement().text();
    Search search = new Search();
    switch (profile.kind()) {
      case PROCEDURAL -> search.addCode(CodeWords.ofDefinition(text), true);
      case DDL -> search.addCode(CodeWords.ofDefinition(text), false);
      default -> search.addCode(CodeWords.of(text), false);
    }
    if (!text.equals(preparedText)) {
      search.addCode(CodeWords.of(preparedText), true);
    }
    search.run();
    if (implicitCode == null) {
      implicitCode = new Search();
      implicitCode.pendingNames.add("");
      implicitCode.run();
    }
    Set<Long> sequenceOids = new HashSet<>(search.listSequenceOids());
    sequenceOids.addAll(implicitCode.listSequenceOids());
    boolean hasForeignAddress =
        search.makesAddress()
            || (search.traits.contains(CodeWords.Trait.COMPARES_ADDRESS)
                && !search.traits.contains(CodeWords.Trait.SELECTS_ADDRESS));
    boolean mayWrite = search.traits.contains(CodeWords.Trait.HAS_DML) || search.hasDynamicSql();
    // FootprintIndex decides which statements reach a trigger's other locks.
    boolean takesLocks =
        search.traits.contains(CodeWords.Trait.TAKES_LOCKS)
            || (mayWrite && implicitCode.traits.contains(CodeWords.Trait.OBSERVES_LOCKS));
    boolean mayLockRows =
        mayWrite || takesLocks || search.traits.contains(CodeWords.Trait.HAS_UNINDEXED_CODE);
    boolean showsAllSettings = search.traits.contains(CodeWords.Trait.SHOWS_ALL_SETTINGS);
    boolean namedCodeExecutesData = search.traits.contains(CodeWords.Trait.EXECUTES_DATA);
    search.traits.addAll(implicitCode.traits);
    boolean hasUnreadCode =
        search.hasDynamicSql() || search.traits.contains(CodeWords.Trait.HAS_UNINDEXED_CODE);
    if (profile.kind() != StatementKind.SET && profile.kind() != StatementKind.SHOW) {
      search.settingNames.addAll(implicitCode.settingNames);
    }
    Set<ConstraintCommand> constraintCommands = new HashSet<>(implicitCode.constraintCommands);
    if (profile.kind() != StatementKind.SET) {
      constraintCommands.addAll(search.constraintCommands);
    }
    // Another string can supply the mode of an incomplete command.
    if (search.traits.contains(CodeWords.Trait.NAMES_IMMEDIATE_MODE)
        && profile.kind() != StatementKind.SET
        && constraintCommands.contains(new ConstraintCommand(ConstraintCommand.UNKNOWN, true))) {
      constraintCommands.add(new ConstraintCommand(ConstraintCommand.UNKNOWN, false));
    }
    return new Reach(
        Set.copyOf(sequenceOids),
        Set.copyOf(search.settingNames),
        search.readsAddress,
        hasForeignAddress,
        search.traits.contains(CodeWords.Trait.EXECUTES_DATA),
        mayWrite,
        Set.copyOf(constraintCommands),
        search.traits.contains(CodeWords.Trait.DEFINES_CONSTRAINT_TRIGGER),
        takesLocks,
        showsAllSettings,
        new LockUse(
            search.traits.contains(CodeWords.Trait.CATCHES_LOCK_TIMEOUT),
            search.traits.contains(CodeWords.Trait.NAMES_LOCK_TIMEOUT),
            search.traits.contains(CodeWords.Trait.LOCKS_TABLE),
            mayLockRows,
            mayWrite && implicitCode.traits.contains(CodeWords.Trait.TAKES_LOCKS),
            namedCodeExecutesData,
            search.traits.contains(CodeWords.Trait.SHARES_KEYS),
            mayLockRows && (hasUnreadCode || search.traits.contains(CodeWords.Trait.CHANGES_ROWS)),
            mayLockRows
                && (hasUnreadCode
                    || search.traits.contains(CodeWords.Trait.HAS_CONDITIONAL_UPSERT))));
  }

  private static String readText(Row row, int index) {
    return new String(row.getBytes(index), StandardCharsets.ISO_8859_1);
  }

  /** Follows names. The strings of all code that it has found count once any has dynamic SQL. */
  private final class Search {
    final Set<CodeWords.Trait> traits = EnumSet.noneOf(CodeWords.Trait.class);
    final Deque<String> pendingNames = new ArrayDeque<>();
    final Set<String> settingNames = new HashSet<>();
    final Set<ConstraintCommand> constraintCommands = new HashSet<>(0);
    boolean readsAddress;

    private final Set<String> visitedNames = new HashSet<>();
    private final Deque<CodeWords> pendingStrings = new ArrayDeque<>();
    private final Set<Long> sequenceOids = new HashSet<>();

    void addCode(CodeWords code, boolean isIndirect) {
      traits.addAll(code.getTraits());
      settingNames.addAll(code.getSettingNames());
      constraintCommands.addAll(code.getConstraintCommands());
      readsAddress |= isIndirect && code.getNames().contains("ctid");
      pendingNames.addAll(code.getNames());
      if (code.hasStrings()) {
        pendingStrings.add(code);
      }
    }

    void run() {
      while (true) {
        if (!pendingNames.isEmpty()) {
          visitName(pendingNames.remove());
        } else if (hasDynamicSql() && !pendingStrings.isEmpty()) {
          addCode(pendingStrings.remove().getWordsOfStrings(), true);
        } else {
          return;
        }
      }
    }

    Collection<Long> listSequenceOids() {
      boolean readsAny =
          traits.contains(CodeWords.Trait.READS_ANY_SEQUENCE)
              || (hasDynamicSql() && traits.contains(CodeWords.Trait.NAMES_SEQUENCE_COLUMN));
      return readsAny
          ? sequenceOidsByName.values().stream().flatMap(List::stream).toList()
          : sequenceOids;
    }

    private boolean makesAddress() {
      return traits.contains(CodeWords.Trait.MAKES_ADDRESS)
          || (traits.contains(CodeWords.Trait.SPLICES_ADDRESS) && hasDynamicSql())
          || (traits.contains(CodeWords.Trait.PARSES_DOCUMENT)
              && traits.contains(CodeWords.Trait.DECLARES_ADDRESS_COLUMN));
    }

    private boolean hasDynamicSql() {
      return traits.contains(CodeWords.Trait.HAS_DYNAMIC_SQL);
    }

    private void visitName(String name) {
      List<String> texts = textsByName.get(name);
      sequenceOids.addAll(sequenceOidsByName.getOrDefault(name, List.of()));
      if (texts != null && visitedNames.add(name)) {
        wordsByName
            .computeIfAbsent(name, key -> texts.stream().map(CodeWords::of).toList())
            .forEach(code -> addCode(code, true));
      }
    }
  }
}
