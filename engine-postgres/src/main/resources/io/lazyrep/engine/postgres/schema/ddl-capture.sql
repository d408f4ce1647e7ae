-- The event triggers that record DDL, also inside DO blocks and functions. Replicas repeat the
-- statement. Where that could give other rows, the events carry the rows too.

-- Records the current name of each locked table, under which its earlier events are replicated.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_table_names() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (
        SELECT FROM lazyrep_internal.own_events WHERE kind IN ('b', 't', 'B', 'C', 'K', 'T'))
    THEN
        RETURN;
    END IF;
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
    SELECT 'N'::"char", * FROM (
        SELECT r.oid, convert_to(nspname, 'UTF8') || decode('00', 'hex') || convert_to(relname, 'UTF8')
        FROM lazyrep_internal.own_tables r
        WHERE relkind IN ('r', 'p', 'm')
        EXCEPT
        (SELECT DISTINCT ON (relation_id) relation_id, first_value FROM lazyrep_internal.own_events
        WHERE kind = 'N' ORDER BY relation_id, command_id DESC)
    ) changed_names;
END $$;

-- Records which client statement first blocked the writers of each table.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_table_locks(statement_hash text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
    SELECT 'L', relation_id, convert_to(statement_hash, 'UTF8') FROM (
        SELECT relation_id FROM lazyrep_internal.own_locks WHERE blocks_writers
        EXCEPT SELECT relation_id FROM lazyrep_internal.own_events WHERE kind = 'L'
    ) new_locks;
END $$;

-- Records a statement that the applier runs as the superuser. It must quote every client text.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_agent_statement(statement text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lazyrep_internal.events (kind, first_value)
    VALUES ('Q', convert_to(statement, 'UTF8'));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.record_all_rows(table_id oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    settings jsonb := current_setting('lazyrep_internal.ddl_settings');
BEGIN
    PERFORM lazyrep_internal.check_object_references(table_id, NULL::integer);
    INSERT INTO lazyrep_internal.events (kind, relation_id, time_zone, abbreviations, second_value)
    SELECT (SELECT CASE WHEN lazyrep_internal.has_binary_images(table_id) THEN 'B' ELSE 'C' END::"char"),
        table_id, settings ->> 'TimeZone', settings ->> 'timezone_abbreviations',
        lazyrep_internal.scan_images(table_id);
    PERFORM lazyrep_internal.record_table_names();
END $$;

-- The number of DDL commands that have started and not ended. A failed one leaves no event.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_ddl_depth() RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT coalesce(sum(CASE WHEN kind IN ('[', '(') THEN 1 ELSE -1 END), 0)
        FROM lazyrep_internal.own_events WHERE kind IN ('[', ']', '(', ')'));
END $$;

-- The caller's role and the settings that affect the meaning of DDL, as a JSON object. It runs
-- with the client's rights and search_path.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_ddl_settings() RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT pg_catalog.jsonb_object_agg(name, CASE WHEN name OPERATOR(pg_catalog.=) 'role'
        THEN current_user::pg_catalog.text ELSE pg_catalog.current_setting(name) END)::pg_catalog.text
    FROM pg_catalog.unnest(ARRAY['role', 'session_authorization', 'search_path', 'TimeZone',
        'DateStyle', 'IntervalStyle', 'timezone_abbreviations', 'standard_conforming_strings',
        'backslash_quote', 'array_nulls', 'transform_null_equals', 'check_function_bodies',
        'default_toast_compression', 'default_text_search_config', 'xmloption', 'xmlbinary',
        'bytea_output', 'extra_float_digits', 'lc_monetary', 'lc_numeric', 'lc_time']) name);
END $$;

-- Passes the settings to on_ddl_start, which fires next and cannot see them as a definer.
CREATE OR REPLACE FUNCTION lazyrep_internal.publish_ddl_settings() RETURNS event_trigger
LANGUAGE plpgsql AS $$
BEGIN
    -- The agent's own commands, which install triggers, are part of a client's.
    IF current_user OPERATOR(pg_catalog.=) session_user OR current_user OPERATOR(pg_catalog.<>) 'lazyrep_agent' THEN
        PERFORM pg_catalog.lazyrep_set_config(
            'lazyrep_internal.ddl_settings', lazyrep_internal.read_ddl_settings(), true);
    END IF;
END $$;

