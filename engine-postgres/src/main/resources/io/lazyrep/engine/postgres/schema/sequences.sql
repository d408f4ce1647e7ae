-- A shared sequence takes its values from a counter in the certifier log. Its own storage holds only
-- an upper bound of the committed values, which is what pg_dump and ALTER SEQUENCE read.
--
-- CREATE, ALTER, RESTART and setval give a sequence new storage, which only their transaction sees.
-- Until that commits, the sequence is private and works natively, as temporary ones always do. The
-- commit registers its final state as the origin of a new counter.

CREATE TABLE IF NOT EXISTS lazyrep_internal.sequences (
  sequence_id oid PRIMARY KEY,
  filenode oid NOT NULL,
  counter_name text NOT NULL,
  origin_value bigint NOT NULL,
  is_origin_called boolean NOT NULL,
  sequence_key text NOT NULL
);

-- Identifies a sequence in a session's state. Unlike its OID, the key is the same on all replicas,
-- and unlike its name and its counter, it never changes. The creator's replica derives it.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_sequence_key(sequence regclass) RETURNS text LANGUAGE sql STABLE
RETURN coalesce(
  (SELECT sequence_key FROM lazyrep_internal.sequences WHERE sequence_id = sequence),
  md5(concat_ws(' ', current_setting('unix_socket_directories'),
                extract(epoch FROM pg_postmaster_start_time()), sequence::oid)));

SELECT lazyrep_internal.rename_built_in('nextval');
SELECT lazyrep_internal.rename_built_in('currval');
SELECT lazyrep_internal.rename_built_in('lastval');
SELECT lazyrep_internal.rename_built_in('setval');

-- A transaction keeps its leased values in a setting. A savepoint rollback restores an older lease,
-- whose values were already returned. The backend's currval of this sequence is not restored, so a
-- lease is valid only while it names that value.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS lazyrep_internal.draw_tickets CACHE 1000;

CREATE OR REPLACE FUNCTION lazyrep_internal.is_shared(sequence regclass) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class
                 WHERE oid = sequence AND relfilenode = pg_relation_filenode(sequence)) THEN
    RAISE serialization_failure USING MESSAGE = format(
      'sequence %s was created or reset after the snapshot of this transaction', sequence);
  END IF;
  RETURN EXISTS (SELECT FROM lazyrep_internal.sequences
                 WHERE sequence_id = sequence AND filenode = pg_relation_filenode(sequence));
END $$;

-- Returns the next value of a shared sequence, or null if the sequence is private.
CREATE OR REPLACE FUNCTION lazyrep_internal.draw_value(sequence regclass) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  leases jsonb := nullif(current_setting('lazyrep_internal.sequence_leases', true), '');
  storage text := pg_relation_filenode(sequence);
  lease jsonb;
  shared record;
  reply text;
  value bigint;
BEGIN
  IF leases IS NULL THEN
    leases := '{}';
  ELSIF (leases -> 'ticket')::bigint <> lazyrep_currval('lazyrep_internal.draw_tickets') THEN
    leases := '{}';
  END IF;
  -- A lease is [last value, remaining count, increment].
  lease := leases -> storage;
  IF (lease -> 1)::bigint > 0 THEN
    value := (lease -> 0)::bigint + (lease -> 2)::bigint;
    lease := jsonb_build_array(value, (lease -> 1)::bigint - 1, lease -> 2);
    PERFORM lazyrep_internal.send_to_agent('drawn ' || sequence::oid || ' ' || value);
  ELSE
    SELECT * INTO shared FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
    WHERE sequence_id = sequence AND filenode = storage::oid;
    IF NOT FOUND AND NOT lazyrep_internal.is_shared(sequence) THEN
      RETURN NULL;
    END IF;
    reply := lazyrep_internal.call_agent(concat_ws(
      ' ', 'lease', sequence::oid, lazyrep_internal.encode_name(sequence), shared.counter_name,
      shared.origin_value, shared.is_origin_called, shared.seqincrement, shared.seqmin, shared.seqmax,
      shared.seqcycle, shared.sequence_key));
    IF reply = '' THEN
      RAISE sequence_generator_limit_exceeded USING MESSAGE = format(
        'nextval: reached %s value of sequence "%s" (%s)',
        CASE WHEN shared.seqincrement > 0 THEN 'maximum' ELSE 'minimum' END,
        (SELECT relname FROM pg_class WHERE oid = sequence),
        CASE WHEN shared.seqincrement > 0 THEN shared.seqmax ELSE shared.seqmin END);
    END IF;
    value := split_part(reply, ' ', 1);
    lease := jsonb_build_array(value, split_part(reply, ' ', 2)::bigint - 1, shared.seqincrement);
  END IF;
  leases := leases || jsonb_build_object(
    storage, lease, 'ticket', lazyrep_nextval('lazyrep_internal.draw_tickets'));
  reply := lazyrep_set_config('lazyrep_internal.sequence_leases', leases::text, true);
  RETURN value;
