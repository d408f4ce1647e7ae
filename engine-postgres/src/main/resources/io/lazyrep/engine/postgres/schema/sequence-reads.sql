-- The storage of a shared sequence follows only the committed draws. ReachableCode.java has it
-- refreshed before each statement that can read it.

CREATE OR REPLACE FUNCTION lazyrep_internal.get_read_sequences() RETURNS oid[] LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('lazyrep_internal.read_sequences', true), ''), '{}')::oid[];

-- The agent writes the storage on its own connection, because a read-only transaction cannot. That
-- connection does not see the new storage of a sequence that this transaction has altered.
CREATE OR REPLACE FUNCTION lazyrep_internal.refresh_sequences(sequence_ids oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
  IF current_setting('lazyrep_internal.identity_values', true) <> '' THEN
    PERFORM lazyrep_internal.assign_pending_identities();
  END IF;
  PERFORM lazyrep_internal.call_agent('refresh ' || array_to_string(sequence_ids, ' '));
  IF NOT current_setting('transaction_read_only')::boolean THEN
    PERFORM lazyrep_internal.align_storage(sequence) FROM lazyrep_internal.own_sequences
    WHERE sequence::oid = ANY (sequence_ids);
  END IF;
  PERFORM lazyrep_set_config('lazyrep_internal.read_sequences',
    ARRAY(SELECT DISTINCT unnest(sequence_ids || lazyrep_internal.get_read_sequences()))::text, true),
    lazyrep_set_config('lazyrep_internal.aligned_sequences', sequence_ids::text, true);
END $$;

-- Dynamic SQL can read a sequence that no text names. Only a query takes this lock on a sequence.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_sequence_reads() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  sequence regclass;
BEGIN
  SELECT sequence_id INTO sequence
  FROM pg_lock_status() JOIN lazyrep_internal.sequences ON sequence_id = relation
  WHERE pid = lazyrep_pg_backend_pid() AND mode = 'AccessShareLock'
    AND filenode = pg_relation_filenode(sequence_id)
    AND sequence_id <> ALL (lazyrep_internal.get_read_sequences());
  IF FOUND THEN
    PERFORM lazyrep_internal.refuse(
      format('dynamic SQL or a temporary object has read sequence %s without naming it', sequence),
      'Name the column last_value in the dynamic SQL, or query the sequence directly.');
  END IF;
END $$;