-- The source is the statement itself, or the error context of a nested one, which quotes it. The event
-- also has the position of the server's id counter.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_ddl_start(
    settings text, is_nested boolean, source text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.capture_shared_objects();
    PERFORM lazyrep_internal.record_table_names();
    PERFORM lazyrep_internal.record_table_locks('');
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value, second_value)
    VALUES ('[', lazyrep_internal.take_oid(),
        lazyrep_internal.encode_fields(lazyrep_internal.add_local_roles(settings::jsonb, source)::text, is_nested::text),
        convert_to(source, 'UTF8'));
    IF source ~* '\malter\M.*\mtype\M' THEN
        PERFORM lazyrep_internal.record_object_references();
    END IF;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.on_ddl_start() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ SET lc_messages = 'C'
AS $$
DECLARE
    context text;
BEGIN
    -- REINDEX changes no schema, and fires event triggers only since PostgreSQL 17.
    IF TG_TAG = 'REINDEX' THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.require_agent_session();
    -- The tuple counters of this transaction must not be taken for those of the backend's next one.
    PERFORM pg_stat_force_next_flush();
    IF NOT lazyrep_internal.is_relation_command(TG_TAG)
        OR (TG_TAG IN ('GRANT', 'REVOKE') AND lazyrep_internal.get_ddl_depth() > 0)
    THEN
        INSERT INTO lazyrep_internal.events (kind, first_value) VALUES ('G', convert_to(TG_TAG, 'UTF8'));
    END IF;
    IF lazyrep_internal.get_ddl_depth() > 0 THEN
        INSERT INTO lazyrep_internal.events (kind) VALUES ('(');
        RETURN;
    END IF;
    -- See BackendCode.acceptDdlNotice.
    PERFORM lazyrep_internal.send_to_agent('ddl');
    GET DIAGNOSTICS context = PG_CONTEXT;
    -- The first line of the context is this function.
    context := substr(context, nullif(strpos(context, E'\n'), 0) + 1);
    IF TG_TAG ~ '^(CREATE|ALTER|SELECT)'
        AND (context IS NOT NULL OR current_query() !~* '^\s*create\s+temp(orary)?\s')
    THEN
        LOCK TABLE lazyrep_internal.name_generation_lock IN ACCESS SHARE MODE;
    END IF;
    PERFORM lazyrep_internal.record_ddl_start(current_setting('lazyrep_internal.ddl_settings'),
        context IS NOT NULL, coalesce(context, current_query()));
    PERFORM lazyrep_internal.start_work_measurement(TG_TAG, coalesce(context, current_query()));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.on_drop() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    IF lazyrep_internal.get_ddl_depth() = 1 THEN
        INSERT INTO lazyrep_internal.events (kind, first_value)
        SELECT DISTINCT 'D'::"char", convert_to(
            (is_temporary OR address_names[1] ~ '^pg_temp(_\d+)?$' IS TRUE)::text, 'UTF8')
        FROM pg_event_trigger_dropped_objects() WHERE original;
    END IF;
    -- A deleted catalog row does not show in describe_indirect_changes.
    INSERT INTO lazyrep_internal.events (kind, relation_id)
    SELECT 'd', c.oid FROM pg_event_trigger_dropped_objects(), LATERAL (
        SELECT oid FROM pg_class WHERE relname = address_names[2]::name AND relhassubclass
            AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = address_names[1]::name) OFFSET 0) c
    WHERE object_type IN ('trigger', 'policy', 'rule', 'default value');
    -- The drop of a table can cascade to a domain over its row type.
    INSERT INTO lazyrep_internal.events (kind) SELECT 'G' WHERE EXISTS (
        SELECT schema_name, ltrim(object_name, '_') FROM pg_event_trigger_dropped_objects()
        WHERE classid = 'pg_type'::regclass
        EXCEPT SELECT schema_name, ltrim(object_name, '_') FROM pg_event_trigger_dropped_objects()
        WHERE classid = 'pg_class'::regclass AND object_type <> 'composite type');
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.on_table_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO lazyrep_internal.events (kind, relation_id)
    VALUES ('W', pg_event_trigger_table_rewrite_oid());
END $$;

-- The plain CREATE TABLE for a table that CREATE TABLE AS or SELECT INTO has made.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_table(table_id oid) RETURNS text
LANGUAGE sql AS $$
    SELECT format('CREATE TABLE %s (%s)%s', table_id::regclass,
        (SELECT string_agg(format('%I %s', attname, format_type(atttypid, atttypmod))
                || coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation::text, ''),
                ', ' ORDER BY attnum)
            FROM pg_attribute WHERE attrelid = table_id AND attnum > 0),
        (SELECT ' WITH (' || string_agg(format('%I = %L', option_name, option_value), ', ') || ')'
            FROM pg_class, pg_options_to_table(reloptions) WHERE oid = table_id))
