-- The default of an identity column calls no function that can be replaced. It takes the next value from
-- the backend's native cache of the sequence, so that cache is filled with values that the log has granted:
-- a native lease. No value is replaced afterwards.
--
-- The backend reports its native currval before each row is stored, and before a lease ends. NativeLeases.java
-- accepts it only if every value up to it is granted to this transaction, and aborts the transaction otherwise.
--
-- The setting native_leases only says when the cache needs more values, so a rollback may restore an older
-- one. It has an entry for each sequence that the current statement has filled:
--   storage_state  get_storage_state after the fill
--   baseline       the native currval after the fill
--   headroom       the number of values that the cache must hold before each row
--   free_count     the number of draws that leave the headroom

CREATE OR REPLACE FUNCTION lazyrep_internal.get_native_leases() RETURNS jsonb LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('lazyrep_internal.native_leases', true), '')::jsonb
  -> extract(epoch FROM statement_timestamp())::text, '{}');

CREATE OR REPLACE FUNCTION lazyrep_internal.find_native_value(sequence regclass) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
  RETURN lazyrep_currval(sequence);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN NULL;
END $$;

-- The native lastval, or null.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_last_native_value() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN lazyrep_lastval();
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN NULL;
END $$;

-- A draw from the cache reads no storage. A scan reads the storage's only block, and returns its only tuple.
CREATE OR REPLACE FUNCTION lazyrep_internal.count_storage_reads(sequence regclass) RETURNS bigint LANGUAGE sql
RETURN pg_stat_get_xact_blocks_fetched(sequence) - pg_stat_get_xact_tuples_returned(sequence);

-- Changes with everything that can discard the native cache of a shared sequence, or draw past its end.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_storage_state(sequence regclass, is_shared boolean)
RETURNS text LANGUAGE sql
RETURN pg_relation_filenode(sequence)::text
  || CASE WHEN is_shared THEN ' ' || lazyrep_internal.count_storage_reads(sequence)::text ELSE '' END;

-- Returns the native currval. With requires_lease, the agent must have a native lease of the sequence.
CREATE OR REPLACE FUNCTION lazyrep_internal.report_native_value(sequence regclass, requires_lease boolean)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  value bigint := lazyrep_internal.find_native_value(sequence);
BEGIN
  IF value IS NOT NULL THEN
    PERFORM lazyrep_internal.send_to_agent(concat_ws(' ', 'native_value', sequence::oid,
      pg_relation_filenode(sequence), value, lazyrep_internal.count_storage_reads(sequence),
      value IS NOT DISTINCT FROM lazyrep_internal.find_last_native_value(), requires_lease));
  END IF;
  RETURN value;
END $$;

-- Updates the session's currval and lastval with the draws of rows that are incomplete or have failed.
CREATE OR REPLACE FUNCTION lazyrep_internal.report_native_draws() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  sequence_ids oid[];
BEGIN
  -- The load of an import has no agent, and so no native lease.
  IF current_setting('lazyrep_internal.is_agent', true) = 'on' THEN
    sequence_ids := string_to_array(lazyrep_internal.call_agent('native_sequences'), ' ');
    PERFORM lazyrep_internal.report_native_value(seqrelid, false) FROM pg_sequence WHERE seqrelid = ANY (sequence_ids);
  END IF;
  PERFORM lazyrep_internal.report_temporary_draw();
END $$;

-- Must precede a command that can replace the storage of a sequence, after which no report can be verified.
CREATE OR REPLACE FUNCTION lazyrep_internal.report_before_new_storage() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('lazyrep_internal.native_leases', true) <> '' THEN
    PERFORM lazyrep_internal.report_native_draws();
  END IF;
END $$;

