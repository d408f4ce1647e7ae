package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the tables of a statement that runs user code, at one schema version.
 *
 * <p><b>Invariant:</b> a prediction has every table that the statement, its routines and its
 * deferred triggers can read, write or lock, under any role and search path. It follows each name
 * to every object that has it. There is no prediction for code whose text need not name its tables,
 * or that locks or changes a whole table. See journal/predicted-footprints.md.
 */
public final class FootprintIndex {
  /** A dispatcher cuts the names of a probe off above this count. */
  private static final int MAX_NAME_COUNT = 4_000;

  private static final int MAX_NAME_BYTES = 63;

  /**
   * Stands for the code that any statement can run, such as that of operators, casts and domains.
   */
  private static final String ANY_STATEMENT = "";

  /** The built-in functions that read the tables which their arguments select. */
  private static final Pattern QUERY_FUNCTIONS =
      Pattern.compile(
          "^(ts_stat|ts_rewrite|currtid2|(query|table|cursor|schema|database)_to_xml.*)$");

  /** The commands besides CREATE and ALTER that lock or change more than rows. */
  private static final Set<String> TABLE_COMMANDS =
      Set.of(
          "analyse",
          "analyze",
          "cluster",
          "comment",
          "drop",
          "grant",
          "lock",
          "reassign",
          "refresh",
          "reindex",
          "revoke",
          "truncate");

  /** After these words, one of those is an ordinary name, such as that of a column. */
  private static final Set<String> NAME_PREFIXES =
      Set.of(
          ",", ".", "(", "=", "and", "as", "by", "from", "into", "join", "on", "or", "select",
          "set", "table", "update", "where");

  /**
   * Returns a name, whether only a write of it counts, and a text with what it then reaches. {@code
   * EXECUTE} stands for anything, and {@code UPDATE} for a write of the other names.
   */
  private static final String LINKS =
      """
      WITH routines AS MATERIALIZED (
        SELECT * FROM pg_proc
        WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)),
      query_functions (pattern) AS (
        SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
        WHERE oid < 16384 AND proname ~ '%s'),
      owners (class_id, object_id, relation_id, needs_write, tree) AS MATERIALIZED (
        SELECT tableoid, oid, ev_class, ev_type <> '1', concat(ev_qual, ev_action) FROM pg_rewrite
          WHERE oid >= 16384
        UNION ALL SELECT tableoid, oid, polrelid, false, concat(polqual, polwithcheck) FROM pg_policy
        UNION ALL SELECT tableoid, oid, tgrelid, true, tgqual::text FROM pg_trigger WHERE NOT tgisinternal
        UNION ALL SELECT tableoid, oid, adrelid, attgenerated = '', adbin::text
          FROM (SELECT tableoid, * FROM pg_attrdef) d JOIN (SELECT attrelid, attnum, attgenerated FROM pg_attribute) a
            ON attrelid = adrelid AND attnum = adnum
        UNION ALL SELECT tableoid, oid, conrelid, false, conbin::text FROM pg_constraint
          WHERE contype = 'c' AND oid >= 16384
        UNION ALL SELECT tableoid, oid, 0, false, typdefaultbin::text FROM pg_type
          WHERE oid >= 16384 AND typdefaultbin IS NOT NULL),
      named_owners (class_id, object_id, name, needs_write, tree) AS MATERIALIZED (
        SELECT class_id, object_id, coalesce((SELECT relname::text FROM pg_class WHERE oid = relation_id), ''),
          needs_write, tree FROM owners
        UNION ALL SELECT 'pg_proc'::regclass::oid, oid, proname::text, false, concat(proargdefaults, prosqlbody)
          FROM routines),
      links (class_id, object_id, target) AS (
        SELECT classid, objid, proname FROM routines r, LATERAL (
          SELECT * FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = r.oid OFFSET 0) d
        UNION SELECT classid, objid, (SELECT relname FROM pg_class WHERE oid = refobjid)
          FROM named_owners, LATERAL (SELECT * FROM pg_depend
            WHERE classid = class_id AND objid = object_id AND refclassid = 'pg_class'::regclass OFFSET 0) d
          WHERE class_id IN ('pg_proc'::regclass, 'pg_rewrite'::regclass, 'pg_policy'::regclass))
      SELECT proname::text, false, CASE
          WHEN lanname IN ('sql', 'plpgsql') THEN prosrc
          WHEN lanname = 'c' AND provolatile = 'i' OR %s THEN ''
          ELSE 'EXECUTE' END
        FROM routines p JOIN pg_language l ON l.oid = prolang
      UNION ALL SELECT name, needs_write, 'EXECUTE' FROM named_owners, query_functions WHERE tree ~ pattern
      UNION ALL SELECT coalesce(name, ''), coalesce(needs_write, false),
          CASE WHEN tree ~ ':commandType [2-5] ' THEN 'UPDATE ' ELSE 'TABLE ' END || quote_ident(target)
            || CASE WHEN strpos(tree, ':hasForUpdate true ') > 0 THEN ' FOR SHARE' ELSE '' END
        FROM links LEFT JOIN named_owners USING (class_id, object_id)
        WHERE class_id <> 'pg_trigger'::regclass OR NOT $1::bool
      """
          .formatted(QUERY_FUNCTIONS.pattern(), SafeFunctions.IS_IN_KNOWN_LIBRARY);