$$;

-- The relations that the current command can have created or altered. Most commands report them,
-- except for descendants. For the others, the locks of the whole transaction stand in.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_changed_relations(command_tag text) RETURNS oid[]
LANGUAGE plpgsql AS $$
BEGIN
    IF command_tag ~ '^DROP|EXTENSION|ALTER (TYPE|TRIGGER)' THEN
        RETURN ARRAY(SELECT oid FROM lazyrep_internal.own_tables WHERE blocks_writers);
    END IF;
    RETURN ARRAY(
        WITH RECURSIVE changed (relation_id) AS (
            SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass
            UNION SELECT tgrelid FROM pg_event_trigger_ddl_commands() JOIN pg_trigger t ON t.oid = objid
                WHERE classid = 'pg_trigger'::regclass
            UNION SELECT inhrelid FROM changed JOIN pg_inherits ON inhparent = relation_id)
        SELECT relation_id FROM changed);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.on_ddl_end() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
DECLARE
    start_id bigint;
    first_object_id oid;
    new_ids record;
    source text;
    has_temporary boolean;
    has_permanent boolean;
    relation_ids oid[];
    target_id oid;
    is_populated_view boolean;
    replacement text;
    copied_tables oid[] := '{}';
    table_id oid;
    bounds text[] := '{}';
