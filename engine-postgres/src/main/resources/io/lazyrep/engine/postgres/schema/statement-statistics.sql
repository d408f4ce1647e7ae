-- pg_stat_statements shows what the dispatchers have counted. The server's module is not loaded, because it would count
-- the agent's statements and each attempt, and miss cached reads. See journal/slow-queries.md.

-- Durations are in milliseconds. As in PostgreSQL, the statements of other roles need pg_read_all_stats.
CREATE OR REPLACE VIEW lazyrep_internal.statements AS
SELECT u.oid AS userid, (SELECT oid FROM pg_database WHERE datname = current_database()) AS dbid, true AS toplevel,
  CASE WHEN is_visible THEN queryid END AS queryid,
  CASE WHEN is_visible THEN query ELSE '<insufficient privilege>' END AS query,
  calls, cached_calls, total_exec_time, min_exec_time, max_exec_time, mean_exec_time, stddev_exec_time, rows,
  lazyrep_internal.convert_micros(stats_since) AS stats_since,
  lazyrep_internal.convert_micros(minmax_stats_since) AS minmax_stats_since
FROM jsonb_to_recordset(
    lazyrep_internal.call_dispatchers((SELECT key FROM lazyrep_internal.view_key), 'statements') -> 'statements')
  AS s (login text, queryid bigint, query text, calls bigint, cached_calls bigint, total_exec_time float8,
    min_exec_time float8, max_exec_time float8, mean_exec_time float8, stddev_exec_time float8, rows bigint,
    stats_since bigint, minmax_stats_since bigint)
  LEFT JOIN lazyrep_internal.role_keys u ON role_key = login,
  LATERAL (SELECT pg_has_role('pg_read_all_stats', 'USAGE') OR pg_get_userbyid(u.oid) = current_user) AS access (is_visible);

CREATE OR REPLACE VIEW lazyrep_internal.statements_info AS
SELECT dealloc, lazyrep_internal.convert_micros(stats_reset) AS stats_reset
FROM jsonb_to_record(lazyrep_internal.call_dispatchers((SELECT key FROM lazyrep_internal.view_key), 'statements_info'))
  AS s (dealloc bigint, stats_reset bigint);
GRANT SELECT ON lazyrep_internal.statements, lazyrep_internal.statements_info TO PUBLIC;

-- An id of 0 matches all entries.
CREATE OR REPLACE FUNCTION lazyrep_internal.reset_statements(
  role_id oid DEFAULT 0, database_id oid DEFAULT 0, query_id bigint DEFAULT 0, resets_only_extremes boolean DEFAULT false)
RETURNS timestamptz LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  login text := (SELECT role_key FROM lazyrep_internal.role_keys WHERE oid = role_id);
BEGIN
  IF (role_id = 0 OR login IS NOT NULL)
    AND database_id IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  THEN
    PERFORM lazyrep_internal.call_dispatchers(key, concat_ws(
      ' ', 'statements_reset', query_id, resets_only_extremes, encode(convert_to(login, 'UTF8'), 'hex')))
    FROM lazyrep_internal.view_key;
  END IF;
  RETURN clock_timestamp();
END $$;
REVOKE ALL ON FUNCTION lazyrep_internal.reset_statements FROM PUBLIC;

-- The query of a function of the extension, whose columns depend on its version. What no dispatcher can measure is null,
-- except that the time of planning is 0, as without track_planning.
CREATE OR REPLACE FUNCTION lazyrep_internal.format_statistics_query(routine pg_proc) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE routine.proname
    WHEN 'pg_stat_statements_info' THEN 'SELECT dealloc, stats_reset FROM lazyrep_internal.statements_info'
    WHEN 'pg_stat_statements_reset' THEN format('SELECT lazyrep_internal.reset_statements(%s)',
      (SELECT string_agg('$' || number, ', ' ORDER BY number) FROM generate_series(1, routine.pronargs) number))
    ELSE (
      SELECT format('SELECT %s FROM lazyrep_internal.statements', string_agg(format('(%s)::%s', CASE
          WHEN name = 'query' THEN 'CASE WHEN $1 THEN query END'
          WHEN name ~ '^(total|min|max|mean|stddev)_time$' THEN replace(name, '_time', '_exec_time')
          WHEN name = 'plans' OR name ~ '_plan_time$' THEN '0'
          WHEN name IN (SELECT attname FROM pg_attribute WHERE attrelid = 'lazyrep_internal.statements'::regclass)
            THEN quote_ident(name)
          ELSE 'NULL' END, type_id::regtype), ', ' ORDER BY number))
      FROM unnest(routine.proargnames, routine.proallargtypes, routine.proargmodes)
        WITH ORDINALITY arguments (name, type_id, mode, number)
      WHERE mode = 'o') END
$$;

-- Follows the extension's script, on the origin and in each replay. CREATE OR REPLACE would be captured as DDL.
CREATE OR REPLACE FUNCTION lazyrep_internal.replace_statistics_functions() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  routine pg_proc;
  is_reset boolean;
BEGIN
  FOR routine IN
    SELECT p.* FROM pg_extension e
      JOIN pg_depend ON (refclassid, refobjid, classid, deptype) = (e.tableoid, e.oid, 'pg_proc'::regclass::oid, 'e')
      JOIN pg_proc p ON p.oid = objid
    WHERE extname = 'pg_stat_statements' AND probin IS NOT NULL
  LOOP
    is_reset := routine.proname = 'pg_stat_statements_reset';
    IF is_reset THEN
      -- The superuser's function. pg_dump omits initial privileges.
      routine.proacl := routine.proacl || makeaclitem('pg_database_owner'::regrole, routine.proowner, 'EXECUTE', true);
      UPDATE pg_init_privs SET initprivs = routine.proacl WHERE (classoid, objoid) = ('pg_proc'::regclass::oid, routine.oid);
    END IF;
    UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'), probin = NULL, proparallel = 'u',
      prosrc = lazyrep_internal.format_statistics_query(routine), proconfig = '{"search_path=pg_catalog, pg_temp"}',
      prosecdef = is_reset, proacl = routine.proacl
    WHERE oid = routine.oid;
  END LOOP;
END $$;
REVOKE ALL ON FUNCTION lazyrep_internal.replace_statistics_functions FROM PUBLIC;

-- Its name sorts before those of the triggers that check and capture the command.
DO $$
BEGIN
  IF 'lazyrep_0_statistics' NOT IN (SELECT evtname FROM pg_event_trigger) THEN
    CREATE EVENT TRIGGER lazyrep_0_statistics ON ddl_command_end WHEN TAG IN ('CREATE EXTENSION', 'ALTER EXTENSION')
      EXECUTE FUNCTION lazyrep_internal.replace_statistics_functions();
    ALTER EVENT TRIGGER lazyrep_0_statistics ENABLE ALWAYS;
  END IF;
END $$;
