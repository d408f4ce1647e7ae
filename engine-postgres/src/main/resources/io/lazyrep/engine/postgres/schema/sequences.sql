-- A shared sequence takes its values from a counter in the certifier log, which setval moves too. Its
-- own storage only follows the committed values, for pg_dump and last_value.
--
-- CREATE and RESTART give a sequence new storage, which only their transaction sees. Until that
-- commits, the sequence is private and works natively, as temporary ones always do. The commit
-- registers its final state as the origin of a new counter. Any other ALTER keeps the counter.

CREATE TABLE IF NOT EXISTS lazyrep_internal.sequences (
  sequence_id oid PRIMARY KEY,
  filenode oid NOT NULL,
  counter_name text NOT NULL,
  origin_value bigint NOT NULL,
  is_origin_called boolean NOT NULL,
  sequence_key text NOT NULL
);

-- epoch identifies the last setval that the storage reflects.
ALTER TABLE lazyrep_internal.sequences
  ADD IF NOT EXISTS epoch bigint NOT NULL DEFAULT 0, ADD IF NOT EXISTS origin_increment bigint;
UPDATE lazyrep_internal.sequences SET origin_increment = seqincrement
FROM pg_sequence WHERE seqrelid = sequence_id AND origin_increment IS NULL;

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

-- A statement keeps its leased values in a setting. A rollback restores an older lease, whose values
-- were already returned. The backend's currval of this sequence is not restored, so a lease is valid
-- only while it names that value. The agent repeats the remainder of a lease that has become invalid.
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

-- The fields that SequenceCalls.java reads, or null if the sequence is private. The name travels as
-- hexadecimal UTF-8, which no client encoding changes.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_sequence(sequence regclass) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  description text;
BEGIN
  SELECT concat_ws(' ', sequence_id, encode(convert_to(nspname || '.' || relname, 'UTF8'), 'hex'),
    sequence_key, counter_name, origin_value, is_origin_called, origin_increment,
    seqincrement, seqmin, seqmax, seqcycle)
  INTO description
  FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
  JOIN pg_class c ON c.oid = sequence_id JOIN pg_namespace n ON n.oid = relnamespace
  WHERE sequence_id = sequence AND filenode = pg_relation_filenode(sequence);
  IF NOT FOUND THEN
    PERFORM lazyrep_internal.is_shared(sequence);
  END IF;
  RETURN description;
END $$;

-- Returns the next value of a shared sequence, or null if the sequence is private.
CREATE OR REPLACE FUNCTION lazyrep_internal.draw_value(sequence regclass) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  leases jsonb := nullif(current_setting('lazyrep_internal.sequence_leases', true), '');
  storage text := pg_relation_filenode(sequence);
  lease jsonb;
  description text;
  statement_time text := extract(epoch FROM statement_timestamp());
  reply text;
  value bigint;
BEGIN
  IF leases ->> 'statement' IS DISTINCT FROM statement_time THEN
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
    description := lazyrep_internal.describe_sequence(sequence);
    IF description IS NULL THEN
      RETURN NULL;
    END IF;
    reply := lazyrep_internal.call_agent('lease ' || description);
    IF reply = '' THEN
      RAISE sequence_generator_limit_exceeded USING MESSAGE = (
        SELECT format('nextval: reached %s value of sequence "%s" (%s)',
          CASE WHEN seqincrement > 0 THEN 'maximum' ELSE 'minimum' END, relname,
          CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)
        FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE oid = sequence);
    END IF;
    value := split_part(reply, ' ', 1);
    lease := jsonb_build_array(value, split_part(reply, ' ', 2)::bigint, split_part(reply, ' ', 3)::bigint);
  END IF;
  leases := leases || jsonb_build_object(
    storage, lease, 'statement', statement_time,
    'ticket', lazyrep_nextval('lazyrep_internal.draw_tickets'));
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
DECLARE
  description text;