BEGIN
    IF TG_TAG = 'REINDEX' THEN
        RETURN;
    ELSIF lazyrep_internal.get_ddl_depth() > 1 THEN
        INSERT INTO lazyrep_internal.events (kind) VALUES (')');
        RETURN;
    END IF;
    SELECT command_id, relation_id, convert_from(second_value, 'UTF8') INTO STRICT start_id, first_object_id, source
    FROM lazyrep_internal.own_events WHERE kind = '[' ORDER BY command_id DESC LIMIT 1;
    SELECT bool_or(is_temporary) IS TRUE, bool_or(NOT is_temporary) IS TRUE OR TG_TAG = 'DROP OWNED'
    INTO has_temporary, has_permanent
    FROM (
        SELECT coalesce(schema_name = 'pg_temp', object_identity ~ ' on pg_temp(_\d+)?\.', false)
        FROM pg_event_trigger_ddl_commands() WHERE TG_TAG NOT IN ('GRANT', 'REVOKE')
        -- PostgreSQL creates or updates an operator's commutator and negator without reporting them.
        UNION ALL SELECT linked.oprnamespace = pg_my_temp_schema()
        FROM pg_event_trigger_ddl_commands() JOIN pg_operator o ON o.oid = objid
        JOIN pg_operator linked ON linked.oid IN (o.oprcom, o.oprnegate)
        WHERE TG_TAG IN ('CREATE OPERATOR', 'ALTER OPERATOR') AND classid = 'pg_operator'::regclass
        UNION ALL SELECT lazyrep_internal.classify_granted_objects(start_id) WHERE TG_TAG IN ('GRANT', 'REVOKE')
        UNION ALL SELECT convert_from(first_value, 'UTF8')::boolean
        FROM lazyrep_internal.own_events WHERE kind = 'D' AND command_id > start_id
    ) objects (is_temporary);
    IF NOT has_permanent THEN
        IF TG_TAG ~ '^CREATE TABLE' AND source ~* '\mon\s+commit\s+drop\M' THEN
            PERFORM set_config('lazyrep_internal.transaction_tables', concat_ws(' ',
                current_setting('lazyrep_internal.transaction_tables', true), objid), true)
            FROM pg_event_trigger_ddl_commands() WHERE command_tag = TG_TAG;
        ELSIF TG_TAG ~ '^CREATE TABLE' AND source ~* replace('\mon commit delete rows\M', ' ', '(?:\s|/\*.*\*/|--[^\n\r]*)+') THEN
            -- For check_local_commit. No catalog records that clause, and the server drops a label with its table.
            INSERT INTO pg_seclabel SELECT objid, classid, 0, 'lazyrep', 'on commit delete rows'
            FROM pg_event_trigger_ddl_commands() WHERE command_tag = TG_TAG;
        END IF;
        INSERT INTO lazyrep_internal.events (kind, first_value)
        VALUES (']', lazyrep_internal.encode_fields('skip', ''));
        RETURN;
    ELSIF has_temporary THEN
        PERFORM lazyrep_internal.refuse('the statement changes temporary and permanent objects',
            'Use one statement for each.');
    END IF;
    PERFORM lazyrep_internal.record_work();
    PERFORM lazyrep_internal.check_temporary_names(TG_TAG, start_id, source);

    -- Replicas do not run the functions that such a command calls for its rows.
    IF TG_TAG IN ('CREATE TABLE AS', 'SELECT INTO', 'CREATE MATERIALIZED VIEW', 'ALTER TABLE')
        AND EXISTS (SELECT FROM lazyrep_internal.own_events WHERE kind = '(' AND command_id > start_id)
    THEN
        PERFORM lazyrep_internal.refuse(format('a function ran DDL during %s', TG_TAG),
            'Call the function in a statement of its own.');
    END IF;
    IF TG_TAG IN ('GRANT', 'REVOKE') THEN
        PERFORM lazyrep_internal.record_granted_relations(source);
    END IF;
    relation_ids := lazyrep_internal.list_changed_relations(TG_TAG);
    -- The snapshot can lack the link to a child that the command has rewritten.
    PERFORM lazyrep_internal.check_relation_versions(relation_ids || ARRAY(
        SELECT relation_id FROM lazyrep_internal.own_events WHERE kind = 'W' AND command_id > start_id));
    PERFORM lazyrep_internal.check_definitions(TG_TAG, relation_ids);
    IF source ~* 'lazyrep_pending_' THEN
        PERFORM lazyrep_internal.check_index_names(relation_ids);
    END IF;
    PERFORM lazyrep_internal.check_side_effects(CASE WHEN TG_TAG ~ 'TABLE$' THEN source END);
    PERFORM lazyrep_internal.check_relative_dates(start_id, source);
    -- The renumbering also writes rows of pg_class, so describe_indirect_changes cannot use them.
    INSERT INTO lazyrep_internal.events (kind, relation_id)
    SELECT 'd', oid FROM pg_class WHERE TG_TAG ~ '^ALTER' AND oid = ANY (relation_ids) AND relhassubclass
        AND lazyrep_internal.is_own_row(tableoid, ctid, xmin) AND cmin::text::bigint > start_id;
    new_ids := lazyrep_internal.choose_object_ids(TG_TAG, first_object_id);
    IF new_ids.id_maps IS NULL THEN
        PERFORM lazyrep_internal.install_capture_triggers(relation_ids);
    END IF;
    PERFORM lazyrep_internal.record_table_names();
    PERFORM lazyrep_internal.record_table_locks(md5(current_query()));

    SELECT c.oid, relkind = 'm' AND relispopulated AND TG_TAG ~ '^(CREATE|REFRESH) MAT'
    INTO target_id, is_populated_view
    FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON c.oid = objid
    WHERE classid = 'pg_class'::regclass AND command_tag = TG_TAG;
    IF TG_TAG IN ('CREATE TABLE AS', 'SELECT INTO') THEN
        replacement := lazyrep_internal.describe_table(target_id);
    ELSE
        copied_tables := lazyrep_internal.list_copied_tables(start_id, source, relation_ids);
    END IF;
    IF source ~* '\mvalues\M' AND TG_TAG !~ 'EXTENSION' THEN
        bounds := lazyrep_internal.list_new_bounds(start_id);
    END IF;
    FOREACH table_id IN ARRAY copied_tables LOOP
        PERFORM lazyrep_internal.record_agent_statement(
            format('SELECT lazyrep_internal.begin_table_copy(%L)', table_id::regclass));
    END LOOP;
    IF TG_TAG = 'ALTER TABLE' AND source ~* '\mvalidate\M' THEN
        PERFORM lazyrep_internal.record_validations(start_id);
    END IF;
    PERFORM lazyrep_internal.record_fallible_ddl(TG_TAG, start_id, source, relation_ids);
    INSERT INTO lazyrep_internal.events (kind, first_value, second_value)
    VALUES (']', lazyrep_internal.encode_fields(VARIADIC ARRAY[
        CASE WHEN replacement IS NOT NULL THEN 'replace'
            WHEN is_populated_view AND TG_TAG ~ '^REFRESH' THEN 'skip'
            WHEN is_populated_view THEN 'omit_data'
            WHEN bounds <> '{}' THEN 'replace_bounds'
            ELSE 'repeat' END,
        replacement, TG_TAG] || bounds), convert_to(new_ids.ids_by_key::text, 'UTF8'));
    IF TG_TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE SCHEMA') THEN
        PERFORM lazyrep_internal.record_index_names(start_id, relation_ids);
    END IF;
    IF source ~* '\mreferences\M' THEN
        PERFORM lazyrep_internal.record_referenced_indexes(start_id);
    END IF;
    IF TG_TAG ~ '^(CREATE|ALTER) (FUNCTION|PROCEDURE|ROUTINE)$' AND source ~* '\mfrom\M.*\mcurrent\M' THEN
        PERFORM lazyrep_internal.record_routine_settings();
    END IF;

    -- pg_event_trigger_ddl_commands omits the new objects after this.
    IF new_ids.id_maps IS NOT NULL THEN
        INSERT INTO lazyrep_internal.events (kind) VALUES ('(');
        PERFORM lazyrep_internal.renumber_own_objects(new_ids.id_maps);
        relation_ids := lazyrep_internal.map_ids(relation_ids, new_ids.id_maps -> 'pg_class');
        copied_tables := lazyrep_internal.map_ids(copied_tables, new_ids.id_maps -> 'pg_class');
        target_id := lazyrep_internal.map_id(target_id, new_ids.id_maps -> 'pg_class');
        PERFORM lazyrep_internal.install_capture_triggers(relation_ids);
        INSERT INTO lazyrep_internal.events (kind) VALUES (')');
        PERFORM lazyrep_internal.record_table_names();
        PERFORM lazyrep_internal.record_table_locks(md5(current_query()));
    END IF;

    IF replacement IS NOT NULL THEN
        PERFORM lazyrep_internal.record_all_rows(target_id);
    ELSIF is_populated_view THEN
        PERFORM lazyrep_internal.record_agent_statement(
            format('SELECT lazyrep_internal.begin_view_copy(%L)', target_id::regclass));
        PERFORM lazyrep_internal.record_all_rows(target_id);
        PERFORM lazyrep_internal.record_agent_statement(
            format('SELECT lazyrep_internal.end_view_copy(%L)', target_id::regclass));
    ELSIF source ~* '\madd\M' THEN
        PERFORM lazyrep_internal.record_missing_values(start_id, relation_ids);
        IF TG_TAG = 'ALTER TABLE' AND copied_tables = '{}' THEN
            PERFORM lazyrep_internal.record_unchecked_columns(start_id, relation_ids);
        END IF;
    END IF;
    FOREACH table_id IN ARRAY copied_tables LOOP
        PERFORM lazyrep_internal.lock_scanned_table(table_id);
        PERFORM lazyrep_internal.record_all_rows(table_id);
    END LOOP;
    PERFORM lazyrep_internal.record_agent_statement('SELECT lazyrep_internal.end_table_copies()')
    WHERE copied_tables <> '{}';
    PERFORM lazyrep_internal.record_agent_statement(
        format('SELECT lazyrep_internal.mark_foreign_key_valid(%L, %L)', conrelid::regclass, conname))
    FROM pg_constraint WHERE copied_tables <> '{}' AND confrelid = ANY (copied_tables) AND convalidated;
