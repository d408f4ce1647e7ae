-- Opens the source if the import can no longer do so: its session has ended, or the timeout has passed.
-- The backend completes this block also after its client has exited.
DO $watchdog$
DECLARE
  deadline timestamptz := clock_timestamp() + @TIMEOUT_MS@ * interval '1 ms';
  state jsonb;
BEGIN
  WHILE clock_timestamp() < deadline AND EXISTS (SELECT FROM pg_stat_activity WHERE pid = @IMPORT_PID@) LOOP
    -- A transaction sees one state of pg_stat_activity.
    COMMIT;
    PERFORM pg_sleep(0.05);
  END LOOP;
  state := lazyrep_import.lock_state();
  IF state ? 'reopening_sql' AND NOT state ? 'is_cut_over' THEN
    PERFORM lazyrep_import.reopen_database();
    COMMIT;
    EXECUTE @END_READ_ONLY_SESSIONS@;
  END IF;
END $watchdog$
