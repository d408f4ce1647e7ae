-- A superuser's session that began while the database was closed stays read-only, so it is ended. One
-- that is starting holds a lock on the database until it appears in pg_stat_activity.
DO $$
DECLARE
  starting_ids int[] := ARRAY(
    SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = objid
    WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND datname = current_database());
BEGIN
  FOR attempt IN 1..100 LOOP
    EXIT WHEN NOT EXISTS (
      SELECT FROM pg_locks WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND pid = ANY (starting_ids));
    PERFORM pg_sleep(0.01);
  END LOOP;
  PERFORM pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
  WHERE datname = current_database() AND backend_type = 'client backend' AND rolsuper AND backend_start < now()
    AND application_name <> current_setting('application_name');
END $$;
