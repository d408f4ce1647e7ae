package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TableReference;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.pgwire.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves the names of tables as a session would, without a lock or a backend of the pool. */
public final class TableLookup {
  private static final List<String> SETTING_NAMES =
      List.of("search_path", "role", "lock_timeout", "statement_timeout");
  private static final String DEFAULT_SEARCH_PATH = "\"$user\", public";
  private static final Pattern SEARCH_PATH_ENTRY =
      Pattern.compile("\"((?:[^\"]++|\"\")*+)\"|[^,\\s]+");

  /**
   * An index stands for its table. The batch can change its role, so the privileges of every role
   * of the login count.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE login AS (SELECT oid FROM lazyrep_internal.role_keys WHERE role_key = $1::text),
      actor AS (
        SELECT oid, array_replace($3::text[], '$user', rolname::text) AS schemas FROM pg_authid
        WHERE oid = coalesce((SELECT oid FROM pg_authid WHERE rolname = $2::name), (TABLE login))),
      candidates AS (
        SELECT c.oid, nspname, c.relname, c.relowner, nspowner, c.relpersistence,
          rank() OVER (ORDER BY array_position(schemas, nspname::text) NULLS FIRST) AS rank
        FROM actor, pg_class named LEFT JOIN pg_index ON indexrelid = named.oid
          JOIN pg_class c ON c.oid = coalesce(indrelid, named.oid) JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE named.relname = $4::name AND CASE
          WHEN c.relpersistence = 't' THEN $5::boolean AND pg_has_role((TABLE login), c.relowner, 'MEMBER')
          ELSE schemas = '{}' OR schemas = ARRAY[nspname::text]
            OR (nspname = ANY (schemas) AND has_schema_privilege(actor.oid, n.oid, 'USAGE')) END),
      locked AS (
        SELECT oid FROM candidates c
        WHERE rank = 1 AND relpersistence <> 't' AND EXISTS (
          SELECT FROM pg_authid r WHERE pg_has_role((TABLE login), r.oid, 'MEMBER')
            AND (r.oid IN (relowner, nspowner) OR has_any_column_privilege(r.oid, c.oid, 'REFERENCES')
              OR has_table_privilege(r.oid, c.oid, 'UPDATE, DELETE, TRUNCATE, TRIGGER'
                || CASE WHEN current_setting('server_version_num')::int >= 170000 THEN ', MAINTAIN' ELSE '' END)))
        -- The lock of a view covers its relations.
        UNION
        SELECT refobjid FROM locked JOIN pg_class v USING (oid) JOIN pg_rewrite r ON ev_class = v.oid
          JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
        WHERE v.relkind = 'v' AND ev_type = '1' AND refclassid = 'pg_class'::regclass),
      -- A draw takes no lock, so the lock of a sequence must stop the writers that use it by default.
      sequences AS (SELECT oid FROM locked JOIN pg_class USING (oid) WHERE relkind = 'S'),
      stopped AS (
        TABLE locked
        UNION
        SELECT refobjid FROM sequences s JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = s.oid
        WHERE refclassid = 'pg_class'::regclass AND deptype = 'i'
        UNION
        SELECT adrelid FROM sequences s JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = s.oid
          JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid)
      SELECT nspname || '.' || relname FROM stopped JOIN pg_class USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
      """;

  private TableLookup() {}

  /** Reads the settings of a client's open transaction. {@code SHOW} takes no snapshot. */
  public static CompletableFuture<Map<String, String>> readSettings(BackendConnection connection) {
    Map<String, String> settings = new HashMap<>();
    for (String name : SETTING_NAMES) {
      connection
          .enqueue("SHOW " + name)
          .thenAccept(
              result ->
                  settings.put(
                      name,
                      new String(result.getOnlyRow().getBytes(0), StandardCharsets.ISO_8859_1)));
    }
    return connection.sync().thenApply(ignored -> settings);
  }

  /** Implements {@code Engine.resolveTables}. {@code connection} is a superuser's. */
  public static CompletableFuture<List<String>> resolveTables(
      BackendConnection connection,
      ClientSettings settings,
      boolean isPinned,
      List<TableReference> references) {
    List<String> searchPath =
        parseSearchPath(getSetting(settings, "search_path", DEFAULT_SEARCH_PATH));
    List<String> tables = new ArrayList<>();
    for (TableReference reference : references) {
      List<String> schemas = reference.schemas();
      connection.enqueueStreaming(
          QUERY,
          row -> tables.add(row.getString(0)),
          settings.getLogin().user(),
          getSetting(settings, "role", "none"),
          formatArray(schemas == null ? searchPath : schemas),
          reference.name(),
          isPinned && schemas == null);
    }
    return connection.sync().thenApply(ignored -> tables);
  }

  private static String getSetting(ClientSettings settings, String name, String serverDefault) {
    return WireFormat.decodeUtf8(
        settings
            .getValues()
            .getOrDefault(name, settings.getLogin().defaults().getOrDefault(name, serverDefault)));
  }

  private static List<String> parseSearchPath(String value) {
    return SEARCH_PATH_ENTRY
        .matcher(value)
        .results()
        .map(
            entry ->
                entry.group(1) == null
                    ? entry.group().toLowerCase(Locale.ROOT)
                    : entry.group(1).replace("\"\"", "\""))
        .toList();
  }

  private static String formatArray(List<String> elements) {
    return elements.stream()
        .map(element -> '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }
}
