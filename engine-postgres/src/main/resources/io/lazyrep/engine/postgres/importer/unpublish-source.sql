-- Each step can be repeated. The slot goes first, because it is what can fill the source's disk.
SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = @SLOT@;
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = @SLOT@;

SELECT to_regprocedure('lazyrep_import.get_state()') IS NOT NULL AS is_published \gset
\if :is_published
  DROP PUBLICATION IF EXISTS lazyrep_import;
  SELECT format('SELECT lazyrep_import.set_identity(%L, %L)', c.oid, value)
  FROM jsonb_each_text(lazyrep_import.get_state()) JOIN pg_class c ON c.oid::text = key
  WHERE relreplident = 'f' \gexec
  SELECT NOT lazyrep_import.get_state() ? 'reopening_sql' AS is_open \gset
  \if :is_open
    SELECT format('SELECT lazyrep_import.run_table_ddl(%L)', format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass))
    FROM pg_trigger WHERE tgfoid = to_regprocedure('lazyrep_cutover.refuse_write()') \gexec
    DROP SCHEMA IF EXISTS lazyrep_cutover CASCADE;
  \endif
  DROP SCHEMA lazyrep_import CASCADE;
\endif
