-- PostgreSQL runs the query of a new WITH HOLD cursor inside COMMIT, which follows the verdict and must not
-- fail. So a transaction that is certified runs that query before its submission, and replaces the cursor with one
-- over the stored rows. See HeldCursors.java and journal/bugs/failing-held-cursor-commits.md.
--
-- The query needs the client's role and search_path, so the functions that run it qualify every name.

-- A column definition list cannot have the type void. A function scan accepts any binary-coercible type, and the
-- parser ignores a cast to a domain. pg_dump omits a cast with this object id.
DO $$
BEGIN
    IF to_regtype('lazyrep_internal.void_value') IS NULL THEN
        CREATE DOMAIN lazyrep_internal.void_value AS int4;
        ALTER EXTENSION plpgsql ADD DOMAIN lazyrep_internal.void_value;
    END IF;
END $$;
DELETE FROM pg_cast WHERE oid = 9916;
INSERT INTO pg_cast (oid, castsource, casttarget, castfunc, castcontext, castmethod)
VALUES (9916, 'void'::regtype, 'lazyrep_internal.void_value'::regtype, 0, 'i', 'b');

-- Returns each remaining row of source as one column of the type record.
CREATE OR REPLACE FUNCTION lazyrep_internal.wrap_cursor_rows(source refcursor) RETURNS SETOF record
LANGUAGE plpgsql AS $$
DECLARE
    source_row pg_catalog.record;
BEGIN
    LOOP
        FETCH source INTO source_row;
        EXIT WHEN NOT FOUND;
        RETURN NEXT ROW(source_row);
    END LOOP;
END $$;

-- The first move of buffer stores all remaining rows of source. It is held, because COMMIT drops other cursors in any
-- order with those that it runs.
CREATE OR REPLACE FUNCTION lazyrep_internal.declare_buffer(buffer refcursor, source refcursor) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('DECLARE %I SCROLL CURSOR WITH HOLD FOR '
        'SELECT * FROM lazyrep_internal.wrap_cursor_rows(%L) AS wrapped (value record)', buffer, source);
END $$;

-- Returns padding_count nulls and the rows of buffer, and closes that cursor.
CREATE OR REPLACE FUNCTION lazyrep_internal.take_cursor_rows(buffer refcursor, padding_count bigint)
RETURNS SETOF record LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT NULL::record FROM generate_series(1, padding_count);
    RETURN QUERY EXECUTE format('FETCH ALL FROM %I', buffer);
    CLOSE buffer;
END $$;