END $$;

-- A SECURITY DEFINER function cannot tell who called it. A column default can, and clients may not
-- assign this column.
CREATE OR REPLACE VIEW lazyrep_internal.sequence_calls AS
SELECT NULL::name AS caller, NULL::regclass AS sequence, NULL::bigint AS value, NULL::boolean AS is_called;
ALTER VIEW lazyrep_internal.sequence_calls ALTER caller SET DEFAULT current_user;
GRANT SELECT, INSERT (sequence, value, is_called) ON lazyrep_internal.sequence_calls TO PUBLIC;

-- A row without a value is nextval, and one with a value is setval.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_sequence_call() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_sequence_privilege(NEW.caller, NEW.sequence,
                                CASE WHEN NEW.value IS NULL THEN 'USAGE, UPDATE' ELSE 'UPDATE' END) THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      'permission denied for sequence %s', (SELECT relname FROM pg_class WHERE oid = NEW.sequence));
  END IF;
  IF NEW.value IS NULL THEN
    NEW.value := lazyrep_internal.draw_value(NEW.sequence);
    IF NEW.value IS NOT NULL THEN
      RETURN NEW;
    END IF;
    NEW.value := lazyrep_nextval(NEW.sequence);
    NEW.is_called := true;
  ELSE
    IF lazyrep_internal.is_shared(NEW.sequence) THEN
      PERFORM lazyrep_internal.replace_storage(NEW.sequence);
    END IF;
    PERFORM lazyrep_setval(NEW.sequence, NEW.value, NEW.is_called);
  END IF;
  IF NEW.is_called THEN
    PERFORM lazyrep_internal.send_to_agent(
      concat_ws(' ', 'current', lazyrep_internal.get_sequence_key(NEW.sequence), NEW.value));
  END IF;
  RETURN NEW;
END $$;

CREATE OR REPLACE TRIGGER run INSTEAD OF INSERT ON lazyrep_internal.sequence_calls
FOR EACH ROW EXECUTE FUNCTION lazyrep_internal.run_sequence_call();

CREATE OR REPLACE FUNCTION lazyrep_internal.replace_storage(sequence regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
BEGIN
  EXECUTE format('ALTER SEQUENCE %s RESTART', sequence);
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_call_sequence(regclass, bigint, boolean) RETURNS bigint LANGUAGE sql
BEGIN ATOMIC
  INSERT INTO lazyrep_internal.sequence_calls (sequence, value, is_called) VALUES ($1, $2, $3)
  RETURNING value;
END;

CREATE OR REPLACE FUNCTION pg_catalog.nextval(regclass) RETURNS bigint LANGUAGE plpgsql STRICT AS $$
BEGIN
  RETURN pg_catalog.lazyrep_call_sequence($1, NULL, NULL);
END $$;

-- With an OID from the range that releases leave unused, it counts as built in, so a table with a
-- serial column has a known table set. StatementAnalyzer.java has the same number.
DELETE FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = 'pg_catalog.nextval'::regproc;
UPDATE pg_proc SET oid = 9574 WHERE oid = 'pg_catalog.nextval'::regproc;

CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint, boolean) RETURNS bigint LANGUAGE sql STRICT
RETURN lazyrep_call_sequence($1, $2, $3);

CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint) RETURNS bigint LANGUAGE sql STRICT
RETURN lazyrep_call_sequence($1, $2, true);

