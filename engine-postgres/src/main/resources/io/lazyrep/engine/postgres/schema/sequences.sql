-- A shared sequence takes its values from a counter in the certifier log, which setval moves too. Its
-- own storage follows the committed values, and is refreshed from the counter before a query reads it.
--
-- CREATE and RESTART give a sequence new storage, which only their transaction sees. Until that
-- commits, the sequence is private and works natively, as temporary ones always do. The commit
-- registers its final state as the origin of a new counter. Any other ALTER keeps the counter, until its
-- transaction moves the sequence back. That detaches the new storage, which is then private too.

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
-- report_temporary_draw needs tickets that differ from the values of clients' sequences.
ALTER SEQUENCE lazyrep_internal.draw_tickets START 6123456789000000000 RESTART;

-- The identity column of a temporary table draws natively and has no trigger. This reports the
-- backend's last native draw if it is such a value. Every other draw is native or ends with a ticket, so
-- this must precede only lastval and the tickets that belong to no draw.
CREATE OR REPLACE FUNCTION lazyrep_internal.report_temporary_draw() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pg_my_temp_schema() = 0 THEN
    RETURN;
  END IF;
  BEGIN
    PERFORM lazyrep_report_temporary_value(sequence, lazyrep_lastval(), true)
    FROM unnest(ARRAY(
      SELECT seqrelid FROM pg_depend JOIN pg_sequence ON seqrelid = objid AND classid = 'pg_class'::regclass
      WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema())) sequence
    WHERE lazyrep_internal.find_native_value(sequence) = lazyrep_lastval();
  EXCEPTION WHEN object_not_in_prerequisite_state THEN
    RETURN;
  END;
END $$;

-- Whether this transaction's ALTER has copied the storage of a shared sequence. A rollback discards the copy.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_altered(sequence regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF pg_relation_filenode(sequence) = ANY (
    nullif(current_setting('lazyrep_internal.altered_storages', true), '')::oid[])
  THEN
    RETURN sequence IN (SELECT own.sequence FROM lazyrep_internal.own_sequences own);
  END IF;
  RETURN false;
END $$;

-- The agent knows this, because ROLLBACK TO must undo it only together with the ALTER.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_detached(sequence regclass) RETURNS boolean LANGUAGE sql
RETURN CASE WHEN lazyrep_internal.is_altered(sequence)
  THEN lazyrep_internal.call_agent('is_detached ' || pg_relation_filenode(sequence)::text)::boolean ELSE false END;

CREATE OR REPLACE FUNCTION lazyrep_internal.detach_storage(sequence regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lazyrep_setval(sequence, value, is_called)
  FROM lazyrep_internal.read_position(lazyrep_internal.describe_sequence(sequence));
  PERFORM lazyrep_internal.send_to_agent('detach ' || pg_relation_filenode(sequence));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.is_shared(sequence regclass) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class
                 WHERE oid = sequence AND relfilenode = pg_relation_filenode(sequence)) THEN
    RAISE serialization_failure USING MESSAGE = format(
      'sequence %s was created or reset after the snapshot of this transaction', sequence);
  END IF;
  RETURN EXISTS (SELECT FROM lazyrep_internal.sequences
                 WHERE sequence_id = sequence AND filenode = pg_relation_filenode(sequence))
    AND NOT lazyrep_internal.is_detached(sequence);
END $$;

-- The fields that SequenceCalls.java reads, or null if the sequence is private. The name travels as
-- hexadecimal UTF-8, which no client encoding changes. An altered sequence must not wrap its counter around.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_sequence(sequence regclass) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  description text;
  is_altered boolean := lazyrep_internal.is_altered(sequence);