BEGIN
  IF NOT has_sequence_privilege(NEW.caller, NEW.sequence,
                                CASE WHEN NEW.value IS NULL THEN 'USAGE, UPDATE' ELSE 'UPDATE' END) THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      'permission denied for sequence %s', (SELECT relname FROM pg_class WHERE oid = NEW.sequence));
  END IF;
  IF current_setting('lazyrep_internal.identity_values', true) <> '' THEN
    PERFORM lazyrep_internal.assign_pending_identities();
  END IF;
  IF NEW.value IS NULL THEN
    NEW.value := lazyrep_internal.draw_value(NEW.sequence);
    IF NEW.value IS NOT NULL THEN
      RETURN NEW;
    END IF;
    NEW.value := lazyrep_nextval(NEW.sequence);
    NEW.is_called := true;
  ELSE
    description := lazyrep_internal.describe_sequence(NEW.sequence);
    -- The original checks the value's bounds.
    PERFORM lazyrep_setval(NEW.sequence, NEW.value, NEW.is_called);
    IF description IS NOT NULL THEN
      -- The new ticket invalidates the statement's leases.
      PERFORM lazyrep_nextval('lazyrep_internal.draw_tickets'),
        lazyrep_internal.call_agent(concat_ws(' ', 'setval', description, NEW.value, NEW.is_called));
    END IF;
  END IF;
  PERFORM lazyrep_internal.skip_native_value(NEW.sequence);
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
  reply text;
BEGIN
  IF current_setting('lazyrep_internal.identity_values', true) <> '' THEN
    PERFORM lazyrep_internal.assign_pending_identities();
  END IF;
  reply := lazyrep_internal.call_agent(request);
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

-- ALTER ------------------------------------------------------------------------------------------

-- The sequences whose storage this transaction can have replaced.
CREATE OR REPLACE VIEW lazyrep_internal.own_sequences AS
SELECT r.oid::regclass AS sequence, nspname, relname
FROM lazyrep_internal.own_locks JOIN lazyrep_internal.user_relations r ON r.oid = relation_id
WHERE blocks_writers AND relkind = 'S';

-- Makes a sequence shared again after ALTER has copied its storage. Before the command, it records
-- the sequences that are private already.
CREATE OR REPLACE FUNCTION lazyrep_internal.follow_altered_sequences() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lc_messages = 'C' AS $$
DECLARE
  private_ids oid[] := ARRAY(
    SELECT sequence::oid FROM lazyrep_internal.own_sequences
    JOIN lazyrep_internal.sequences ON sequence_id = sequence
    WHERE filenode <> pg_relation_filenode(sequence));
  sequence regclass;
  context text;
  current_value text;
BEGIN
  IF TG_EVENT = 'ddl_command_start' THEN
    PERFORM lazyrep_set_config('lazyrep_internal.private_sequences', private_ids::text, true);
    RETURN;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  FOR sequence IN
    SELECT unnest(private_ids)
    EXCEPT SELECT unnest(current_setting('lazyrep_internal.private_sequences')::oid[])
  LOOP
    -- A restart leaves the storage uncalled. Only the text tells that from a sequence which has no
    -- committed value, or whose last setval left it uncalled.
    CONTINUE WHEN pg_sequence_last_value(sequence) IS NULL
      AND CASE WHEN strpos(context, E'\n') > 0 THEN context ELSE current_query() END ~* '\mrestart\M';
    PERFORM lazyrep_internal.relink_sequence(sequence);
    current_value := lazyrep_internal.call_agent('position ' || lazyrep_internal.describe_sequence(sequence));
    IF EXISTS (SELECT FROM pg_sequence WHERE seqrelid = sequence
               AND current_value::bigint NOT BETWEEN seqmin AND seqmax) THEN
      RAISE invalid_parameter_value USING MESSAGE = format(
        'the current value (%s) of sequence %s is outside its new bounds', current_value, sequence);
    END IF;
  END LOOP;
END $$;

DO $$
DECLARE
  event text;