-- The agent keeps the last values of each session, which shows a session only what it drew itself.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_current_value(request text, message text) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reply text := lazyrep_internal.call_agent(request);
BEGIN
  IF reply = '' THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = message;
  END IF;
  RETURN reply;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.currval(regclass) RETURNS bigint LANGUAGE sql STRICT SECURITY DEFINER
RETURN lazyrep_internal.get_current_value(
  concat('currval ', lazyrep_internal.get_sequence_key($1)),
  format('currval of sequence "%s" is not yet defined in this session',
         (SELECT relname FROM pg_class WHERE oid = $1)));

CREATE OR REPLACE FUNCTION pg_catalog.lastval() RETURNS bigint LANGUAGE sql SECURITY DEFINER
RETURN lazyrep_internal.get_current_value('lastval', 'lastval is not yet defined in this session');

-- Identity columns ------------------------------------------------------------------------------
-- Their default calls no function that can be replaced. A trigger therefore exchanges the value if
-- the backend has just drawn it natively: it equals the native currval, which differs from the one
-- that the trigger saw last.
--
-- The expressions of a row can insert other rows between its draw and its trigger. The trigger's
-- state for each sequence therefore has "gaps": the ranges of native values that no row has shown
-- yet, by the greatest call depth of such a row.

-- The identity columns of a table and of the tables that it is a partition of.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_identity_columns(table_id oid)
RETURNS TABLE (sequence oid, column_name name, is_inherited boolean) LANGUAGE sql STABLE AS $$
  SELECT objid, attname, id <> table_id
  FROM (SELECT table_id UNION SELECT pg_catalog.pg_partition_ancestors(table_id)::oid) tables (id)
  JOIN pg_catalog.pg_attribute ON attrelid = id AND attidentity <> ''
  JOIN pg_catalog.pg_depend ON refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = id
    AND refobjsubid = attnum AND classid = refclassid AND deptype = 'i'
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.extend_gap(state jsonb, depth int, first bigint, last bigint)
RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN jsonb_set(state, ARRAY['gaps', depth::text],
  jsonb_build_array(coalesce((state -> 'gaps' -> depth::text -> 0)::bigint, first), last));

-- Returns the state for a statement at call depth "depth". pending_value was drawn by its caller.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_identity_statement(
  state jsonb, sequence regclass, pending_value bigint, depth int)
RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  state := state || jsonb_build_object('gaps', coalesce(
    (SELECT jsonb_object_agg(key, value) FROM jsonb_each(state -> 'gaps') WHERE key::int < depth), '{}'));
  IF pending_value IS NOT NULL THEN
    state := lazyrep_internal.extend_gap(state, depth - 1, pending_value, pending_value)
      || jsonb_build_object('native', pending_value);
  END IF;
  RETURN state || (
    SELECT jsonb_build_object('step', seqincrement, 'position',
      coalesce(pg_sequence_last_value(sequence), seqstart::numeric - seqincrement))
    FROM pg_sequence WHERE seqrelid = sequence);
END $$;

-- Returns the value of a row's column if it lies in a gap.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_pending_value(
  state jsonb, new_row anyelement, column_name text, depth int)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  value bigint;
BEGIN
  IF state -> 'gaps' <> '{}' THEN
    EXECUTE format('SELECT ($1).%I', column_name) INTO value USING new_row;
    IF EXISTS (SELECT FROM jsonb_each(state -> 'gaps') gaps (max_depth, gap)
      WHERE max_depth::int >= depth AND value BETWEEN SYMMETRIC (gap -> 0)::bigint AND (gap -> 1)::bigint)
    THEN
      RETURN value;
    END IF;
  END IF;
  RETURN NULL;
END $$;

