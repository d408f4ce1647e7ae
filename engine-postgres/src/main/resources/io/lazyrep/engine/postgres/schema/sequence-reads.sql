-- The storage of a shared sequence follows only the committed draws. ReachableCode.java has it
-- refreshed before each statement that can read it.

CREATE OR REPLACE FUNCTION lazyrep_internal.get_read_sequences() RETURNS oid[] LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('lazyrep_internal.read_sequences', true), ''), '{}')::oid[];

-- Whether the current statement can read the storage, which must then follow each of its draws.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_aligned(sequence regclass) RETURNS boolean LANGUAGE sql STABLE
RETURN sequence::oid = ANY (
  coalesce(nullif(current_setting('lazyrep_internal.aligned_sequences', true), ''), '{}')::oid[]);

-- The agent writes the storage on its own connection, because a read-only transaction cannot. That
-- connection does not see the new storage of a sequence that this transaction has altered.
CREATE OR REPLACE FUNCTION lazyrep_internal.refresh_sequences(sequence_ids oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
  PERFORM lazyrep_internal.report_native_draws();
  PERFORM lazyrep_internal.call_agent('refresh ' || array_to_string(sequence_ids, ' '));
  IF NOT current_setting('transaction_read_only')::boolean THEN
    PERFORM lazyrep_internal.align_storage(sequence) FROM lazyrep_internal.own_sequences
    WHERE sequence::oid = ANY (sequence_ids);
  END IF;
  PERFORM lazyrep_set_config('lazyrep_internal.read_sequences',
    ARRAY(SELECT DISTINCT unnest(sequence_ids || lazyrep_internal.get_read_sequences()))::text, true),
    lazyrep_set_config('lazyrep_internal.aligned_sequences', sequence_ids::text, true);
END $$;

-- The backend's counters also hold scans of earlier transactions, so only their change is significant.
CREATE OR REPLACE FUNCTION lazyrep_internal.store_sequence_scans() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM lazyrep_set_config('lazyrep_internal.sequence_scans',
    coalesce(jsonb_object_agg(sequence_id::oid, scan_count), '{}')::text, true)
  FROM lazyrep_internal.sequences, pg_stat_get_xact_numscans(sequence_id) scan_count
  WHERE scan_count > 0;
END $$;

-- Dynamic SQL can read a sequence that no text names. DDL takes this lock without a scan, when it records
-- a dependency. Each FETCH is traced, but a new WITH HOLD cursor scans at the commit, after the trace.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_sequence_reads() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  sequence regclass;
BEGIN
  SELECT sequence_id INTO sequence
  FROM pg_lock_status() JOIN lazyrep_internal.sequences ON sequence_id = relation
  WHERE pid = lazyrep_pg_backend_pid() AND mode = 'AccessShareLock'
    AND filenode = pg_relation_filenode(sequence_id)
    AND sequence_id <> ALL (lazyrep_internal.get_read_sequences())
    AND (pg_stat_get_xact_numscans(sequence_id) > coalesce((nullif(current_setting(
        'lazyrep_internal.sequence_scans', true), '')::jsonb -> sequence_id::oid::text)::bigint, 0)
      OR EXISTS (SELECT FROM pg_cursor() WHERE is_holdable AND creation_time >= transaction_timestamp()));
  IF FOUND THEN
    PERFORM lazyrep_internal.refuse(
      format('dynamic SQL or a temporary object has read sequence %s without naming it', sequence),
      'Name the column last_value in the dynamic SQL, or query the sequence directly.');
  END IF;
END $$;