BEGIN
  SELECT concat_ws(' ', sequence_id, encode(convert_to(nspname || '.' || relname, 'UTF8'), 'hex'),
    sequence_key, counter_name, origin_value, is_origin_called, origin_increment,
    seqincrement, seqmin, seqmax, seqcycle AND NOT is_altered)
  INTO description
  FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
  JOIN pg_class c ON c.oid = sequence_id JOIN pg_namespace n ON n.oid = relnamespace
  WHERE sequence_id = sequence AND filenode = pg_relation_filenode(sequence);
  IF NOT FOUND THEN
    PERFORM lazyrep_internal.is_shared(sequence);
    -- Its own storage would repeat the values that other replicas have drawn.
    IF current_setting('lazyrep_internal.is_agent', true) = 'on' AND EXISTS (
      SELECT FROM pg_class c WHERE oid = sequence AND relpersistence = 'p'
        AND relnamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)
        AND NOT lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin))
    THEN
      RAISE data_corrupted USING MESSAGE = format('this replica has lost the counter of sequence %s', sequence),
        HINT = 'Run lazyrep verify.';
    END IF;
  ELSIF is_altered AND lazyrep_internal.is_detached(sequence) THEN
    RETURN NULL;
  END IF;
  RETURN description;
END $$;

-- Returns the agent's reply, which is empty if the sequence is exhausted, or null if it is private.
CREATE OR REPLACE FUNCTION lazyrep_internal.request_lease(sequence regclass, call_name text, argument int)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  description text := lazyrep_internal.describe_sequence(sequence);
  is_altered boolean := lazyrep_internal.is_altered(sequence);
  reply text;
BEGIN
  IF description IS NULL THEN
    RETURN NULL;
  ELSIF NOT is_altered THEN
    RETURN lazyrep_internal.call_agent(concat_ws(' ', call_name, description, argument));
  ELSIF NOT lazyrep_internal.call_agent('is_reversed ' || description)::boolean THEN
    reply := lazyrep_internal.call_agent(concat_ws(' ', call_name, description, argument));
    IF reply <> '' OR NOT (SELECT seqcycle FROM pg_sequence WHERE seqrelid = sequence) THEN
      RETURN reply;
    END IF;
  END IF;
  PERFORM lazyrep_internal.detach_storage(sequence);
  RETURN NULL;
END $$;

-- Returns the next value of a shared sequence, or null if the sequence is private.
CREATE OR REPLACE FUNCTION lazyrep_internal.draw_value(sequence regclass) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  leases jsonb := nullif(current_setting('lazyrep_internal.sequence_leases', true), '');
  storage text := pg_relation_filenode(sequence);
  lease jsonb;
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
    PERFORM lazyrep_internal.end_native_lease(sequence);
    reply := lazyrep_internal.request_lease(sequence, 'lease', NULL);
    IF reply IS NULL THEN
      RETURN NULL;
    ELSIF reply = '' THEN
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