-- A row was routed by its native value, and cannot move. Returns a shared value that belongs to the
-- same hash partition. For other strategies, the next attempt is routed by a nearby value.
CREATE OR REPLACE FUNCTION lazyrep_internal.fit_partition(
  table_id oid, new_row anyelement, column_name text, sequence regclass, value bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  condition text := pg_get_partition_constraintdef(table_id);
  fits boolean;
BEGIN
  -- A key expression must not run with the rights of this function.
  IF strpos(condition, column_name) > 0 AND NOT EXISTS (
    SELECT FROM pg_partitioned_table
    WHERE partrelid IN (SELECT pg_partition_ancestors(table_id)) AND partexprs IS NOT NULL)
  THEN
    FOR draw_count IN 1 .. CASE WHEN condition ~ 'satisfies_hash_partition' THEN 10000 ELSE 1 END LOOP
      IF draw_count > 1 THEN
        value := lazyrep_internal.draw_value(sequence);
      END IF;
      EXECUTE format('SELECT %s FROM (SELECT ($1).*) t', condition) INTO fits
      USING jsonb_populate_record(new_row, jsonb_build_object(column_name, value));
      IF fits THEN
        RETURN value;
      END IF;
    END LOOP;
    PERFORM lazyrep_setval(sequence, value) FROM pg_sequence
    WHERE seqrelid = sequence AND (value > pg_sequence_last_value(sequence)) = (seqincrement > 0);
    RAISE serialization_failure USING MESSAGE = format(
      'the next value of sequence %s belongs to another partition than %s', sequence, table_id::regclass);
  END IF;
  RETURN value;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.replace_identity() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  seen jsonb := nullif(current_setting('lazyrep_internal.identity_values', true), '');
  target record;
  storage text;
  state jsonb;
  context text;
  depth int;
  is_drawn boolean;
  native_value bigint;
  value bigint;
BEGIN
  IF seen IS NULL THEN
    -- A currval of an earlier transaction could repeat after a restart of the sequence.
    DISCARD SEQUENCES;
    PERFORM lazyrep_set_config('lazyrep_internal.sequence_leases', '', true);
    seen := '{}';
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  depth := cardinality(string_to_array(context, 'SQL function '));
  FOR target IN SELECT * FROM lazyrep_internal.list_identity_columns(TG_RELID) LOOP
    BEGIN
      native_value := lazyrep_currval(target.sequence);
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
      native_value := NULL;
    END;
    storage := pg_relation_filenode(target.sequence);
    state := coalesce(seen -> storage, '{}');
    is_drawn := native_value IS DISTINCT FROM (state -> 'native')::bigint AND native_value IS NOT NULL;
    IF TG_LEVEL = 'STATEMENT' THEN
      state := lazyrep_internal.begin_identity_statement(
        state, target.sequence, CASE WHEN is_drawn THEN native_value END, depth);
    ELSIF is_drawn THEN
      -- The values between the last two observations may belong to rows that are still incomplete.
      IF abs(native_value - (state -> 'position')::numeric) > abs((state -> 'step')::numeric) THEN
        state := lazyrep_internal.extend_gap(state, depth,
          (state -> 'position')::bigint + (state -> 'step')::bigint,
          native_value - (state -> 'step')::bigint);
      END IF;
      state := state || jsonb_build_object('native', native_value, 'position', native_value);
    ELSE
      native_value := lazyrep_internal.find_pending_value(state, NEW, target.column_name, depth);
      CONTINUE WHEN native_value IS NULL;
    END IF;
    value := NULL;
    is_drawn := TG_LEVEL = 'ROW' AND lazyrep_internal.has_value(NEW, target.column_name, native_value);
    IF is_drawn THEN
      value := lazyrep_internal.draw_value(target.sequence);
      IF value <> native_value AND target.is_inherited THEN
        value := lazyrep_internal.fit_partition(TG_RELID, NEW, target.column_name, target.sequence, value);
      END IF;
    END IF;
    seen := seen || jsonb_build_object(storage, state);
    PERFORM lazyrep_set_config('lazyrep_internal.identity_values', seen::text, true);
    CONTINUE WHEN NOT is_drawn;
    IF value IS NULL THEN
      PERFORM lazyrep_internal.send_to_agent(
        concat_ws(' ', 'current', lazyrep_internal.get_sequence_key(target.sequence), native_value));
    ELSE
      NEW := jsonb_populate_record(NEW, jsonb_build_object(target.column_name, value));
    END IF;
  END LOOP;
  RETURN NEW;
END $$;

-- The names sort before those of the client's triggers, which must see the final value.
CREATE OR REPLACE FUNCTION lazyrep_internal.install_identity_triggers(table_id oid, has_rows boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  firing_clause text := (
    SELECT 'BEFORE INSERT OR UPDATE OF ' || string_agg(DISTINCT quote_ident(column_name), ', ')
    FROM lazyrep_internal.list_identity_columns(table_id));
BEGIN
  IF firing_clause IS NULL THEN
    RETURN;
  END IF;
  PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_statement', firing_clause,
    'STATEMENT', 'lazyrep_internal.replace_identity');
  IF has_rows THEN
    PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_row', firing_clause,
      'ROW', 'lazyrep_internal.replace_identity');
  END IF;
  -- The column list must not keep a column from being dropped or changing its type.
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND refobjsubid > 0 AND objid IN (
    SELECT oid FROM pg_trigger
    WHERE tgrelid = table_id AND tgfoid = 'lazyrep_internal.replace_identity'::regproc);
