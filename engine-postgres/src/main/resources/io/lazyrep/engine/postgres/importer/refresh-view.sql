-- Refreshes the materialized view whose SQL name is in the variable view_name. An input that is
-- unpopulated gets rows only within this transaction. The error identifies it, because pg_depend
-- omits what a function reads.
RESET ALL;
SET session_replication_role = replica;
SET lc_messages = 'C';
-- The caller reads this transaction's locks, which omit those of parallel workers.
SET max_parallel_workers_per_gather = 0;
SET lazyrep_import.view_name = :'view_name';
DO $$
DECLARE
  pending_ids oid[] := ARRAY[current_setting('lazyrep_import.view_name')::regclass];
  temporary_ids oid[] := '{}';
  input_ids oid[];
  input_id oid;
BEGIN
  WHILE cardinality(pending_ids) > 0 LOOP
    BEGIN
      EXECUTE format('REFRESH MATERIALIZED VIEW %s', pending_ids[1]::regclass);
      pending_ids := pending_ids[2:];
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
      input_ids := ARRAY(
        SELECT oid FROM pg_class WHERE relkind = 'm' AND NOT relispopulated AND oid <> ALL (pending_ids)
          AND strpos(SQLERRM, format('"%s"', relname)) > 0);
      IF cardinality(input_ids) = 0 THEN
        RAISE;
      END IF;
      pending_ids := input_ids || pending_ids;
      temporary_ids := temporary_ids || input_ids;
    END;
  END LOOP;
  FOREACH input_id IN ARRAY temporary_ids LOOP
    EXECUTE format('REFRESH MATERIALIZED VIEW %s WITH NO DATA', input_id::regclass);
  END LOOP;
END $$;