  /**
   * What a statement can reach.
   *
   * @param tables their root names
   * @param takesLocks whether its code, including that of triggers, has a locking clause
   */
  public record Prediction(List<String> tables, boolean takesLocks) {}

  /** A use of every object with {@code name}, which has one char for each UTF-8 byte. */
  private record Use(String name, boolean isWrite) {}

  /** The names in one text, and whether it can write them. */
  private record Code(
      Set<String> names, boolean hasDml, boolean takesLocks, boolean isPredictable) {
    static Code parse(String text, boolean canHaveCommands) {
      CodeWords words = CodeWords.of(text);
      return new Code(
          words.getNames(),
          words.getTraits().contains(CodeWords.Trait.HAS_DML),
          words.getTraits().contains(CodeWords.Trait.TAKES_LOCKS),
          !words.getTraits().contains(CodeWords.Trait.HAS_DYNAMIC_SQL)
              && !words.getTraits().contains(CodeWords.Trait.HAS_UNINDEXED_CODE)
              && !words.getNames().contains("execute")
              // Without standard_conforming_strings, the server ends a string elsewhere.
              && !text.contains("\\'")
              && !(canHaveCommands && hasTableCommand(text))
              // The server truncates a longer name.
              && words.getNames().stream()
                  .noneMatch(
                      name ->
                          name.length() > MAX_NAME_BYTES
                              || QUERY_FUNCTIONS.matcher(name).matches()));
    }

    private static boolean hasTableCommand(String text) {
      List<Token> tokens = SqlLexer.tokenize(text, CodeWords.MAX_TOKEN_COUNT);
      return IntStream.range(0, tokens.size())
          .anyMatch(
              index ->
                  tokens.get(index).type() == Token.Type.WORD
                      && TABLE_COMMANDS.contains(tokens.get(index).value())
                      && (index == 0 || !NAME_PREFIXES.contains(tokens.get(index - 1).value())));
    }
  }

  private record TableUse(String rootName, boolean isWrite) {}

  private final Catalog catalog;
  private final Map<Use, List<String>> textsByUse = new HashMap<>();
  private final Map<String, Code> codeByText = new HashMap<>();
  private final Map<String, List<String>> rootsByName = new HashMap<>();
  private final Map<String, List<String>> namesByRoot = new HashMap<>();

  private FootprintIndex(Catalog catalog, List<Row> links) {
    this.catalog = catalog;
    for (Row link : links) {
      addValue(textsByUse, new Use(readText(link, 0), link.getBoolean(1)), readText(link, 2));
    }
    catalog.forEachTable(
        (TableName table, String rootName) -> {
          String name = WireFormat.encodeUtf8(table.name());
          addValue(rootsByName, name, rootName);
          addValue(namesByRoot, rootName, name);
        });
  }

