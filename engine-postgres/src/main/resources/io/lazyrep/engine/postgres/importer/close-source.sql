-- The connection limit stops every role but superusers, whose transactions become read-only. The
-- backend of watch-closure.sql must have received its statement first.
DO $$
DECLARE
  prefix text := format('ALTER DATABASE %I ', current_database());
BEGIN
  WHILE EXISTS (SELECT FROM pg_stat_activity WHERE pid = @WATCHDOG_PID@ AND state = 'idle') LOOP
    PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
  END LOOP;
  PERFORM lazyrep_import.update_state('reopening_sql', concat(prefix, 'CONNECTION LIMIT ', datconnlimit, '; ', prefix,
    coalesce((
      SELECT 'SET ' || setting FROM pg_db_role_setting, unnest(setconfig) setting
      WHERE setdatabase = d.oid AND setrole = 0 AND starts_with(setting, 'default_transaction_read_only=')),
      'RESET default_transaction_read_only'), ';'))
  FROM pg_database d WHERE datname = current_database() AND NOT lazyrep_import.get_state() ? 'reopening_sql';
  EXECUTE prefix || 'CONNECTION LIMIT 0';
  EXECUTE prefix || 'SET default_transaction_read_only = on';
END $$;

-- A session that is starting may have read the old settings. It holds a lock on the database until
-- it appears in pg_stat_activity, so the locks are read first.
DO $$
DECLARE
  process_ids int[] := ARRAY(
    SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = objid
    WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND datname = current_database());
BEGIN
  process_ids := array_remove(process_ids || ARRAY(
    SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'),
    pg_backend_pid());
  process_ids := array_remove(process_ids, @WATCHDOG_PID@);
  -- The function returns false once the process has exited.
  WHILE process_ids <> '{}' LOOP
    process_ids := ARRAY(SELECT pid FROM unnest(process_ids) pid WHERE pg_terminate_backend(pid));
    PERFORM pg_sleep(0.01);
  END LOOP;
END $$;