BEGIN
  FOREACH event IN ARRAY ARRAY['ddl_command_start', 'ddl_command_end'] LOOP
    CONTINUE WHEN 'lazyrep_sequences_' || event IN (SELECT evtname FROM pg_event_trigger);
    EXECUTE format($sql$CREATE EVENT TRIGGER %I ON %I WHEN TAG IN ('ALTER SEQUENCE', 'ALTER TABLE')
      EXECUTE FUNCTION lazyrep_internal.follow_altered_sequences()$sql$,
      'lazyrep_sequences_' || event, event);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.relink_sequence(sequence regclass) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  UPDATE lazyrep_internal.sequences SET filenode = pg_relation_filenode(sequence)
  WHERE sequence_id = sequence
$$;

-- Commit and apply ------------------------------------------------------------------------------

-- Records the final state of each sequence that this transaction has created, restarted or altered.
CREATE OR REPLACE FUNCTION lazyrep_internal.capture_private_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  private record;
  state record;
BEGIN
  FOR private IN
    SELECT own.*, lazyrep_internal.is_shared(sequence) AS is_shared, s.xmin
    FROM lazyrep_internal.own_sequences own
    LEFT JOIN lazyrep_internal.sequences s ON sequence_id = sequence ORDER BY sequence
  LOOP
    CONTINUE WHEN private.is_shared AND NOT lazyrep_internal.is_own_row(private.xmin);
    EXECUTE format('SELECT last_value, is_called FROM %s', private.sequence) INTO state;
    -- The rows written so far are applied before this statement, under these names.
    PERFORM lazyrep_internal.record_table_names();
    PERFORM lazyrep_internal.record_agent_statement(CASE WHEN private.is_shared
      THEN format('SELECT lazyrep_internal.relink_sequence(%L)', private.sequence)
      ELSE format('SELECT lazyrep_internal.register_sequence(%L, %L, %L, %L, %L)',
        private.sequence, gen_random_uuid(), state.last_value, state.is_called,
        lazyrep_internal.get_sequence_key(private.sequence)) END);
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
  SELECT sequence, pg_relation_filenode(sequence), counter, value, is_called, coalesce(key, counter),
    0, seqincrement
  FROM pg_sequence WHERE seqrelid = sequence
  ON CONFLICT (sequence_id) DO UPDATE
  SET (filenode, counter_name, origin_value, is_origin_called, epoch, origin_increment) =
      (excluded.filenode, counter, value, is_called, 0, excluded.origin_increment);
END $$;