-- Returns the number of rows of source, a cursor that is at its end and cannot scroll, if that is at most
-- max_count. No function tells it, but a move fails exactly if its target is not after the end.
CREATE OR REPLACE FUNCTION lazyrep_internal.count_cursor_rows(source refcursor, max_count bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    target bigint := max_count + 2;
BEGIN
    BEGIN
        LOOP
            MOVE ABSOLUTE target FROM source;
            target := target - 1;
        END LOOP;
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        NULL;
    END;
    IF target = max_count + 2 THEN
        PERFORM lazyrep_internal.refuse(
            format('a transaction that writes cannot determine the position of the WITH HOLD cursor "%s"', source),
            'Declare the cursor with SCROLL.');
    END IF;
    RETURN target - 1;
END $$;

-- Closes the cursor cursor_name, and declares it again over the rows of buffer. The arrays describe its columns, with
-- hexadecimal names in the client's encoding. The client need not have access to the schemas of their types.
CREATE OR REPLACE FUNCTION lazyrep_internal.redeclare_cursor(
    cursor_name text, buffer text, padding_count bigint, column_names text[], type_ids oid[], type_modifiers int[])
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET jit = off SET enable_memoize = off AS $$
DECLARE
    original record;
    select_list text;
    definition_list text;
BEGIN
    SELECT * INTO STRICT original FROM pg_cursor() WHERE name = cursor_name;
    PERFORM lazyrep_internal.refuse(
        format('a transaction that writes cannot commit the WITH HOLD cursor "%s", which has a column of type %s',
            cursor_name, oid::regtype), 'Cast the column to text.')
    FROM pg_type WHERE oid = ANY (type_ids) AND typtype = 'p' AND typname NOT IN ('void', 'record', '_record');
    SELECT string_agg(format(CASE WHEN is_void THEN 'CASE WHEN c%s IS NOT NULL THEN void '''' END AS %I' ELSE 'c%s AS %I' END,
            ordinal, convert_from(decode(column_name, 'hex'), pg_client_encoding())), ', ' ORDER BY ordinal),
        string_agg(format('c%s %s', ordinal,
            CASE WHEN is_void THEN 'lazyrep_internal.void_value' ELSE format_type(type_id, type_modifier) END),
            ', ' ORDER BY ordinal)
    INTO select_list, definition_list
    FROM unnest(column_names, type_ids, type_modifiers) WITH ORDINALITY columns (column_name, type_id, type_modifier, ordinal),
        LATERAL (SELECT type_id = 'void'::regtype) types (is_void);
    EXECUTE format('CLOSE %I', cursor_name);
    -- The comment is for pg_cursors.
    EXECUTE format('DECLARE %I %s %s CURSOR WITH HOLD FOR '
            'SELECT %s FROM lazyrep_internal.take_cursor_rows(%L, %s) AS stored (value record) %s /* lazyrep:stored %s */',
        cursor_name, CASE WHEN original.is_binary THEN 'BINARY' END,
        CASE WHEN original.is_scrollable THEN 'SCROLL' ELSE 'NO SCROLL' END, select_list, buffer, padding_count,
        ', unnest(ARRAY[value]) AS fields (' || definition_list || ')',
        encode(convert_to(original.statement, 'UTF8'), 'hex'));
END $$;

-- Runs the query of the cursor source as COMMIT would, and replaces the cursor. buffer is an unused cursor name.
-- max_position is an upper bound of the rows that a cursor without SCROLL has passed. The other arguments are those of
-- redeclare_cursor. It must follow seal_transaction, and is as read-only as the COMMIT after that.
CREATE OR REPLACE FUNCTION lazyrep_internal.store_held_cursor(
    source refcursor, buffer refcursor, max_position bigint, column_names text[], type_ids oid[], type_modifiers int[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    is_scrollable pg_catalog.bool := (
        SELECT c.is_scrollable FROM pg_catalog.pg_cursor() c WHERE name OPERATOR(pg_catalog.=) source::pg_catalog.text);
    is_on_row pg_catalog.bool;
    row_count pg_catalog.int8;
    cursor_position pg_catalog.int8 := 0;
BEGIN
    BEGIN
        MOVE FORWARD 0 FROM source;
        is_on_row := FOUND;
    EXCEPTION WHEN object_not_in_prerequisite_state THEN
        -- COMMIT drops a cursor whose FETCH has failed.
        RETURN;
    END;
    -- The end of the subtransaction restores the access mode.
    BEGIN
        PERFORM pg_catalog.lazyrep_set_config('transaction_read_only', 'on', true);
        IF is_scrollable THEN
            -- This is a rewind, which runs nothing.
            MOVE BACKWARD ALL FROM source;
            GET DIAGNOSTICS row_count = ROW_COUNT;
            IF is_on_row OR FOUND THEN
                cursor_position := row_count OPERATOR(pg_catalog.+) 1;
            END IF;
        END IF;
        PERFORM lazyrep_internal.declare_buffer(buffer, source);
        MOVE FORWARD ALL FROM buffer;
        GET DIAGNOSTICS row_count = ROW_COUNT;
        MOVE BACKWARD ALL FROM buffer;
        IF is_on_row AND NOT is_scrollable THEN
            cursor_position := lazyrep_internal.count_cursor_rows(source, row_count OPERATOR(pg_catalog.+) max_position)
                OPERATOR(pg_catalog.-) row_count;
        END IF;
        PERFORM lazyrep_internal.redeclare_cursor(source::pg_catalog.text, buffer::pg_catalog.text,
            CASE WHEN is_scrollable THEN 0 ELSE cursor_position END, column_names, type_ids, type_modifiers);
        EXECUTE pg_catalog.format('MOVE FORWARD %s FROM %I', cursor_position, source);
        PERFORM lazyrep_internal.run_deferred_checks();
    EXCEPTION WHEN SQLSTATE 'LZ102' THEN
        RAISE;
    END;
END $$;