  /** Reads it on a superuser's {@code connection}. That needs no lock of a client's table. */
  public static CompletableFuture<FootprintIndex> load(
      BackendConnection connection, Catalog catalog) {
    return connection
        .query(LINKS, InjectedFault.SKIP_TRIGGER_FOOTPRINTS.isEnabled())
        .thenApply(result -> new FootprintIndex(catalog, result.rows()));
  }

  /** Returns null if {@code statement} can use any table. */
  public @Nullable Prediction predictFootprint(String statement) {
    Code code = Code.parse(statement, false);
    // The client's encoding need not be UTF-8.
    if (code.names().size() > MAX_NAME_COUNT
        || code.names().stream().anyMatch(name -> !SqlText.isAscii(name) && !isDefined(name))) {
      return null;
    }
    Search search = new Search();
    search.addUse(new Use(ANY_STATEMENT, false));
    return search.addCode(code, false) && search.run()
        ? new Prediction(List.copyOf(search.tables), search.takesLocks)
        : null;
  }

  private boolean isDefined(String name) {
    return rootsByName.containsKey(name) || textsByUse.containsKey(new Use(name, false));
  }

  private static <K> void addValue(Map<K, List<String>> map, K key, String value) {
    map.computeIfAbsent(key, absent -> new ArrayList<>(1)).add(value);
  }

  private static String readText(Row row, int index) {
    return new String(row.getBytes(index), StandardCharsets.ISO_8859_1);
  }

  private final class Search {
    final Set<String> tables = new TreeSet<>();
    boolean takesLocks;
    private final Set<Use> uses = new HashSet<>();
    private final Set<TableUse> tableUses = new HashSet<>();
    private final Deque<Use> pendingUses = new ArrayDeque<>();

    /**
     * Returns false if the code can use any table. Each name in a text with DML counts as written.
     */
    boolean addCode(Code code, boolean isWritten) {
      code.names().forEach(name -> addUse(new Use(name, isWritten || code.hasDml())));
      takesLocks |= code.takesLocks();
      return code.isPredictable();
    }

    private boolean addTexts(Use owner, boolean isWritten) {
      return textsByUse.getOrDefault(owner, List.of()).stream()
          .allMatch(
              text ->
                  // The write of a view is one of its tables.
                  addCode(
                      codeByText.computeIfAbsent(text, key -> Code.parse(key, true)),
                      isWritten && text.startsWith("TABLE ")));
    }

    void addUse(Use use) {
      if (uses.add(use)) {
        pendingUses.add(use);
        addUse(new Use(use.name(), false));
      }
    }

    /** Returns false if the code can use any table. */
    boolean run() {
      while (!pendingUses.isEmpty()) {
        Use use = pendingUses.remove();
        rootsByName
            .getOrDefault(use.name(), List.of())
            .forEach(root -> addTable(root, use.isWrite()));
        if (!addTexts(new Use(use.name(), false), use.isWrite())
            || (use.isWrite() && !addTexts(use, false))) {
          return false;
        }
      }
      return true;
    }

    private void addTable(String rootName, boolean isWrite) {
      if (!tableUses.add(new TableUse(rootName, isWrite))) {
        return;
      }
      tables.add(rootName);
      addMembers(rootName, isWrite);
      if (isWrite) {
        catalog.listLinkedTables(rootName).forEach(linked -> addTable(linked, false));
        catalog.listCascadeTables(rootName).forEach(child -> addMembers(child, true));
      }
    }

    /** Each member of a tree can have triggers and expressions. */
    private void addMembers(String rootName, boolean isWrite) {
      namesByRoot.getOrDefault(rootName, List.of()).forEach(name -> addUse(new Use(name, isWrite)));
    }
  }
}
