-- A superuser can still connect to a closed source, and some drivers start each transaction as READ
-- WRITE. The triggers allow writes once the source is open again, so that opening it needs no table's
-- lock. Each step can be repeated.
CREATE SCHEMA IF NOT EXISTS lazyrep_cutover;

CREATE OR REPLACE FUNCTION lazyrep_cutover.refuse_write() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT obj_description(to_regnamespace('lazyrep_import'), 'pg_namespace')::jsonb ? 'reopening_sql' THEN
    RETURN NULL;
  END IF;
  RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to a lazyrep cluster';
END $$;

-- At the end of the command, so that DROP SCHEMA lazyrep_cutover has already removed this trigger.
CREATE OR REPLACE FUNCTION lazyrep_cutover.refuse_ddl() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT obj_description(to_regnamespace('lazyrep_import'), 'pg_namespace')::jsonb ? 'reopening_sql'
    OR current_setting('lazyrep_import.allows_ddl', true) = 'on'
    OR (SELECT bool_and(schema_name = 'pg_temp') FROM pg_event_trigger_ddl_commands())
  THEN
    RETURN;
  END IF;
  RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to a lazyrep cluster';
END $$;

DROP EVENT TRIGGER IF EXISTS lazyrep_cutover;
CREATE EVENT TRIGGER lazyrep_cutover ON ddl_command_end EXECUTE FUNCTION lazyrep_cutover.refuse_ddl();
ALTER EVENT TRIGGER lazyrep_cutover ENABLE ALWAYS;

-- One transaction for each table, because the server's lock table is limited. The next marker flushes
-- these commits. A session that keeps a table locked has connected after the closing, and is ended.
DO $$
DECLARE
  table_id regclass;
BEGIN
  FOR table_id IN
    SELECT DISTINCT coalesce(ancestor, prrelid::regclass)
    FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    LEFT JOIN pg_partition_ancestors(prrelid) ancestor ON true
    WHERE pubname = 'lazyrep_import'
  LOOP
    SET LOCAL lock_timeout = '50ms';
    SET LOCAL synchronous_commit = off;
    SET LOCAL lazyrep_import.keeps_identities = on;
    WHILE lazyrep_import.get_state() ? 'reopening_sql' LOOP
      BEGIN
        EXECUTE format('CREATE OR REPLACE TRIGGER lazyrep_cutover BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s '
          'EXECUTE FUNCTION lazyrep_cutover.refuse_write(); ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER lazyrep_cutover',
          table_id);
        EXIT;
      EXCEPTION WHEN lock_not_available THEN
        PERFORM pg_terminate_backend(pid) FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND relation = table_id AND granted AND pid <> pg_backend_pid()
          AND mode NOT IN ('AccessShareLock', 'RowShareLock') AND lazyrep_import.get_state() ? 'reopening_sql';
      END;
    END LOOP;
    COMMIT;
  END LOOP;
END $$;