-- For the requests that end the lease of a sequence. The new ticket invalidates its copy.
CREATE OR REPLACE FUNCTION lazyrep_internal.call_agent_without_leases(request text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM lazyrep_internal.report_native_draws();
  PERFORM lazyrep_nextval('lazyrep_internal.draw_tickets');
  RETURN lazyrep_internal.call_agent(request);
END $$;

-- The position of a counter. description is that of describe_sequence.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_position(
  description text, OUT value bigint, OUT is_called boolean, OUT epoch bigint)
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  fields text[] := string_to_array(lazyrep_internal.call_agent_without_leases('position ' || description), ' ');
BEGIN
  value := fields[1];
  is_called := fields[2];
  epoch := fields[3];
END $$;

-- Implements setval. The storage moves only after the counter, because nothing moves it back within an epoch.
CREATE OR REPLACE FUNCTION lazyrep_internal.set_value(sequence regclass, value bigint, is_called boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  description text;
  new_epoch bigint;
BEGIN
  -- It takes the lock of the original without reading the storage.
  PERFORM lazyrep_internal.find_native_value(sequence);
  description := lazyrep_internal.describe_sequence(sequence);
  IF description IS NOT NULL AND lazyrep_internal.is_altered(sequence) AND (
    SELECT lazyrep_internal.call_agent('is_reversed ' || description)::boolean
      OR (set_value.value::numeric - counter.value) / seqincrement + set_value.is_called::int < counter.is_called::int
    FROM pg_sequence, lazyrep_internal.read_position(description) counter WHERE seqrelid = sequence)
  THEN
    PERFORM lazyrep_internal.detach_storage(sequence);
    description := NULL;
  END IF;
  -- For a value outside the bounds, the original raises the error.
  IF description IS NOT NULL
    AND EXISTS (SELECT FROM pg_sequence WHERE seqrelid = sequence AND value BETWEEN seqmin AND seqmax)
  THEN
    new_epoch := lazyrep_internal.call_agent_without_leases(concat_ws(' ', 'setval', description, value, is_called));
  END IF;
  PERFORM lazyrep_setval(sequence, value, is_called);
  IF description IS NULL AND current_setting('lazyrep_internal.is_agent', true) = 'on' THEN
    -- The native currval no longer belongs to a lease from before the sequence became private.
    PERFORM lazyrep_internal.send_to_agent('native_end ' || sequence::oid);
  END IF;
  -- The applier can have stored a later setval since the reply.
  IF new_epoch < (lazyrep_internal.read_position(description)).epoch THEN
    PERFORM lazyrep_internal.align_storage(sequence);
  END IF;
  PERFORM lazyrep_internal.resume_native_lease(sequence);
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
  call_name text := CASE WHEN NEW.value IS NULL THEN 'current' ELSE 'assigned' END;
BEGIN
  IF NOT has_sequence_privilege(NEW.caller, NEW.sequence,
                                CASE WHEN NEW.value IS NULL THEN 'USAGE, UPDATE' ELSE 'UPDATE' END) THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      'permission denied for sequence %s', (SELECT relname FROM pg_class WHERE oid = NEW.sequence));
  END IF;
  IF NEW.value IS NULL AND lazyrep_internal.get_native_leases() ? NEW.sequence::oid::text THEN
    -- The native cache has the next values.
    PERFORM lazyrep_internal.begin_native_draws(NEW.sequence, 1, false);
    NEW.value := lazyrep_nextval(NEW.sequence);
    PERFORM lazyrep_internal.confirm_native_draws(NEW.sequence);
    RETURN NEW;
  ELSIF NEW.value IS NULL THEN
    NEW.value := lazyrep_internal.draw_value(NEW.sequence);
    IF NEW.value IS NOT NULL THEN
      IF lazyrep_internal.is_aligned(NEW.sequence) THEN
        PERFORM lazyrep_internal.align_storage(NEW.sequence);
      END IF;
      RETURN NEW;
    END IF;
    NEW.value := lazyrep_nextval(NEW.sequence);
    NEW.is_called := true;
  ELSE
    PERFORM lazyrep_internal.report_native_draws();
    PERFORM lazyrep_internal.set_value(NEW.sequence, NEW.value, NEW.is_called);
  END IF;
  IF NEW.is_called THEN
    PERFORM lazyrep_internal.send_to_agent(
      concat_ws(' ', call_name, lazyrep_internal.get_sequence_key(NEW.sequence), NEW.value));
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

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_insert_sequence_call(regclass, bigint, boolean) RETURNS bigint
LANGUAGE sql @ALLOW_VIEWS@
BEGIN ATOMIC
  INSERT INTO lazyrep_internal.sequence_calls (sequence, value, is_called) VALUES ($1, $2, $3)
  RETURNING value;
END;

-- Only the calling session can access a temporary sequence, and it gains nothing from a false report.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_report_temporary_value(sequence regclass, value bigint, is_drawn boolean)
RETURNS void LANGUAGE sql SECURITY DEFINER
BEGIN ATOMIC
  SELECT lazyrep_internal.send_to_agent(concat_ws(' ', CASE WHEN is_drawn THEN 'current' ELSE 'assigned' END,
    lazyrep_internal.get_sequence_key(sequence), value))
  FROM pg_class WHERE oid = sequence AND relnamespace = pg_my_temp_schema() AND value IS NOT NULL;
END;

-- A read-only transaction cannot insert into the view. The originals then accept only a temporary sequence.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_call_native_sequence(sequence regclass, value bigint, is_called boolean)
RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  result bigint := CASE WHEN value IS NULL THEN lazyrep_nextval(sequence)
    ELSE lazyrep_setval(sequence, value, is_called) END;
BEGIN
  IF is_called IS NOT FALSE THEN
    PERFORM lazyrep_report_temporary_value(sequence, result, value IS NULL);
  END IF;
  RETURN result;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_call_sequence(regclass, bigint, boolean) RETURNS bigint LANGUAGE sql
RETURN CASE WHEN current_setting('transaction_read_only') = 'on' THEN lazyrep_call_native_sequence($1, $2, $3)
  ELSE lazyrep_insert_sequence_call($1, $2, $3) END;

-- DrawPlanner.java sets planned_draw to "sequence::first value" around an INSERT that calls nextval. The
-- agent aborts a transaction that reports a plan which it has not made.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_take_planned_value() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  plan text := current_setting('lazyrep_internal.planned_draw');
  ignored text := lazyrep_set_config('lazyrep_internal.planned_draw', '', true);
BEGIN
  -- The ticket is for report_temporary_draw.
  PERFORM lazyrep_internal.send_to_agent('planned ' || plan), lazyrep_nextval('lazyrep_internal.draw_tickets');
  RETURN split_part(plan, ':', 3);
END $$;

-- It runs with the caller's rights and search_path.
CREATE OR REPLACE FUNCTION pg_catalog.nextval(regclass) RETURNS bigint LANGUAGE plpgsql STRICT AS $$
BEGIN
  IF pg_catalog.starts_with(pg_catalog.current_setting('lazyrep_internal.planned_draw', true),
      pg_catalog.concat($1::pg_catalog.oid, '::'))
    AND pg_catalog.has_sequence_privilege($1, 'USAGE, UPDATE')
  THEN
    RETURN pg_catalog.lazyrep_take_planned_value();
  END IF;
  RETURN pg_catalog.lazyrep_call_sequence($1, NULL, NULL);
END $$;

-- With an OID from the range that releases leave unused, it counts as built in, so a table with a
-- serial column has a known table set. SequenceDraw.java has the same number.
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
  PERFORM lazyrep_internal.report_native_draws();
  reply := lazyrep_internal.call_agent(request);
  IF reply = '' THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = message;
  END IF;
  RETURN reply;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_drawn_value(regclass) RETURNS bigint
LANGUAGE sql STRICT SECURITY DEFINER
RETURN lazyrep_internal.get_current_value(
  concat('currval ', lazyrep_internal.get_sequence_key($1)),
  format('currval of sequence "%s" is not yet defined in this session',
         (SELECT relname FROM pg_class WHERE oid = $1)));

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_check_sequence_access(sequence regclass) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_sequence_privilege(sequence, 'SELECT, USAGE') THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      'permission denied for sequence %s', (SELECT relname FROM pg_class WHERE oid = sequence));
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.currval(regclass) RETURNS bigint LANGUAGE sql STRICT
RETURN CASE WHEN (SELECT relnamespace FROM pg_class WHERE oid = $1) = pg_my_temp_schema() THEN lazyrep_currval($1)
  WHEN lazyrep_check_sequence_access($1) THEN lazyrep_get_drawn_value($1) END;

