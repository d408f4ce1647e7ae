-- The end of a client transaction: its events, and the table locks that no trigger reports.

-- Returns the events of a transaction that ran only plain DML. Only the agent knows the secret,
-- which keeps a client from reading row images that its privileges or policies hide.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_rows(secret bytea)
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET enable_seqscan = off AS $$
BEGIN
    IF (pg_catalog.sha256(secret) OPERATOR(pg_catalog.=) '@SECRET_HASH@') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can extract a writeset';
    END IF;
    RETURN QUERY SELECT e.kind, e.relation_id, e.cmin, e.first_value, e.second_value
    FROM lazyrep_internal.events e
    WHERE e.transaction_id OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id_if_assigned();
END $$;

-- For each table whose indexes can depend on the time zone, the row events at which the settings change.
-- The applier's own settings are an empty object.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_index_settings()
RETURNS TABLE (table_id oid, first_command bigint, settings text) LANGUAGE plpgsql AS $$
BEGIN
    FOR table_id IN SELECT DISTINCT relation_id FROM lazyrep_internal.own_events
        WHERE kind IN ('b', 't', 'B', 'C', 'K') AND (time_zone, abbreviations) <> ('UTC', 'Default')
    LOOP
        CONTINUE WHEN NOT lazyrep_internal.has_time_zone_index(table_id);
        RETURN QUERY SELECT table_id, command_id, CASE WHEN (time_zone, abbreviations) = ('UTC', 'Default') THEN '{}'
            ELSE jsonb_build_object('TimeZone', time_zone, 'timezone_abbreviations', abbreviations)::text END
        FROM (
            SELECT command_id, time_zone, abbreviations, (time_zone, abbreviations)
                IS DISTINCT FROM (lag(time_zone) OVER commands, lag(abbreviations) OVER commands) AS is_change
            FROM lazyrep_internal.own_events WHERE relation_id = table_id AND kind IN ('b', 't', 'B', 'C', 'K')
            WINDOW commands AS (ORDER BY command_id)
        ) row_events WHERE is_change;
    END LOOP;
END $$;

-- A row is captured after the functions of its statement and earlier triggers, so a routine's change of
-- that row can precede it among the events. Netting makes the order irrelevant, unless DDL puts the two
-- into different steps. The later step would then restore the replaced row version.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_capture_order() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    boundary_kinds CONSTANT "char"[] := ARRAY['[', ']', 'Q'];
    table_id oid;
BEGIN
    FOR table_id IN
        SELECT relation_id FROM lazyrep_internal.own_events WHERE kind IN ('b', 't') GROUP BY relation_id
        HAVING min(command_id) FILTER (WHERE old_row_id IS NOT NULL)
            < max(command_id) FILTER (WHERE new_row_id IS NOT NULL)
    LOOP
        -- A transaction reuses the ctid of a version that it has replaced only after a truncation or a rewrite.
        PERFORM FROM (
            SELECT old_row_id, new_row_id,
                count(*) FILTER (WHERE kind = ANY (boundary_kinds)) OVER commands AS step_number,
                count(*) FILTER (WHERE kind IN ('T', 'W')) OVER commands AS file_number
            FROM lazyrep_internal.own_events WHERE relation_id = table_id OR kind = ANY (boundary_kinds)
            WINDOW commands AS (ORDER BY command_id)
        ) writes, LATERAL (VALUES (old_row_id, true), (new_row_id, false)) versions (row_id, is_replaced)
        WHERE row_id IS NOT NULL GROUP BY file_number, row_id
        HAVING min(step_number) FILTER (WHERE is_replaced) < max(step_number) FILTER (WHERE NOT is_replaced)
        LIMIT 1;
        IF FOUND THEN
            PERFORM lazyrep_internal.refuse(
                format('a routine ran DDL after it changed a row of table %s that its statement also wrote',
                    table_id::regclass),
                'Run the DDL before the routine''s writes, or assign to NEW in a BEFORE trigger.');
        END IF;
    END LOOP;
END $$;

-- Returns the events of any transaction. Most that it computes have the highest command id.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_all(secret bytea)
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET standard_conforming_strings = on @EVENT_PLANNER_SETTINGS@ AS $$
DECLARE
    last_command CONSTANT cid := '2147483647';
    has_ddl boolean := false;
    changes_schema boolean := false;
    is_confined boolean := false;
    changed_ids oid[];
    is_writer boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
