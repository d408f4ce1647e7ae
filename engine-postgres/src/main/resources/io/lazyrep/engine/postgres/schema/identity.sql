-- The default of an identity column calls no function that can be replaced. It draws a native value
-- from the sequence's storage on this replica, and a row trigger exchanges that for a shared value.
--
-- The trigger must tell a native value from an explicit one. It compares an observation of the
-- sequence with the previous one, which a setting keeps for each sequence's storage:
--   native    the backend's native currval
--   stored    the last value in the storage, which other backends advance too
--   reads     the backend's count of reads of the storage, less its scans; a draw that misses its cache makes one
--   ticket    the backend's native lastval
--   depth     the call depth of the last statement or row
--   pending   the draws of rows whose expressions are still running, and may insert other rows:
--             a list of {first, last, depth, value}. value is the shared value if one is assigned.
--             is_uncertain marks a range that can also contain the draws of other backends.
--             is_deferred marks a row whose shared value is assigned before the next draw or currval.
--   is_outdated a rollback has followed this observation, and only other sequences were observed since
--   statements  for a partitioned table, the key of the last statement that can draw, by call depth
--
-- Each call of jsonb_populate_record must be a subquery. As a simple expression of PL/pgSQL, it would
-- keep the table's row type until the transaction ends, and drop the columns that ALTER has added.

-- Like draw_tickets, it shows that a rollback has restored an outdated setting.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS lazyrep_internal.identity_tickets CACHE 1000;
-- is_value_repeated needs tickets that differ from the values of clients' sequences.
ALTER SEQUENCE lazyrep_internal.identity_tickets START 7123456789000000000 RESTART;

-- The identity columns of a table and of its ancestors.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_identity_columns(table_id oid)
RETURNS TABLE (sequence oid, column_name name, is_inherited boolean) LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tables (id) AS (
    SELECT table_id UNION SELECT pg_catalog.pg_partition_ancestors(table_id)::oid
    UNION SELECT pg_catalog.unnest(ARRAY(SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = id)) FROM tables)
  SELECT objid, attname, id <> table_id
  FROM pg_catalog.unnest(ARRAY(TABLE tables)) id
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

-- A scan reads the storage's only block, and returns its only tuple.
CREATE OR REPLACE FUNCTION lazyrep_internal.count_storage_reads(sequence regclass) RETURNS bigint LANGUAGE sql
RETURN pg_stat_get_xact_blocks_fetched(sequence) - pg_stat_get_xact_tuples_returned(sequence);

