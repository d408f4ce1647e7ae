-- The capture of a COPY. One scan after the statement replaces the row trigger.

-- Whether an insertion can run no client code, which might write other tables.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_plain_insertions(table_id oid) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_id AND NOT tgisinternal)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND attgenerated <> '')
        AND NOT EXISTS (
            SELECT FROM (
                SELECT e.expression FROM lazyrep_internal.row_expressions e
                WHERE e.table_id = has_plain_insertions.table_id
                UNION ALL SELECT adbin FROM pg_attrdef WHERE adrelid = table_id
            ) expressions
            WHERE expression::text ~ '\{(COERCETODOMAIN|COERCEVIAIO|JSON)' OR EXISTS (
                SELECT FROM lazyrep_internal.list_called_functions(expression) function_id
                JOIN pg_proc ON oid = function_id
                WHERE pronamespace <> 'pg_catalog'::regnamespace OR NOT (provolatile = 'i'
                    OR proname IN ('nextval', 'now', 'clock_timestamp', 'gen_random_uuid'))));
END $$;

-- Precedes the COPY. It suspends the row triggers if extract_bulk_copy can take their place, and is
-- likely to be cheaper: a trigger call takes as long as the scan of a page. An event gives the rows
-- their position, and a rollback to a savepoint removes it. The results are NULL unless the table is
-- empty, the caller may read all of it, and the snapshot hides later commits. COPY TO then gets the
-- rows in a third of the time.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_bulk_copy(
    secret bytea, table_id oid, copy_number integer, last_row_count bigint, caller name,
    OUT exported_id bigint, OUT exported_name text, OUT type_ids text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET standard_conforming_strings = on @EVENT_PLANNER_SETTINGS@ AS $$
DECLARE
    page_count bigint;
    event record;
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can suspend the row triggers';
    END IF;
    -- The insertions so far; for a scan also the table, its pages, and the xmin and cmin of new rows.
    PERFORM set_config('lazyrep_internal.bulk_copy',
        ARRAY[pg_stat_get_xact_tuples_inserted(table_id)]::text, true);
    IF current_setting('transaction_read_only')::boolean OR pg_client_encoding() <> 'UTF8'
        OR NOT EXISTS (SELECT FROM pg_trigger
            WHERE tgrelid = table_id AND tgfoid = 'lazyrep_internal.capture_binary_row'::regproc)
    THEN
        RETURN;
    END IF;
    EXECUTE format('LOCK TABLE ONLY %s IN ROW EXCLUSIVE MODE', table_id::regclass);
    page_count := pg_relation_size(table_id) / current_setting('block_size')::integer;
    -- An own row that was changed again has a combo command id in its cmin.
    IF page_count > 0 AND (page_count > 100 + coalesce(last_row_count, 250000)
        OR pg_stat_get_xact_tuples_updated(table_id) + pg_stat_get_xact_tuples_deleted(table_id) > 0)
    THEN
        RETURN;
    END IF;
    -- Queries read the catalogs at the snapshot, but COPY uses the latest definition. Each schema
    -- change since the snapshot has replaced the row of applied_shared_objects.
    IF lazyrep_internal.has_plain_insertions(table_id)
        AND EXISTS (SELECT FROM lazyrep_internal.applied_shared_objects WHERE xmax = 0)
    THEN
        PERFORM lazyrep_internal.require_agent_session();
        INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
        VALUES ('K', table_id, lazyrep_internal.encode_fields(copy_number::text))
        RETURNING xmin::text::bigint AS transaction_id, cmin::text::bigint AS command_id INTO event;
        PERFORM set_config('lazyrep_internal.bulk_copy', ARRAY[pg_stat_get_xact_tuples_inserted(table_id),
            table_id::bigint, page_count, event.transaction_id, event.command_id + 1]::text, true);
        SET LOCAL log_replication_commands = on;
        SELECT c.oid::bigint, format('%I.%I', nspname, relname), string_agg(atttypid::text, ',' ORDER BY attnum)
        INTO exported_id, exported_name, type_ids
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
        WHERE c.oid = table_id AND page_count = 0 AND attnum > 0 AND NOT (attisdropped OR relrowsecurity)
            AND current_setting('transaction_isolation') = 'repeatable read'
            AND has_table_privilege(caller, c.oid, 'SELECT') AND has_schema_privilege(caller, n.oid, 'USAGE')
        GROUP BY c.oid, nspname, relname;
    END IF;
END $$;

-- Follows the COPY. It returns the number of its rows without an image, and then each image with
-- the OID of the table, unless the triggers have recorded them or the agent has read exported_name.
-- table_id is the table that the statement's name denotes now.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_bulk_copy(secret bytea, table_id oid, exported_name text)
RETURNS TABLE (number bigint, image bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_tidscan = on
    SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    state bigint[] := current_setting('lazyrep_internal.bulk_copy');
    row_count bigint := pg_stat_get_xact_tuples_inserted(table_id) - state[1];
    first_page bigint := state[3];
    search_page_count bigint := 1;
    found_count bigint;
    query text := 'SELECT NULL::tid, NULL::xid, %s FROM ONLY %s t';
    -- After a wraparound, a frozen row in an old page can have the same xmin.
    own_rows CONSTANT text := ' WHERE t.ctid >= ''(%s,0)'' AND t.xmin = %L::xid AND t.cmin = %L::cid' || CASE
        WHEN lazyrep_internal.find_local_transaction_id() >> 32 = 0 THEN ''
        ELSE format(' AND (t.ctid >= ''(%s,0)'' OR NOT lazyrep_internal.is_frozen_row(t.tableoid, t.ctid))', state[3]) END;
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can record copied rows';
    END IF;
    RETURN QUERY SELECT coalesce(row_count, 0), NULL::bytea;
    IF state[2] IS NULL THEN
        RETURN;
    ELSIF state[2] IS DISTINCT FROM table_id::bigint
        OR (exported_name IS NOT NULL AND to_regclass(exported_name)::oid IS DISTINCT FROM table_id)
    THEN
        RAISE serialization_failure
            USING MESSAGE = 'a concurrent schema change has replaced the table of the COPY';
    END IF;
    SET LOCAL log_replication_commands = off;
    IF exported_name IS NOT NULL THEN
        RETURN;
    END IF;
    -- Most rows are in new pages, but some can have filled the free space of any other.
    WHILE first_page > 0 LOOP
        first_page := greatest(0, first_page - search_page_count);
        search_page_count := 16 * search_page_count;
        SELECT encode(value, 'escape') INTO found_count
        FROM lazyrep_internal.scan_table(table_id, format(query || own_rows,
            'textsend(count(*)::text)', table_id::regclass, first_page, state[4], state[5]));
        EXIT WHEN found_count >= row_count;
    END LOOP;
    IF state[3] > 0 OR current_setting('transaction_isolation') <> 'repeatable read' THEN
        query := query || own_rows;
    END IF;
    RETURN QUERY SELECT table_id::bigint, value FROM lazyrep_internal.scan_table(table_id,
        format(query, 'record_send(t.*)', table_id::regclass, first_page, state[4], state[5]));
    GET DIAGNOSTICS found_count = ROW_COUNT;
    IF found_count <> row_count THEN
        RAISE serialization_failure
            USING MESSAGE = format('found %s rows of the COPY, expected %s', found_count, row_count);
    END IF;
END $$;