BEGIN
    IF is_writer THEN
        PERFORM lazyrep_internal.capture_shared_objects();
        IF lazyrep_internal.may_have_written('pg_class') THEN
            -- GRANT locks nothing, and lists its relations only if they are named.
            PERFORM lazyrep_internal.check_relation_versions(ARRAY(
                SELECT l.relation_id FROM lazyrep_internal.own_locks l
                UNION SELECT e.relation_id FROM lazyrep_internal.own_events e WHERE e.kind = 'g'
                UNION SELECT oid FROM pg_class WHERE oid >= 16384 AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
                    AND EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind = 'G')));
            PERFORM lazyrep_internal.capture_private_sequences();
        END IF;
        has_ddl := EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind IN ('[', 'Q'));
    END IF;
    IF has_ddl THEN
        -- Replicas skip DDL on temporary objects, and a DROP IF EXISTS that has found nothing.
        changes_schema := EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind = 'Q'
            OR (e.kind = ']' AND e.first_value <> lazyrep_internal.encode_fields('skip', '')));
    END IF;
    IF changes_schema THEN
        -- The call changes session_replication_role, which discards all plans of the backend.
        IF current_setting('lazyrep_internal.transaction_tables', true) <> '' THEN
            PERFORM lazyrep_internal.drop_transaction_tables();
        END IF;
        PERFORM lazyrep_internal.check_dropped_references();
        PERFORM lazyrep_internal.check_capture_order();
        -- The agent checks this only for a writeset without DDL.
        PERFORM lazyrep_internal.require_enforced_indexes(written_id)
        FROM (SELECT DISTINCT e.relation_id FROM lazyrep_internal.own_events e
            WHERE e.kind = 'K' OR (e.kind IN ('b', 't') AND e.second_value IS NOT NULL)) tables (written_id);
        -- The transaction can have become read-only, so these events are not stored.
        RETURN QUERY SELECT 'N'::"char", t.oid, last_command,
            lazyrep_internal.encode_fields(nspname, relname), NULL::bytea
        FROM lazyrep_internal.own_tables t WHERE relkind IN ('r', 'p', 'm');
        RETURN QUERY SELECT c.kind, c.relation_id, last_command, c.view_name, NULL::bytea
        FROM lazyrep_internal.describe_indirect_changes() c;
        RETURN QUERY SELECT 'I'::"char", id, last_command, NULL::bytea, NULL::bytea
        FROM lazyrep_internal.list_published_keyless_tables() id;
        PERFORM pg_stat_force_next_flush();
        RETURN QUERY SELECT f.kind, f.relation_id, last_command, f.first_value, NULL::bytea
        FROM lazyrep_internal.describe_footprint() f;
        is_confined := FOUND;
        changed_ids := lazyrep_internal.list_own_changed_relations();
        IF NOT is_confined AND lazyrep_internal.is_confined(changed_ids, true) THEN
            RETURN QUERY SELECT 'a'::"char", 0::oid, last_command, NULL::bytea, NULL::bytea;
        ELSIF NOT is_confined THEN
            changed_ids := ARRAY(SELECT DISTINCT table_id FROM lazyrep_internal.row_expressions
                WHERE expression::text ~ ':(op)?funcid \d{5}' OR table_id = ANY (changed_ids));
        END IF;
        PERFORM lazyrep_internal.check_final_definitions(changed_ids);
        RETURN QUERY SELECT 'V'::"char", 0::oid, last_command,
            convert_to(lazyrep_internal.hash_own_definitions(), 'UTF8'), NULL::bytea;
    END IF;
    RETURN QUERY SELECT * FROM lazyrep_internal.extract_rows(secret);
    IF current_setting('lazyrep_internal.notifications', true) <> '' THEN
        RETURN QUERY SELECT 'n'::"char", 0::oid, last_command, decode(fields, 'hex'), NULL::bytea
        FROM generate_series(0, 30) suffix,
            string_to_table(current_setting(concat('lazyrep_internal.notifications_', suffix), true), ' ')
            WITH ORDINALITY AS list (fields, index)
        ORDER BY suffix DESC, index;
    END IF;
    RETURN QUERY SELECT l.kind, l.relation_id, last_command, NULL::bytea, NULL::bytea
    FROM lazyrep_internal.list_table_locks(is_writer) l;
    IF is_writer THEN
        RETURN QUERY SELECT 'Z'::"char", c.table_id, c.first_command::text::cid, convert_to(c.settings, 'UTF8'),
            NULL::bytea
        FROM lazyrep_internal.list_index_settings() c;
    END IF;
    -- A query that uses the snapshot locks its tables in one of these modes.
    IF is_writer AND EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind IN ('L', 'T')) THEN
        RETURN QUERY SELECT 'q'::"char", l.relation, last_command, NULL::bytea, NULL::bytea
        FROM pg_lock_status() l
        WHERE l.pid = lazyrep_pg_backend_pid() AND l.locktype = 'relation' AND l.relation >= 16384
            AND l.mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock');
    END IF;
    IF changes_schema THEN
        RETURN QUERY SELECT 'Q'::"char", 0::oid, last_command,
            convert_to(format('SELECT lazyrep_internal.require_collations(%L)',
                lazyrep_internal.describe_collations()), 'UTF8'), NULL::bytea;
    END IF;
    IF changes_schema OR (is_writer AND lazyrep_internal.may_have_written('pg_type', 'pg_shdepend')
        AND lazyrep_internal.has_own_object_names())
    THEN
        RETURN QUERY SELECT 'F'::"char", 0::oid, last_command,
            CASE WHEN NOT is_confined THEN convert_to(lazyrep_internal.hash_schema_names()::text, 'UTF8') END,
            CASE WHEN changes_schema
                THEN convert_to(lazyrep_internal.hash_own_expressions(is_confined), 'UTF8') END;
    END IF;