-- The sequence is null unless it is a committed and permanent one. Dropping it makes lastval undefined.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_last_draw(OUT value bigint, OUT sequence regclass)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  UNDEFINED_MESSAGE CONSTANT text := 'lastval is not yet defined in this session';
  key text;
BEGIN
  value := lazyrep_internal.get_current_value('lastval', UNDEFINED_MESSAGE);
  key := lazyrep_internal.call_agent('last_sequence');
  SELECT sequence_id INTO sequence FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
  WHERE sequence_key = key;
  IF NOT FOUND AND NOT EXISTS (SELECT FROM pg_sequence WHERE lazyrep_internal.get_sequence_key(seqrelid) = key) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = UNDEFINED_MESSAGE;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lastval() RETURNS bigint LANGUAGE sql
RETURN (SELECT value FROM lazyrep_get_last_draw() WHERE lazyrep_check_sequence_access(sequence));

-- Moves the storage of a shared sequence to the position of its counter.
CREATE OR REPLACE FUNCTION lazyrep_internal.align_storage(sequence regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  description text := lazyrep_internal.describe_sequence(sequence);
BEGIN
  IF description IS NULL THEN
    RETURN;
  END IF;
  PERFORM lazyrep_setval(sequence, value, is_called) FROM lazyrep_internal.read_position(description);
  PERFORM lazyrep_internal.resume_native_lease(sequence);
END $$;

-- ALTER ------------------------------------------------------------------------------------------

-- The sequences whose storage this transaction can have replaced.
CREATE OR REPLACE VIEW lazyrep_internal.own_sequences AS
SELECT r.oid::regclass AS sequence, nspname, relname
FROM lazyrep_internal.own_locks JOIN lazyrep_internal.user_relations r ON r.oid = relation_id
WHERE blocks_writers AND relkind = 'S';

CREATE OR REPLACE FUNCTION lazyrep_internal.list_words(source text) RETURNS name[] LANGUAGE sql IMMUTABLE
RETURN array_remove(regexp_split_to_array(lower(source COLLATE "C"), '[^\w$\u0080-\U0010FFFF]+'), '')::name[];

-- A superset of the shared sequences that a command can restart. command is null if it is unknown.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_restart_candidates(command text) RETURNS SETOF oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  words name[] := lazyrep_internal.list_words(command);
BEGIN
  IF command !~* 'restart' THEN
    RETURN;
  END IF;
  RETURN QUERY
  SELECT sequence_id FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
  WHERE command IS NULL OR command ~* 'u&"' OR EXISTS (
    SELECT FROM pg_class
    WHERE oid = ANY (sequence_id || ARRAY(
        SELECT refobjid FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND objid = sequence_id AND deptype = 'i'))
      AND lazyrep_internal.list_words(relname) <@ words);
END $$;

-- Makes a sequence shared again after ALTER has copied its storage. Before the command, it records
-- the sequences that are private already.
--
-- A restart leaves the storage uncalled, and any other ALTER copies it. So the storage that a command
-- can restart is aligned first. If it is uncalled afterwards, it has the next value in both cases.
CREATE OR REPLACE FUNCTION lazyrep_internal.follow_altered_sequences() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lc_messages = 'C' AS $$
DECLARE
  private_ids oid[] := ARRAY(
    SELECT sequence::oid FROM lazyrep_internal.own_sequences
    JOIN lazyrep_internal.sequences ON sequence_id = sequence
    WHERE filenode <> pg_relation_filenode(sequence) OR lazyrep_internal.is_detached(sequence));
  sequence regclass;
  context text;
  candidate_ids oid[];
  current_value bigint;
BEGIN
  IF TG_EVENT = 'ddl_command_start' THEN
    PERFORM lazyrep_internal.report_before_new_storage();
    GET DIAGNOSTICS context = PG_CONTEXT;
    candidate_ids := ARRAY(SELECT lazyrep_internal.list_restart_candidates(CASE
      WHEN strpos(context, E'\n') = 0 THEN current_query()
      WHEN starts_with(split_part(context, E'\n', 2), 'SQL statement "') THEN context END));
    PERFORM lazyrep_internal.align_storage(id) FROM unnest(candidate_ids) id
    WHERE pg_sequence_last_value(id) IS NULL;
    PERFORM lazyrep_set_config('lazyrep_internal.restart_candidates', candidate_ids::text, true);
    PERFORM lazyrep_set_config('lazyrep_internal.private_sequences', private_ids::text, true);
    RETURN;
  END IF;
  FOR sequence IN
    SELECT unnest(private_ids)
    EXCEPT SELECT unnest(current_setting('lazyrep_internal.private_sequences')::oid[])
  LOOP
    CONTINUE WHEN pg_sequence_last_value(sequence) IS NULL
      AND sequence::oid = ANY (current_setting('lazyrep_internal.restart_candidates')::oid[]);
    PERFORM lazyrep_internal.relink_sequence(sequence), lazyrep_set_config('lazyrep_internal.altered_storages',
      (nullif(current_setting('lazyrep_internal.altered_storages', true), '')::oid[]
        || pg_relation_filenode(sequence))::text, true);
    current_value := (lazyrep_internal.read_position(lazyrep_internal.describe_sequence(sequence))).value;
    IF EXISTS (SELECT FROM pg_sequence WHERE seqrelid = sequence
               AND current_value NOT BETWEEN seqmin AND seqmax) THEN
      RAISE invalid_parameter_value USING MESSAGE = format(
        'the current value (%s) of sequence %s is outside its new bounds', current_value, sequence);
    END IF;
    PERFORM lazyrep_internal.resume_native_lease(sequence);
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
    SELECT own.*, lazyrep_internal.is_shared(sequence) AS is_shared, s.tableoid, s.ctid, s.xmin
    FROM lazyrep_internal.own_sequences own
    LEFT JOIN lazyrep_internal.sequences s ON sequence_id = sequence ORDER BY sequence
  LOOP
    CONTINUE WHEN private.is_shared AND NOT lazyrep_internal.is_own_row(private.tableoid, private.ctid, private.xmin);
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

-- As store_position, for SequenceRefresher.java. It leaves the epoch to the applier. It omits a
-- sequence that a local transaction has altered, because that can be the reader. The storage of an identity
-- column also moves back, because native leases leave it after values that were returned. That needs
-- allows_rewind. With expected_value, only storage with that value moves.
CREATE OR REPLACE FUNCTION lazyrep_internal.refresh_storage(
  counter text, new_epoch bigint, value bigint, is_called boolean, allows_rewind boolean, expected_value bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' AS $$
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT sequence_id, epoch < new_epoch OR seqcycle AS can_move_back, seqincrement > 0 AS ascends,
      EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = sequence_id AND deptype = 'i')
        AS is_identity
    FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
    WHERE counter_name = counter AND epoch <= new_epoch AND value BETWEEN seqmin AND seqmax
  LOOP
    IF target.is_identity THEN
      -- With the lock of the sequence, only fill_native_cache can hold the row, and it waits for nothing.
      PERFORM pg_sequence_last_value(target.sequence_id), lazyrep_set_config('lock_timeout', '0', true);
      PERFORM FROM pg_sequence WHERE seqrelid = target.sequence_id FOR SHARE;
      PERFORM lazyrep_setval(target.sequence_id, value, is_called)
      FROM pg_sequence_last_value(target.sequence_id) stored_value
      WHERE (expected_value IS NULL OR expected_value = stored_value)
        AND (allows_rewind OR (is_called AND ((value > stored_value) = target.ascends) IS NOT FALSE));
    ELSIF target.can_move_back OR (is_called AND coalesce(
      sign(value::numeric - pg_sequence_last_value(target.sequence_id))
        = CASE WHEN target.ascends THEN 1 ELSE -1 END, true))
    THEN
      PERFORM lazyrep_setval(target.sequence_id, value, is_called);
    END IF;
  END LOOP;
EXCEPTION WHEN lock_not_available THEN
  RETURN;
END $$;

CREATE INDEX IF NOT EXISTS sequences_counter_name_idx ON lazyrep_internal.sequences (counter_name);

REVOKE ALL ON FUNCTION
  lazyrep_internal.draw_value, lazyrep_internal.replace_storage, lazyrep_internal.get_current_value,
  lazyrep_internal.register_sequence, lazyrep_internal.store_position,
  lazyrep_internal.run_sequence_call, lazyrep_internal.relink_sequence,
  lazyrep_internal.follow_altered_sequences, lazyrep_internal.align_storage,
  lazyrep_internal.refresh_storage, lazyrep_internal.call_agent_without_leases,
  lazyrep_internal.read_position, lazyrep_internal.set_value, lazyrep_internal.request_lease,
  lazyrep_internal.detach_storage
FROM PUBLIC;