-- Stores "state" with a new observation.
CREATE OR REPLACE FUNCTION lazyrep_internal.store_identity_state(
  sequence regclass, state jsonb, native_value bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored_value bigint := pg_sequence_last_value(sequence);
  states jsonb := lazyrep_internal.get_identity_states();
  is_current boolean := states IS NULL OR lazyrep_internal.are_identity_states_current();
  -- The rollback of a statement that cannot draw outdates no earlier observation.
  ticket bigint := CASE WHEN is_current AND (state -> 'keeps_ticket')::boolean THEN (states -> 'ticket')::bigint
    ELSE lazyrep_nextval('lazyrep_internal.identity_tickets') END;
  ignored text;
BEGIN
  IF NOT is_current THEN
    -- A statement of a lower depth can be a caller, whose row is still running.
    states := (
      SELECT jsonb_object_agg(key,
        CASE WHEN value -> 'depth' < state -> 'depth' THEN value ELSE value || '{"is_outdated": true}' END)
      FROM jsonb_each(states - 'ticket'));
  END IF;
  ignored := lazyrep_set_config('lazyrep_internal.identity_values', (
    coalesce(states, '{}') || jsonb_build_object(
      'ticket', ticket,
      pg_relation_filenode(sequence), (state - 'is_outdated' - 'keeps_ticket') || jsonb_build_object(
        'sequence', sequence::oid, 'native', native_value, 'stored', stored_value,
        'ticket', ticket, 'reads', lazyrep_internal.count_storage_reads(sequence))))::text, true);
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

-- Returns "pending" with a shared value in each entry that has is_deferred.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_deferred_values(sequence regclass, pending jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  FOR entry_index IN 0 .. jsonb_array_length(pending) - 1 LOOP
    IF pending -> entry_index ? 'is_deferred' THEN
      pending := jsonb_set(pending, ARRAY[entry_index::text],
        ((pending -> entry_index) - 'is_deferred') || jsonb_build_object(
          'value', lazyrep_internal.exchange_value(sequence, (pending -> entry_index ->> 'first')::bigint)));
    END IF;
  END LOOP;
  RETURN pending;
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
      AND lazyrep_internal.are_identity_states_current() AND NOT state ? 'is_outdated'
    THEN
      PERFORM lazyrep_internal.store_identity_state(sequence, jsonb_insert(state, '{pending,0}',
        jsonb_build_object('first', native_value, 'last', native_value, 'depth', state -> 'depth',
          'value', lazyrep_internal.exchange_value(sequence, native_value))), native_value);
    ELSIF state @? '$.pending[*].is_deferred' THEN
      PERFORM lazyrep_internal.store_identity_state(sequence, state || jsonb_build_object(
        'pending', lazyrep_internal.assign_deferred_values(sequence, state -> 'pending')), native_value);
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
    -- The values in between can be the rest of this backend's cache, or a move by the applier.
    is_uncertain := is_uncertain OR (read_count > 0 AND previous <> (state ->> 'native')::numeric);
    previous := state ->> 'native';
  END IF;
  RETURN CASE WHEN (native_value - previous) / step > 1 THEN jsonb_build_object(
    'first', previous + step, 'last', native_value - step, 'is_uncertain', is_uncertain) END;
END $$;

-- Whether the table's partition key uses the column only in expressions. Each column that a key uses
-- depends on its table.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_in_key_expression(table_id oid, column_name name) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_partitioned_table
    JOIN pg_attribute ON attrelid = partrelid AND attname = column_name AND attnum <> ALL (partattrs)
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = partrelid AND objsubid = attnum
      AND refclassid = classid AND refobjid = partrelid AND deptype = 'i'
    WHERE partrelid = table_id);
END $$;

-- A row was routed by its native value, and cannot move. Returns the first of max_draw_count shared values
-- that satisfies the partition's condition. If none does, the next attempt is routed by a nearby value.
CREATE OR REPLACE FUNCTION lazyrep_internal.draw_matching_value(
  table_id oid, new_row anyelement, column_name text, sequence regclass, value bigint,
  condition text, max_draw_count int)
RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  FOR draw_count IN 1 .. max_draw_count LOOP
    IF draw_count > 1 THEN
      value := lazyrep_internal.draw_value(sequence);
    END IF;
    -- A bound can have a domain with checks.
    IF EXISTS (SELECT FROM lazyrep_internal.query_as_owner(table_id,
      'SELECT NULL::tid, NULL::xid, NULL::bytea FROM (SELECT ($1).*) t WHERE ' || condition,
      (SELECT jsonb_populate_record(new_row, jsonb_build_object(column_name, draw_matching_value.value))), false))
    THEN
      RETURN value;
    END IF;
  END LOOP;
  PERFORM lazyrep_setval(sequence, value) FROM pg_sequence
  WHERE seqrelid = sequence AND (value > pg_sequence_last_value(sequence)) = (seqincrement > 0);
  RAISE serialization_failure USING SCHEMA = 'lazyrep_internal', MESSAGE = format(
    'the next value of sequence %s belongs to another partition than %s', sequence, table_id::regclass);
END $$;

-- Returns a shared value that belongs to the row's partition. It skips values for a hash or an expression.
CREATE OR REPLACE FUNCTION lazyrep_internal.fit_partition(
  table_id oid, new_row anyelement, column_name text, sequence regclass, value bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  condition text;
BEGIN
  -- Reading the condition evaluates key expressions, which must not run with the rights of this
  -- function. An ancestor that is newer than the snapshot may have one.
  IF NOT EXISTS (
    SELECT FROM pg_partition_ancestors(table_id) WHERE relid <> table_id AND NOT EXISTS (
      SELECT FROM pg_partitioned_table WHERE partrelid = relid AND partexprs IS NULL))
  THEN
    condition := pg_get_partition_constraintdef(table_id);
    IF strpos(condition, column_name) > 0 THEN
      RETURN lazyrep_internal.draw_matching_value(table_id, new_row, column_name, sequence, value, condition,
        CASE WHEN condition ~ 'satisfies_hash_partition' THEN 10000 ELSE 1 END);
    END IF;
  ELSIF EXISTS (SELECT FROM pg_partition_ancestors(table_id)
    WHERE lazyrep_internal.is_in_key_expression(relid, column_name::name))
  THEN
    BEGIN
      SELECT convert_from(result.value, 'UTF8') INTO condition FROM lazyrep_internal.query_as_owner(table_id,
        'SELECT NULL::tid, NULL::xid, convert_to(pg_get_partition_constraintdef($1), ''UTF8'')', table_id, false) result;
      -- A default partition without siblings has no condition.
      RETURN lazyrep_internal.draw_matching_value(
        table_id, new_row, column_name, sequence, value, coalesce(condition, 'true'), 100);
    EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
      -- The expression needs the client's search_path or rights. PostgreSQL checks the row afterwards.
      RETURN value;
    END;
  END IF;
  RETURN value;
END $$;

-- Makes the native values equal to the shared ones, so that fit_partition skips none unless other
-- sessions draw meanwhile. setval also discards the backend's native cache.
CREATE OR REPLACE FUNCTION lazyrep_internal.align_hash_key(table_id oid, column_name name, sequence regclass)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (
    SELECT FROM pg_partitioned_table
    JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs) AND attname = column_name
    WHERE partstrat = 'h' AND table_id IN (SELECT pg_partition_ancestors(partrelid)))
    OR EXISTS (
      SELECT FROM pg_partitioned_table
      WHERE partexprs IS NOT NULL AND table_id IN (SELECT pg_partition_ancestors(partrelid))
        AND lazyrep_internal.is_in_key_expression(partrelid, column_name))
  THEN
    PERFORM lazyrep_internal.align_storage(sequence);
  END IF;
END $$;

-- A native draw fails at the bound, although a setval that no commit has reported can have moved the
-- counter back. Only then does the storage follow, because it can contain draws that await an exchange.
CREATE OR REPLACE FUNCTION lazyrep_internal.align_exhausted_storage(sequence regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  stored_epoch bigint;
BEGIN
  SELECT epoch INTO stored_epoch FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
  WHERE sequence_id = sequence AND filenode = pg_relation_filenode(sequence)
    AND pg_sequence_last_value(sequence)::numeric + seqincrement NOT BETWEEN seqmin AND seqmax AND NOT seqcycle;
  IF NOT FOUND THEN
    RETURN;
  ELSIF stored_epoch < (lazyrep_internal.read_position(lazyrep_internal.describe_sequence(sequence))).epoch THEN
    PERFORM lazyrep_internal.align_storage(sequence);
  END IF;
END $$;

-- Follows the exchange of a row's native value, which can have been the last one. The first check reads no
-- storage, because resolve_identity would take that for a draw.
CREATE OR REPLACE FUNCTION lazyrep_internal.align_storage_after_row(sequence regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_sequence WHERE seqrelid = sequence AND NOT seqcycle
    AND lazyrep_currval(sequence)::numeric + seqincrement NOT BETWEEN seqmin AND seqmax)
  THEN
    PERFORM lazyrep_internal.align_exhausted_storage(sequence);
    PERFORM lazyrep_internal.skip_native_value(sequence);
  END IF;
END $$;

-- "context" is a trigger's PG_CONTEXT. The separator matches "PL/pgSQL function " too, so a client's own
-- statement has depth 1.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_call_depth(context text) RETURNS int LANGUAGE sql IMMUTABLE
RETURN cardinality(string_to_array(context, 'SQL function ')) - 1;

-- Is equal for all statement triggers of one statement. The first line of "context" names the trigger's function.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_statement_key(context text) RETURNS bigint LANGUAGE sql
RETURN hashtextextended(
  CASE WHEN strpos(context, E'\n') > 0 THEN substr(context, strpos(context, E'\n')) ELSE current_query() END,
  (extract(epoch FROM statement_timestamp()) * 1000000)::bigint);

-- A statement inherits the pending draws of its callers.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_identity_statement(
  sequence regclass, depth int, statement_key bigint, can_draw boolean)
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
      pending := pending || (jsonb_build_object('first', native_value, 'last', native_value, 'depth', depth - 1)
        || CASE WHEN lazyrep_internal.are_identity_states_current() AND NOT state ? 'is_outdated'
          THEN '{"is_deferred": true}' ELSE '{}' END::jsonb);
    END IF;
    IF can_draw THEN
      pending := lazyrep_internal.assign_deferred_values(sequence, pending);
    END IF;
  END IF;
  PERFORM lazyrep_internal.store_identity_state(sequence, jsonb_build_object(
    'step', seqincrement, 'cache', seqcache, 'before_start', seqstart::numeric - seqincrement,
    'depth', depth, 'pending', pending, 'keeps_ticket', NOT can_draw,
    'statements', coalesce(state -> 'statements', '{}') || jsonb_build_object(depth, statement_key)), native_value)
  FROM pg_sequence WHERE seqrelid = sequence;
END $$;

-- Whether the backend has drawn native_value again since the observation "state", as it can after
-- setval or the applier has moved the storage back. pg_sequence_last_value reads the storage too.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_value_repeated(sequence regclass, state jsonb, native_value bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  last_drawn_value bigint := lazyrep_lastval();
  observed_value bigint := state ->> 'stored';
BEGIN
  IF last_drawn_value = (state ->> 'ticket')::bigint THEN
    RETURN false;
  ELSIF last_drawn_value = native_value OR (
    pg_sequence_last_value(sequence) IS DISTINCT FROM observed_value
    AND (observed_value + (state ->> 'step')::numeric = native_value) IS NOT FALSE)
  THEN
    RETURN true;
  END IF;
  RAISE serialization_failure USING SCHEMA = 'lazyrep_internal', MESSAGE = format(
    'value %s may or may not have been drawn from sequence %s', native_value, sequence);
END $$;

-- Returns the final value of a row's column, or null if the row has an explicit value.
CREATE OR REPLACE FUNCTION lazyrep_internal.resolve_identity(
  new_row anyelement, column_name text, sequence regclass, depth int)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  state jsonb := lazyrep_internal.get_identity_states() -> pg_relation_filenode(sequence)::text;
  read_count bigint := lazyrep_internal.count_storage_reads(sequence) - (state ->> 'reads')::bigint;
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
  IF native_value = (state ->> 'native')::bigint AND read_count > 0
    AND lazyrep_internal.has_value(new_row, column_name, native_value)
    AND NOT lazyrep_internal.is_value_repeated(sequence, state, native_value)
  THEN
    read_count := 0;
  END IF;
  IF native_value IS DISTINCT FROM (state ->> 'native')::bigint OR read_count > 0 THEN
    draws := lazyrep_internal.find_unobserved_draws(sequence, state, native_value, read_count);
    -- A client's own statement without a WITH query shows each of its draws to this trigger.
    IF draws IS NOT NULL AND (depth > 1 OR current_query() ~* '\m(with|execute)\M') THEN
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
      RAISE serialization_failure USING SCHEMA = 'lazyrep_internal', MESSAGE = format(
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
  statement_key bigint;
  value bigint;
  plan text[] := string_to_array(current_setting('lazyrep_internal.planned_draw', true), ':');
BEGIN
  IF TG_LEVEL = 'STATEMENT' THEN
    PERFORM lazyrep_internal.report_temporary_draw();
  END IF;
  -- With a plan, every row has the default of one identity column, and nothing else draws. No code of
  -- a client, which could change the plan, runs while the capture triggers are suspended.
  IF plan[2] <> '' AND current_setting('log_replication_commands') = 'on' THEN
    IF TG_LEVEL = 'STATEMENT' THEN
      PERFORM lazyrep_internal.send_to_agent('planned ' || array_to_string(plan, ':'));
      IF current_setting('lazyrep_internal.identity_values', true) <> '' THEN
        -- The native draws of this statement outdate the observations.
        context := lazyrep_set_config('lazyrep_internal.identity_values', '', true);
        value := lazyrep_nextval('lazyrep_internal.identity_tickets');
      END IF;
      PERFORM lazyrep_internal.align_exhausted_storage(plan[1]::oid);
      RETURN NULL;
    ELSIF plan[3] <> '' THEN
      -- The ticket is for report_temporary_draw.
      PERFORM lazyrep_nextval('lazyrep_internal.draw_tickets');
      value := plan[3];
      context := lazyrep_set_config(
        'lazyrep_internal.planned_draw', plan[1] || ':' || plan[2] || ':', true);
    ELSE
      value := lazyrep_internal.exchange_value(plan[1]::oid, lazyrep_currval(plan[1]::oid));
    END IF;
    NEW := (SELECT jsonb_populate_record(
      NEW, jsonb_build_object(convert_from(decode(plan[2], 'hex'), 'UTF8'), value)));
    PERFORM lazyrep_internal.align_storage_after_row(plan[1]::oid);
    RETURN NEW;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  depth := lazyrep_internal.get_call_depth(context);
  FOR target IN SELECT * FROM lazyrep_internal.list_identity_columns(TG_RELID) LOOP
    IF TG_LEVEL = 'STATEMENT' THEN
      IF pg_partition_root(TG_RELID) IS NOT NULL THEN
        PERFORM lazyrep_internal.align_hash_key(TG_RELID, target.column_name, target.sequence);
        statement_key := lazyrep_internal.get_statement_key(context);
      END IF;
      PERFORM lazyrep_internal.align_exhausted_storage(target.sequence);
      PERFORM lazyrep_internal.begin_identity_statement(target.sequence, depth, statement_key, true);
      CONTINUE;
    END IF;
    value := lazyrep_internal.resolve_identity(NEW, target.column_name, target.sequence, depth);
    CONTINUE WHEN value IS NULL;
    IF TG_OP = 'UPDATE' THEN
      PERFORM lazyrep_internal.check_identity_rule(oid) FROM pg_rewrite
      WHERE ev_type = '2' AND ev_class = (SELECT refobjid FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND objid = target.sequence AND deptype = 'i');
    END IF;
    IF target.is_inherited AND NOT lazyrep_internal.has_value(NEW, target.column_name, value) THEN
      value := lazyrep_internal.fit_partition(TG_RELID, NEW, target.column_name, target.sequence, value);
    END IF;
    NEW := (SELECT jsonb_populate_record(NEW, jsonb_build_object(target.column_name, value)));
    PERFORM lazyrep_internal.align_storage_after_row(target.sequence);
  END LOOP;
  RETURN NEW;
END $$;

-- Any UPDATE of a partitioned table can move a row, which fires the row trigger for INSERT. That needs a
-- new observation, or it would take the draw of an earlier, failed row for that of the moved row.
CREATE OR REPLACE FUNCTION lazyrep_internal.refresh_identity_states() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  states jsonb := lazyrep_internal.get_identity_states();
  context text;
  depth int;
BEGIN
  IF states IS NULL THEN
    RETURN NULL;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  depth := lazyrep_internal.get_call_depth(context);
  PERFORM lazyrep_internal.report_temporary_draw();
  -- An UPDATE in a WITH query can start after its own statement has drawn for an incomplete row.
  PERFORM lazyrep_internal.begin_identity_statement(sequence, depth, NULL, false)
  FROM lazyrep_internal.list_identity_columns(TG_RELID),
    jsonb_extract_path(states, pg_relation_filenode(sequence)::text) state
  WHERE state IS NOT NULL
    AND (state -> 'statements' ->> depth::text)::bigint IS DISTINCT FROM lazyrep_internal.get_statement_key(context);
  RETURN NULL;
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
  -- install_trigger replaces a trigger that is not internal, so it gets the columns that it lacks.
  UPDATE pg_trigger SET tgisinternal = false
  WHERE tgrelid = table_id AND tgname IN ('!lazyrep_identity_statement', '!lazyrep_identity_row') AND EXISTS (
    SELECT FROM lazyrep_internal.list_identity_columns(table_id)
    JOIN pg_attribute ON attrelid = table_id AND attname = column_name WHERE attnum <> ALL (tgattr));
  PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_statement', firing_clause,
    'STATEMENT', 'lazyrep_internal.replace_identity');
  IF has_rows THEN
    PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_row', firing_clause,
      'ROW', 'lazyrep_internal.replace_identity');
  ELSE
    PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_update', 'BEFORE UPDATE',
      'STATEMENT', 'lazyrep_internal.refresh_identity_states');
  END IF;
  -- The column list must not keep a column from being dropped or changing its type.
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND refobjsubid > 0 AND objid IN (
    SELECT oid FROM pg_trigger
    WHERE tgrelid = table_id AND tgfoid = 'lazyrep_internal.replace_identity'::regproc);
END $$;

-- A rule's reference to NEW copies the column's default into a statement that has no such trigger.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_identity_rule(rule_id oid) RETURNS void
LANGUAGE plpgsql SET quote_all_identifiers = off AS $$
BEGIN
  PERFORM lazyrep_internal.refuse(
    format('rule %I would draw values of identity column %I that other replicas repeat', rulename, attname),
    'Use a serial column, or a trigger instead of the rule.')
  FROM pg_rewrite r JOIN pg_attribute ON attrelid = ev_class AND attidentity <> '' AND NOT attisdropped
  WHERE r.oid = rule_id AND EXISTS (
    SELECT FROM regexp_matches(pg_get_ruledef(r.oid), '\mnew\.((?:"[^"]*")+|\w+|\*)', 'g') reference
    WHERE reference[1] IN (quote_ident(attname), '*'));
END $$;

-- replace_identity checks the other rules of an UPDATE, if that assigns the default.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_identity_rules(command_tag text, relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF command_tag = 'CREATE RULE' THEN
    relation_ids := ARRAY(SELECT ev_class FROM pg_event_trigger_ddl_commands() JOIN pg_rewrite ON oid = objid);
  END IF;
  PERFORM lazyrep_internal.check_identity_rule(oid) FROM pg_rewrite
  WHERE (ev_type = '3' OR (ev_type = '2' AND is_instead)) AND ev_class = ANY (relation_ids);
END $$;

-- to_jsonb would run the casts that clients define on other columns with this function's rights.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_value(new_row anyelement, column_name text, value bigint)
RETURNS boolean LANGUAGE sql
AS $$ SELECT pg_catalog.record_image_eq(
  $1, (SELECT pg_catalog.jsonb_populate_record($1, pg_catalog.jsonb_build_object($2, $3)))) $$;

REVOKE ALL ON FUNCTION
  lazyrep_internal.store_identity_state, lazyrep_internal.exchange_value,
  lazyrep_internal.assign_pending_identities, lazyrep_internal.skip_native_value,
  lazyrep_internal.begin_identity_statement(regclass, int, bigint, boolean), lazyrep_internal.resolve_identity,
  lazyrep_internal.assign_deferred_values,
  lazyrep_internal.replace_identity, lazyrep_internal.align_hash_key, lazyrep_internal.align_exhausted_storage,
  lazyrep_internal.align_storage_after_row, lazyrep_internal.refresh_identity_states,
  lazyrep_internal.draw_matching_value, lazyrep_internal.is_in_key_expression
FROM PUBLIC;