END $$;

-- to_jsonb would run the casts that clients define on other columns with this function's rights.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_value(new_row anyelement, column_name text, value bigint)
RETURNS boolean LANGUAGE sql
AS $$ SELECT pg_catalog.record_image_eq(
  $1, pg_catalog.jsonb_populate_record($1, pg_catalog.jsonb_build_object($2, $3))) $$;

-- Commit and apply ------------------------------------------------------------------------------

-- Records the final state of each sequence that this transaction has created or reset.
CREATE OR REPLACE FUNCTION lazyrep_internal.capture_private_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  private record;
  state record;
BEGIN
  FOR private IN
    SELECT r.oid::regclass AS sequence, nspname, relname
    FROM lazyrep_internal.own_locks JOIN lazyrep_internal.user_relations r ON r.oid = relation_id
    WHERE blocks_writers AND relkind = 'S' ORDER BY r.oid
  LOOP
    CONTINUE WHEN lazyrep_internal.is_shared(private.sequence);
    EXECUTE format('SELECT last_value, is_called FROM %s', private.sequence) INTO state;
    -- The rows written so far are applied before this statement, under these names.
    PERFORM lazyrep_internal.record_table_names();
    PERFORM lazyrep_internal.record_agent_statement(format(
      'SELECT lazyrep_internal.register_sequence(%L, %L, %L, %L, %L)',
      private.sequence, gen_random_uuid(), state.last_value, state.is_called,
      lazyrep_internal.get_sequence_key(private.sequence)));
    INSERT INTO lazyrep_internal.events (kind, first_value)
    VALUES ('S', lazyrep_internal.encode_fields(private.nspname || '.' || private.relname));
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.register_sequence(
  sequence regclass, counter text, value bigint, is_called boolean, key text DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- setval alone would outlast the rollback of a trial.
  PERFORM lazyrep_internal.replace_storage(sequence);
  DELETE FROM lazyrep_internal.sequences s
  WHERE NOT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = s.sequence_id);
  PERFORM lazyrep_setval(sequence, value, is_called);
  INSERT INTO lazyrep_internal.sequences
  VALUES (sequence, pg_relation_filenode(sequence), counter, value, is_called, coalesce(key, counter))
  ON CONFLICT (sequence_id) DO UPDATE
  SET (filenode, counter_name, origin_value, is_origin_called) =
      (excluded.filenode, counter, value, is_called);
END $$;

-- Raises the stored bound of the sequence behind a counter, if that counter is still in use.
CREATE OR REPLACE FUNCTION lazyrep_internal.advance_sequence(counter text, lowest bigint, highest bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  PERFORM lazyrep_setval(sequence_id, value)
  FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id,
    LATERAL (SELECT CASE WHEN seqincrement > 0 THEN highest ELSE lowest END) bound (value)
  WHERE counter_name = counter AND value BETWEEN seqmin AND seqmax
    AND (seqcycle OR coalesce((value > pg_sequence_last_value(sequence_id)) = (seqincrement > 0), true));
END $$;

CREATE INDEX IF NOT EXISTS sequences_counter_name_idx ON lazyrep_internal.sequences (counter_name);

REVOKE ALL ON FUNCTION
  lazyrep_internal.draw_value, lazyrep_internal.replace_storage, lazyrep_internal.get_current_value,
  lazyrep_internal.register_sequence, lazyrep_internal.advance_sequence,
  lazyrep_internal.run_sequence_call, lazyrep_internal.replace_identity
FROM PUBLIC;
