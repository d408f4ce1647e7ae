-- PostgreSQL runs the query of a new WITH HOLD cursor inside COMMIT, which follows the verdict and must not
-- fail. So a transaction with replicated writes first runs that query as a trial, under the restrictions of
-- seal_transaction and in a subtransaction that rolls back. The query needs the client's role and search_path.

CREATE OR REPLACE FUNCTION lazyrep_internal.try_held_cursor(held_cursor refcursor, is_scrollable boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    is_on_row pg_catalog.int8;
    earlier_row_count pg_catalog.int8;
    ignored pg_catalog.text;
BEGIN
    BEGIN
        MOVE FORWARD 0 FROM held_cursor;
        GET DIAGNOSTICS is_on_row = ROW_COUNT;
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        -- COMMIT drops a cursor whose FETCH has failed.
        RETURN;
    END;
    IF NOT is_scrollable THEN
        PERFORM lazyrep_internal.refuse(
            pg_catalog.format('a transaction that writes cannot commit the WITH HOLD cursor "%s", which is not scrollable',
                held_cursor),
            'Declare the cursor with SCROLL, or in a transaction of its own.');
    END IF;
    BEGIN
        ignored := pg_catalog.lazyrep_set_config('lazyrep_internal.notifications', 'sealed', true);
        ignored := pg_catalog.lazyrep_set_config('lazyrep_internal.is_cursor_trial', 'on', true);
        ignored := pg_catalog.lazyrep_set_config('client_min_messages', 'error', true);
        ignored := pg_catalog.lazyrep_set_config('transaction_read_only', 'on', true);
        MOVE BACKWARD ALL FROM held_cursor;
        GET DIAGNOSTICS earlier_row_count = ROW_COUNT;
        MOVE FORWARD ALL FROM held_cursor;
        -- A cursor that was after its last row is there again.
        IF is_on_row::pg_catalog.int4::boolean OR earlier_row_count OPERATOR(pg_catalog.=) 0 THEN
            MOVE BACKWARD ALL FROM held_cursor;
            earlier_row_count := earlier_row_count OPERATOR(pg_catalog.+) is_on_row;
            EXECUTE pg_catalog.format('MOVE FORWARD %s FROM %I', earlier_row_count, held_cursor);
        END IF;
        RAISE SQLSTATE 'LZ102';
    EXCEPTION WHEN SQLSTATE 'LZ102' THEN
        NULL;
    END;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.try_held_cursors() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.try_held_cursor(name::pg_catalog.refcursor, is_scrollable)
    FROM pg_catalog.pg_cursor()
    WHERE is_holdable AND creation_time OPERATOR(pg_catalog.>=) pg_catalog.transaction_timestamp();
END $$;
