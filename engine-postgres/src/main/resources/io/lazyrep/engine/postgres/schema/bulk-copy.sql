-- The capture of a COPY into an empty table. One scan after the statement replaces the row trigger,
-- because every row that the transaction then sees in the table is new.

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

-- Precedes the COPY. It suspends the row triggers if extract_bulk_copy can take their place.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_bulk_copy(secret bytea, table_id oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET standard_conforming_strings = on @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can suspend the row triggers';
    END IF;
    PERFORM set_config('lazyrep_internal.copied_table', '', true);
    IF current_setting('transaction_read_only')::boolean OR pg_client_encoding() <> 'UTF8'
        OR NOT EXISTS (SELECT FROM pg_trigger
            WHERE tgrelid = table_id AND tgfoid = 'lazyrep_internal.capture_binary_row'::regproc)
    THEN
        RETURN;
    END IF;
    EXECUTE format('LOCK TABLE ONLY %s IN ROW EXCLUSIVE MODE', table_id::regclass);
    -- Queries read the catalogs at the snapshot, but COPY uses the latest definition. Each schema
    -- change since the snapshot has deleted the row of applied_shared_objects.
    IF pg_relation_size(table_id) = 0 AND lazyrep_internal.has_plain_insertions(table_id)
        AND EXISTS (SELECT FROM lazyrep_internal.applied_shared_objects WHERE xmax = 0)
    THEN
        PERFORM lazyrep_internal.require_agent_session();
        PERFORM set_config('lazyrep_internal.copied_table', table_id::text, true);
        SET LOCAL log_replication_commands = on;
    END IF;
END $$;

-- Follows the COPY, and returns its rows unless the triggers have recorded them. An event gives them
-- their position, and a rollback to a savepoint removes it. table_id is the table that the name
-- denotes now.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_bulk_copy(secret bytea, table_id oid, copy_number integer)
RETURNS TABLE (relation_id oid, image bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    copied_id oid := nullif(current_setting('lazyrep_internal.copied_table'), '');
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can record copied rows';
    END IF;
    IF copied_id IS NULL THEN
        RETURN;
    ELSIF copied_id IS DISTINCT FROM table_id THEN
        RAISE serialization_failure
            USING MESSAGE = 'a concurrent schema change has replaced the table of the COPY';
    END IF;
    SET LOCAL log_replication_commands = off;
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
    VALUES ('K', table_id, lazyrep_internal.encode_fields(copy_number::text));
    RETURN QUERY EXECUTE format('SELECT $1, record_send(t.*) FROM ONLY %s t', table_id::regclass)
    USING table_id;
END $$;