-- Stores the position of a counter that is still in use. A later epoch replaces the stored value,
-- and the current epoch can only advance it.
CREATE OR REPLACE FUNCTION lazyrep_internal.store_position(
  counter text, new_epoch bigint, lowest bigint, highest bigint, is_called boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  target record;
BEGIN
  SELECT sequence_id, epoch, seqcycle, seqincrement > 0 AS ascends, value INTO target
  FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id,
    LATERAL (SELECT CASE WHEN seqincrement > 0 THEN highest ELSE lowest END) bound (value)
  WHERE counter_name = counter AND epoch <= new_epoch AND value BETWEEN seqmin AND seqmax;
  IF NOT FOUND THEN
    RETURN;
  ELSIF target.epoch < new_epoch THEN
    UPDATE lazyrep_internal.sequences SET epoch = new_epoch WHERE sequence_id = target.sequence_id;
  ELSIF NOT is_called OR (NOT target.seqcycle
    AND (target.value > pg_sequence_last_value(target.sequence_id)) <> target.ascends)
  THEN
    RETURN;
  END IF;
  PERFORM lazyrep_setval(target.sequence_id, target.value, is_called);
END $$;

CREATE INDEX IF NOT EXISTS sequences_counter_name_idx ON lazyrep_internal.sequences (counter_name);

REVOKE ALL ON FUNCTION
  lazyrep_internal.draw_value, lazyrep_internal.replace_storage, lazyrep_internal.get_current_value,
  lazyrep_internal.register_sequence, lazyrep_internal.store_position,
  lazyrep_internal.run_sequence_call, lazyrep_internal.relink_sequence,
  lazyrep_internal.follow_altered_sequences
FROM PUBLIC;

-- The default of an identity column calls no function that can be replaced. It draws a native value
-- from the sequence's storage on this replica, and a row trigger exchanges that for a shared value.
--
-- The trigger must tell a native value from an explicit one. It compares an observation of the
-- sequence with the previous one, which a setting keeps for each sequence's storage:
--   native    the backend's native currval
--   stored    the last value in the storage, which other backends advance too
--   reads     the backend's count of reads of the storage; a draw that misses its cache makes one
--   depth     the call depth of the last statement or row
--   pending   the draws of rows whose expressions are still running, and may insert other rows:
--             a list of {first, last, depth, value}. value is the shared value if one is assigned.
--             is_uncertain marks a range that can also contain the draws of other backends.

-- Like draw_tickets, it shows that a rollback has restored an outdated setting.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS lazyrep_internal.identity_tickets CACHE 1000;

-- The identity columns of a table and of the tables that it is a partition of.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_identity_columns(table_id oid)
RETURNS TABLE (sequence oid, column_name name, is_inherited boolean) LANGUAGE sql STABLE AS $$
  SELECT objid, attname, id <> table_id
  FROM (SELECT table_id UNION SELECT pg_catalog.pg_partition_ancestors(table_id)::oid) tables (id)
  JOIN pg_catalog.pg_attribute ON attrelid = id AND attidentity <> ''
  JOIN pg_catalog.pg_depend ON refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = id
    AND refobjsubid = attnum AND classid = refclassid AND deptype = 'i'
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.find_native_value(sequence regclass) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
  RETURN lazyrep_currval(sequence);
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.get_identity_states() RETURNS jsonb LANGUAGE sql STABLE
RETURN nullif(current_setting('lazyrep_internal.identity_values', true), '')::jsonb;

-- Stores "state" with a new observation.
CREATE OR REPLACE FUNCTION lazyrep_internal.store_identity_state(
  sequence regclass, state jsonb, native_value bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored_value bigint := pg_sequence_last_value(sequence);
  ignored text;
BEGIN
  ignored := lazyrep_set_config('lazyrep_internal.identity_values', (
    coalesce(lazyrep_internal.get_identity_states(), '{}') || jsonb_build_object(
      'ticket', lazyrep_nextval('lazyrep_internal.identity_tickets'),
      pg_relation_filenode(sequence), state || jsonb_build_object(
        'sequence', sequence::oid, 'native', native_value, 'stored', stored_value,
        'reads', pg_stat_get_xact_blocks_fetched(sequence))))::text, true);
END $$;

-- Whether no rollback has undone an observation. Otherwise a new native value can be that of a row
-- which has failed.
CREATE OR REPLACE FUNCTION lazyrep_internal.are_identity_states_current() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN (lazyrep_internal.get_identity_states() -> 'ticket')::bigint
    IS NOT DISTINCT FROM lazyrep_internal.find_native_value('lazyrep_internal.identity_tickets');
END $$;

-- Returns the shared value that stands for native_value, and makes it the session's currval.
CREATE OR REPLACE FUNCTION lazyrep_internal.exchange_value(sequence regclass, native_value bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  value bigint := lazyrep_internal.draw_value(sequence);
BEGIN
  IF value IS NULL THEN
    PERFORM lazyrep_internal.send_to_agent(
      concat_ws(' ', 'current', lazyrep_internal.get_sequence_key(sequence), native_value));
  END IF;
  RETURN coalesce(value, native_value);
END $$;

-- Assigns the shared values of the rows whose expressions are running, so that those expressions
-- see them in currval and lastval, and draw later values.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_pending_identities() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state jsonb;
  sequence regclass;
  native_value bigint;
BEGIN
  FOR state IN
    SELECT value FROM jsonb_each(lazyrep_internal.get_identity_states() - 'ticket')
    WHERE key = pg_relation_filenode((value ->> 'sequence')::oid)::text
  LOOP
    sequence := (state ->> 'sequence')::oid;
    native_value := lazyrep_internal.find_native_value(sequence);
    IF native_value IS DISTINCT FROM (state ->> 'native')::bigint AND native_value IS NOT NULL
      AND lazyrep_internal.are_identity_states_current()
    THEN
      PERFORM lazyrep_internal.store_identity_state(sequence, jsonb_insert(state, '{pending,0}',
        jsonb_build_object('first', native_value, 'last', native_value, 'depth', state -> 'depth',
          'value', lazyrep_internal.exchange_value(sequence, native_value))), native_value);
    END IF;
  END LOOP;
END $$;

-- Must follow a native nextval or setval that belongs to no row.
CREATE OR REPLACE FUNCTION lazyrep_internal.skip_native_value(sequence regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  state jsonb := lazyrep_internal.get_identity_states() -> pg_relation_filenode(sequence)::text;
BEGIN
  IF state IS NOT NULL THEN
    PERFORM lazyrep_internal.store_identity_state(
      sequence, state, lazyrep_internal.find_native_value(sequence));
  END IF;
END $$;

-- Returns the range that the backend has drawn between the observation "state" and native_value, or
-- null. A WITH query that inserts into the same table draws while the outer row is incomplete.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_unobserved_draws(
  sequence regclass, state jsonb, native_value bigint, read_count bigint)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  step numeric := state ->> 'step';
  cache_size numeric := state ->> 'cache';
  previous numeric := coalesce(state ->> 'stored', state ->> 'before_start');
  stored_value numeric;
  is_uncertain boolean;
BEGIN
  IF cache_size = 1 AND read_count = 1 THEN
    RETURN NULL;
  END IF;
  stored_value := pg_sequence_last_value(sequence);
  is_uncertain := read_count > 0 AND stored_value - previous <> read_count * cache_size * step;
  IF is_uncertain AND read_count = 1 AND stored_value - native_value = (cache_size - 1) * step THEN
    RETURN NULL;
  ELSIF read_count = 0
    OR (previous - (state ->> 'native')::numeric) / step BETWEEN 0 AND cache_size - 1
  THEN
    previous := state ->> 'native';
  END IF;
  RETURN CASE WHEN (native_value - previous) / step > 1 THEN jsonb_build_object(
    'first', previous + step, 'last', native_value - step, 'is_uncertain', is_uncertain) END;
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

-- A statement inherits the pending draws of its callers.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_identity_statement(sequence regclass, depth int)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  state jsonb := lazyrep_internal.get_identity_states() -> pg_relation_filenode(sequence)::text;
  native_value bigint := lazyrep_internal.find_native_value(sequence);
  pending jsonb := '[]';
BEGIN
  IF state IS NOT NULL AND depth > 1 THEN
    pending := jsonb_path_query_array(
      state -> 'pending', '$[*] ? (@.depth < $depth)', jsonb_build_object('depth', depth));
    IF native_value IS DISTINCT FROM (state ->> 'native')::bigint AND native_value IS NOT NULL THEN
      pending := pending || jsonb_build_object('first', native_value, 'last', native_value,
        'depth', depth - 1, 'value', CASE WHEN lazyrep_internal.are_identity_states_current()
          THEN lazyrep_internal.exchange_value(sequence, native_value) END);
    END IF;
  END IF;
  PERFORM lazyrep_internal.store_identity_state(sequence, jsonb_build_object(
    'step', seqincrement, 'cache', seqcache, 'before_start', seqstart::numeric - seqincrement,
    'depth', depth, 'pending', pending), native_value)
  FROM pg_sequence WHERE seqrelid = sequence;
END $$;

-- Returns the final value of a row's column, or null if the row has an explicit value.
CREATE OR REPLACE FUNCTION lazyrep_internal.resolve_identity(
  new_row anyelement, column_name text, sequence regclass, depth int)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  state jsonb := lazyrep_internal.get_identity_states() -> pg_relation_filenode(sequence)::text;
  read_count bigint := pg_stat_get_xact_blocks_fetched(sequence) - (state ->> 'reads')::bigint;
  native_value bigint := lazyrep_internal.find_native_value(sequence);
  pending jsonb := state -> 'pending';
  draws jsonb;
  draws_index int;
  row_value bigint;
  value bigint;
BEGIN
  IF state IS NULL OR native_value IS NULL THEN
    RETURN NULL;
  END IF;
  -- setval and the applier can move the storage back, so a native value can repeat.
  IF native_value IS DISTINCT FROM (state ->> 'native')::bigint OR read_count > 0 THEN
    draws := lazyrep_internal.find_unobserved_draws(sequence, state, native_value, read_count);
    IF draws IS NOT NULL THEN
      pending := pending || (draws || jsonb_build_object('depth', depth));
    END IF;
    IF lazyrep_internal.has_value(new_row, column_name, native_value) THEN
      value := lazyrep_internal.exchange_value(sequence, native_value);
    ELSIF native_value IS DISTINCT FROM (state ->> 'native')::bigint THEN
      pending := pending
        || jsonb_build_object('first', native_value, 'last', native_value, 'depth', depth);
    END IF;
  ELSIF pending = '[]' THEN
    RETURN NULL;
  END IF;
  IF value IS NULL AND pending <> '[]' THEN
    EXECUTE format('SELECT ($1).%I', column_name) INTO row_value USING new_row;
    SELECT entry, index - 1 INTO draws, draws_index
    FROM jsonb_array_elements(pending) WITH ORDINALITY entries (entry, index)
    WHERE row_value BETWEEN SYMMETRIC (entry ->> 'first')::numeric AND (entry ->> 'last')::numeric
      AND (row_value - (entry ->> 'first')::numeric) % (state ->> 'step')::numeric = 0
      AND (entry ->> 'depth')::int >= depth;
    IF (draws -> 'is_uncertain')::boolean THEN
      RAISE serialization_failure USING MESSAGE = format(
        'value %s of column %I may or may not have been drawn from sequence %s',
        row_value, column_name, sequence);
    ELSIF draws IS NOT NULL THEN
      value := coalesce((draws ->> 'value')::bigint, lazyrep_internal.exchange_value(sequence, row_value));
      IF draws -> 'first' = draws -> 'last' THEN
        pending := pending - draws_index;
      END IF;
    END IF;
  END IF;
  PERFORM lazyrep_internal.store_identity_state(
    sequence, state || jsonb_build_object('depth', depth, 'pending', pending), native_value);
  RETURN value;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.replace_identity() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  target record;
  context text;
  depth int;
  value bigint;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  -- It matches "PL/pgSQL function " too, so a client's own statement has depth 1.
  depth := cardinality(string_to_array(context, 'SQL function ')) - 1;
  FOR target IN SELECT * FROM lazyrep_internal.list_identity_columns(TG_RELID) LOOP
    IF TG_LEVEL = 'STATEMENT' THEN
      PERFORM lazyrep_internal.begin_identity_statement(target.sequence, depth);
      CONTINUE;
    END IF;
    value := lazyrep_internal.resolve_identity(NEW, target.column_name, target.sequence, depth);
    CONTINUE WHEN value IS NULL;
    IF target.is_inherited AND NOT lazyrep_internal.has_value(NEW, target.column_name, value) THEN
      value := lazyrep_internal.fit_partition(TG_RELID, NEW, target.column_name, target.sequence, value);
    END IF;
    NEW := jsonb_populate_record(NEW, jsonb_build_object(target.column_name, value));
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

REVOKE ALL ON FUNCTION
  lazyrep_internal.store_identity_state, lazyrep_internal.exchange_value,
  lazyrep_internal.assign_pending_identities, lazyrep_internal.skip_native_value,
  lazyrep_internal.begin_identity_statement(regclass, int), lazyrep_internal.resolve_identity,
  lazyrep_internal.replace_identity
FROM PUBLIC;

-- Each replica counts its own transaction ids, so clients get theirs from a counter in the certifier
-- log. The agent's own code keeps the native ids: only a superuser has USAGE on lazyrep_private.

SELECT lazyrep_internal.rename_built_in(name) FROM unnest(ARRAY[
  'pg_current_xact_id', 'pg_current_xact_id_if_assigned', 'pg_xact_status', 'pg_current_snapshot',
  'txid_current', 'txid_current_if_assigned', 'txid_status', 'txid_current_snapshot']) name;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_transaction_id(assigns boolean) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  id text := nullif(current_setting('lazyrep_internal.transaction_id', true), '');
BEGIN
  -- The applier evaluates the default of a new column, and then replaces the value.
  IF current_setting('session_replication_role') = 'replica' THEN
    RETURN lazyrep_txid_current();
  ELSIF id IS NULL AND (assigns OR lazyrep_txid_current_if_assigned() IS NOT NULL) THEN
    id := lazyrep_set_config(
      'lazyrep_internal.transaction_id', lazyrep_internal.call_agent('transaction_id'), true);
  END IF;
  RETURN id;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.txid_current() RETURNS bigint LANGUAGE sql STABLE
RETURN lazyrep_get_transaction_id(true);

CREATE OR REPLACE FUNCTION pg_catalog.txid_current_if_assigned() RETURNS bigint LANGUAGE sql STABLE
RETURN lazyrep_get_transaction_id(false);

CREATE OR REPLACE FUNCTION pg_catalog.pg_current_xact_id() RETURNS xid8 LANGUAGE sql STABLE
RETURN CASE WHEN has_schema_privilege('lazyrep_private'::regnamespace, 'USAGE')
  THEN lazyrep_pg_current_xact_id() ELSE lazyrep_get_transaction_id(true)::text::xid8 END;

CREATE OR REPLACE FUNCTION pg_catalog.pg_current_xact_id_if_assigned() RETURNS xid8
LANGUAGE sql STABLE
RETURN CASE WHEN has_schema_privilege('lazyrep_private'::regnamespace, 'USAGE')
  THEN lazyrep_pg_current_xact_id_if_assigned()
  ELSE lazyrep_get_transaction_id(false)::text::xid8 END;

-- These would compare a client's id with the native ids of one replica.
DO $$
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT substr(proname, length('lazyrep_') + 1) AS name, proname,
           pg_get_function_arguments(oid) AS arguments, pg_get_function_result(oid) AS result,
           CASE WHEN pronargs = 1 THEN '$1' END AS parameters
    FROM pg_proc WHERE oid < 10000 AND proname IN ('lazyrep_pg_xact_status', 'lazyrep_txid_status',
      'lazyrep_pg_current_snapshot', 'lazyrep_txid_current_snapshot')
  LOOP
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE plpgsql STRICT AS %L',
      target.name, target.arguments, target.result,
      format($body$BEGIN
               IF NOT pg_catalog.has_schema_privilege('lazyrep_private', 'USAGE') THEN
                 RAISE feature_not_supported USING
                   MESSAGE = '%s knows only the transactions of one replica',
                   HINT = 'Use lazyrep.transaction_id and lazyrep.transaction_status.';
               END IF;
               RETURN pg_catalog.%I(%s);
             END$body$, target.name, target.proname, target.parameters));
  END LOOP;
END $$;

-- A column default from before the renaming still calls the original.
DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', adrelid::regclass, attname,
                  regexp_replace(expression, '\mlazyrep_(?=txid_current|pg_current_xact_id)', '', 'g'))
    FROM pg_attrdef JOIN lazyrep_internal.user_relations r ON r.oid = adrelid
    JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum, pg_get_expr(adbin, adrelid) expression
    WHERE expression ~ '\mlazyrep_(txid_current|pg_current_xact_id)'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