-- For NativeDrawReader.java. A rollback can have released the lock that currval needs.
CREATE OR REPLACE FUNCTION lazyrep_internal.report_final_values(sequence_ids oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
BEGIN
  PERFORM lazyrep_internal.report_native_value(seqrelid, false) FROM pg_sequence WHERE seqrelid = ANY (sequence_ids);
END $$;

-- Must precede a draw of nextval that bypasses the native cache. An earlier statement of the run can have a lease.
CREATE OR REPLACE FUNCTION lazyrep_internal.end_native_lease(sequence regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = sequence AND deptype = 'i')
    AND current_setting('lazyrep_internal.is_agent', true) = 'on'
  THEN
    PERFORM lazyrep_internal.report_native_value(sequence, false);
    PERFORM lazyrep_internal.send_to_agent('native_end ' || sequence::oid);
  END IF;
END $$;

-- Makes the backend's next draws return the value_count values after baseline, and returns the last value
-- in its cache, which is also that of the storage. The storage can already be further, and readers rely on
-- it, so the cache then extends to that value. It also extends by extra_count values. The agent grants
-- no such value in advance.
--
-- One nextval fills the cache: under a definition that only this subtransaction sees, it wraps around to
-- baseline. The row lock in pg_sequence excludes the fills of other backends, and refresh_storage.
CREATE OR REPLACE FUNCTION lazyrep_internal.fill_native_cache(
  sequence regclass, baseline bigint, value_count bigint, extra_count int)
RETURNS bigint LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
  -- A fill takes time for each value.
  MAX_STORED_DISTANCE CONSTANT int := 65536;
  step numeric;
  bound numeric;
  stored_count numeric;
  cache_end bigint;
BEGIN
  SELECT seqincrement, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END INTO STRICT step, bound
  FROM pg_sequence WHERE seqrelid = sequence FOR NO KEY UPDATE;
  stored_count := (pg_sequence_last_value(sequence)::numeric - baseline) / step;
  value_count := greatest(least(value_count + extra_count, div(bound - baseline, step)),
    CASE WHEN stored_count = trunc(stored_count) AND stored_count <= value_count + MAX_STORED_DISTANCE
      THEN stored_count END);
  cache_end := baseline + value_count * step;
  UPDATE pg_sequence
  SET seqmin = least(baseline, cache_end), seqmax = greatest(baseline, cache_end), seqcycle = true,
    seqcache = value_count + 1
  WHERE seqrelid = sequence;
  -- The applier or a setval can move the storage back between the two calls.
  LOOP
    PERFORM lazyrep_setval(sequence, cache_end);
    EXIT WHEN lazyrep_nextval(sequence) = baseline;
  END LOOP;
  RAISE SQLSTATE 'LZ110';
EXCEPTION WHEN SQLSTATE 'LZ110' THEN
  RETURN cache_end;
END $$;

-- Fills the native cache with at least one granted value, unless the sequence is private or exhausted. The
-- caller must have reported the native currval.
CREATE OR REPLACE FUNCTION lazyrep_internal.renew_native_lease(sequence regclass, headroom int) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  -- A statement that reads the storage hides its draws from count_storage_reads, so its cache must not end.
  READER_EXTRA_COUNT CONSTANT int := 100;
  leases jsonb := lazyrep_internal.get_native_leases();
  last_value bigint := lazyrep_internal.find_last_native_value();
  is_read boolean := lazyrep_internal.is_aligned(sequence);
  definition record;
  reply text;
  baseline bigint;
  value_count bigint := 0;
  cache_end bigint;
BEGIN
  -- The fill replaces the native lastval.
  IF leases <> '{}' THEN
    PERFORM lazyrep_internal.report_native_value(seqrelid, false)
    FROM jsonb_object_keys(leases) key JOIN pg_sequence ON seqrelid = key::oid
    WHERE CASE WHEN seqrelid = key::oid THEN lazyrep_internal.find_native_value(seqrelid) = last_value END;
  END IF;
  PERFORM lazyrep_internal.report_temporary_draw();
  SELECT * INTO STRICT definition FROM pg_sequence WHERE seqrelid = sequence;
  reply := lazyrep_internal.request_lease(sequence, 'native_lease', headroom);
  IF reply IS NULL THEN
    baseline := lazyrep_internal.find_native_value(sequence);
    PERFORM lazyrep_internal.send_to_agent(concat('native_private ', sequence::oid, ' ',
      pg_relation_filenode(sequence), ' ', lazyrep_internal.get_sequence_key(sequence), ' ', baseline));
  ELSE
    IF reply = '' THEN
      -- A draw then raises the native error.
      baseline := lazyrep_setval(sequence,
        CASE WHEN definition.seqincrement > 0 THEN definition.seqmax ELSE definition.seqmin END);
      cache_end := baseline;
    ELSE
      baseline := split_part(reply, ' ', 1);
      value_count := split_part(reply, ' ', 2);
      cache_end := lazyrep_internal.fill_native_cache(
        sequence, baseline, value_count, CASE WHEN is_read THEN READER_EXTRA_COUNT ELSE 0 END);
    END IF;
    PERFORM lazyrep_internal.send_to_agent(concat_ws(' ', 'native_filled', sequence::oid,
      pg_relation_filenode(sequence), baseline, cache_end, definition.seqcache,
      lazyrep_internal.count_storage_reads(sequence), is_read));
    IF is_read THEN
      -- Unless others use the sequence, the next draws come from the storage, where their own row sees them.
      PERFORM lazyrep_setval(sequence, split_part(stored, ' ', 1)::bigint, split_part(stored, ' ', 2)::boolean)
      FROM lazyrep_internal.call_agent('native_refresh ' || sequence::oid) AS refreshed (stored)
      WHERE stored <> '';
    END IF;
  END IF;
  PERFORM lazyrep_nextval('lazyrep_internal.draw_tickets'),
    lazyrep_set_config('lazyrep_internal.native_leases', jsonb_build_object(
      extract(epoch FROM statement_timestamp())::text, leases || jsonb_build_object(sequence::oid::text,
        jsonb_build_object('storage_state', lazyrep_internal.get_storage_state(sequence, reply IS NOT NULL),
          'is_shared', reply IS NOT NULL, 'baseline', baseline, 'increment', definition.seqincrement,
          'headroom', headroom,
          'free_count', CASE WHEN is_read THEN 0 ELSE greatest(value_count - headroom, 0) END)))::text, true);
END $$;

-- Whether the native cache still has the headroom of lease, an entry of get_native_leases, after value.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_headroom(sequence regclass, lease jsonb, value bigint)
RETURNS boolean LANGUAGE sql
RETURN lease ->> 'storage_state' = lazyrep_internal.get_storage_state(sequence, (lease -> 'is_shared')::boolean)
  AND (NOT (lease -> 'is_shared')::boolean OR div(value - (lease -> 'baseline')::numeric,
    (lease -> 'increment')::numeric) <@ numrange(0, (lease -> 'free_count')::numeric, '[]'));

-- Must precede a statement that can draw headroom values before a row trigger fires.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_native_draws(sequence regclass, headroom int, forces_renewal boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lease jsonb := lazyrep_internal.get_native_leases() -> sequence::oid::text;
  value bigint := lazyrep_internal.report_native_value(sequence, false);
BEGIN
  IF lease IS NULL OR forces_renewal OR (lease -> 'headroom')::int < headroom
    OR lazyrep_internal.has_headroom(sequence, lease, value) IS NOT TRUE
  THEN
    PERFORM lazyrep_internal.renew_native_lease(sequence, greatest(headroom, (lease -> 'headroom')::int));
  END IF;
END $$;

-- Must precede the use of a value that can be a native draw. Returns whether there was a draw since the fill.
CREATE OR REPLACE FUNCTION lazyrep_internal.confirm_native_draws(sequence regclass) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  lease jsonb := lazyrep_internal.get_native_leases() -> sequence::oid::text;
  value bigint := lazyrep_internal.report_native_value(sequence, lease IS NOT NULL);
BEGIN
  IF lease IS NULL THEN
    RETURN false;
  ELSIF lazyrep_internal.has_headroom(sequence, lease, value) IS NOT TRUE THEN
    PERFORM lazyrep_internal.renew_native_lease(sequence, (lease -> 'headroom')::int);
  END IF;
  RETURN value IS DISTINCT FROM (lease ->> 'baseline')::bigint;
END $$;

-- Must follow what ends the lease of a sequence, because it can be called from a statement that draws again.
CREATE OR REPLACE FUNCTION lazyrep_internal.resume_native_lease(sequence regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lazyrep_internal.renew_native_lease(sequence, (lease -> 'headroom')::int)
  FROM jsonb_extract_path(lazyrep_internal.get_native_leases(), sequence::oid::text) lease WHERE lease IS NOT NULL;
END $$;

REVOKE ALL ON FUNCTION
  lazyrep_internal.report_native_value, lazyrep_internal.report_native_draws, lazyrep_internal.fill_native_cache,
  lazyrep_internal.renew_native_lease, lazyrep_internal.begin_native_draws, lazyrep_internal.confirm_native_draws,
  lazyrep_internal.resume_native_lease, lazyrep_internal.end_native_lease, lazyrep_internal.report_before_new_storage
FROM PUBLIC;