END $$;

-- Prepares a client transaction for a local commit, which a session with temporary tables or held
-- cursors needs. If it has replicated writes, they are certified as the given version. A held
-- cursor runs its query during the commit, so later writes are refused.
CREATE OR REPLACE FUNCTION lazyrep_internal.seal_transaction(secret bytea, version bigint, hash bigint)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET enable_seqscan = off AS $$
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can commit a transaction';
    END IF;
    PERFORM lazyrep_set_config('lazyrep_internal.notifications', 'sealed', true);
    IF version IS NOT NULL THEN
        INSERT INTO lazyrep_internal.applied_positions VALUES (version, hash);
    END IF;
    IF NOT current_setting('transaction_read_only')::boolean THEN
        DELETE FROM lazyrep_internal.events WHERE transaction_id = pg_current_xact_id();
        INSERT INTO lazyrep_internal.sealed_transactions VALUES (pg_current_xact_id());
    END IF;
END $$;

-- The local commit of a certified transaction must not fail. It stores its position, which needs write access,
-- and empties the tables with ON COMMIT DELETE ROWS, which no other table may reference.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_local_commit()
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    emptied_ids oid[] := ARRAY(
        SELECT objoid FROM pg_seclabel JOIN pg_class c ON c.oid = objoid
        WHERE provider = 'lazyrep' AND classoid = 'pg_class'::regclass AND relnamespace = pg_my_temp_schema());
    foreign_key record;
BEGIN
    FOR foreign_key IN
        SELECT conrelid, confrelid FROM pg_constraint
        WHERE emptied_ids <> '{}' AND contype = 'f' AND confrelid = ANY (emptied_ids) AND conrelid <> ALL (emptied_ids)
    LOOP
        RAISE feature_not_supported USING MESSAGE = 'a temporary foreign key conflicts with ON COMMIT DELETE ROWS',
            DETAIL = format('The commit would empty %s, but not %s.',
                foreign_key.confrelid::regclass, foreign_key.conrelid::regclass),
            HINT = 'Give both tables the same ON COMMIT clause.';
    END LOOP;
    IF pg_catalog.current_setting('transaction_read_only')::boolean THEN
        RAISE feature_not_supported USING
            MESSAGE = 'a transaction cannot become read-only after it has changed both permanent and temporary data',
            HINT = 'Omit SET TRANSACTION READ ONLY, or commit before it.';
    END IF;
END $$;

-- A number that grows with each row write that can queue a deferred trigger. Writes of permanent
-- tables record events.
CREATE OR REPLACE FUNCTION lazyrep_internal.count_row_writes() RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    write_count pg_catalog.int8 :=
        pg_catalog.pg_stat_get_xact_tuples_inserted('lazyrep_internal.events'::pg_catalog.regclass);
BEGIN
    IF pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.<>) 0::pg_catalog.oid THEN
        RETURN write_count OPERATOR(pg_catalog.+) lazyrep_internal.count_deferrable_writes();
    END IF;
    RETURN write_count;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.count_deferrable_writes() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        SELECT coalesce(sum(pg_stat_get_xact_tuples_inserted(tgrelid)
            + pg_stat_get_xact_tuples_updated(tgrelid) + pg_stat_get_xact_tuples_deleted(tgrelid)), 0)
        FROM pg_trigger WHERE tgdeferrable AND tgrelid <> 'lazyrep_internal.trigger_markers'::regclass);
END $$;

-- A trigger can defer the checks of its own writes again, so this repeats until a round writes
-- nothing. The triggers need the client's role and search_path.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_deferred_checks() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    write_count pg_catalog.int8;
BEGIN
    LOOP
        write_count := lazyrep_internal.count_row_writes();
        SET CONSTRAINTS ALL IMMEDIATE;
        EXIT WHEN write_count OPERATOR(pg_catalog.=) lazyrep_internal.count_row_writes();
    END LOOP;
END $$;