END $$;

-- Drops the ON COMMIT DROP tables of a transaction that changes the schema. It cannot commit on its
-- replica, and is refused if it leaves temporary tables. No catalog records that clause.
CREATE OR REPLACE FUNCTION lazyrep_internal.drop_transaction_tables() RETURNS void
LANGUAGE plpgsql SET session_replication_role = replica AS $$
DECLARE
    table_ids text[] :=
        string_to_array(current_setting('lazyrep_internal.transaction_tables', true), ' ');
    table_names text := (SELECT string_agg(oid::regclass::text, ', ') FROM pg_class
        WHERE table_ids <> '{}' AND oid::text = ANY (table_ids) AND relnamespace = pg_my_temp_schema());
BEGIN
    IF table_names IS NOT NULL THEN
        EXECUTE format('DROP TABLE %s CASCADE', table_names);
    END IF;
END $$;

-- The agent calls this after REASSIGN OWNED, which fires no event trigger.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_ddl(secret bytea, settings text, statement text)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can record a statement';
    END IF;
    PERFORM lazyrep_internal.record_ddl_start(settings, false, statement);
    INSERT INTO lazyrep_internal.events (kind, first_value)
    VALUES (']', lazyrep_internal.encode_fields('repeat', '', 'REASSIGN OWNED')), ('G', NULL);
END $$;
