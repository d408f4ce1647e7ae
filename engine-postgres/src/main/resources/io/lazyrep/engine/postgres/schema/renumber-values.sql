-- Converts the stored values that hold an object id, for renumber.sql. An array holds the id of its
-- element type, and a composite value or a range that of its own type. Their text holds none, so they are
-- saved as text before the ids change, and read back afterwards.

CREATE UNLOGGED TABLE IF NOT EXISTS lazyrep_internal.saved_rows (
    saved_table_id oid NOT NULL,
    batch_number   bigint NOT NULL,
    image          bytea NOT NULL
);
CREATE INDEX IF NOT EXISTS saved_rows_index ON lazyrep_internal.saved_rows (saved_table_id, batch_number);

-- Returns type_ids and the types that contain them, and whether the bytes of a value can change.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_containing_types(type_ids oid[])
RETURNS TABLE (type_id oid, holds_id boolean) LANGUAGE sql STABLE AS $$
    WITH RECURSIVE components (container_id, component_id, is_domain) AS MATERIALIZED (
        SELECT oid, typbasetype, true FROM pg_type WHERE typtype = 'd'
        UNION ALL SELECT oid, typelem, false FROM pg_type WHERE typelem <> 0
        UNION ALL SELECT rngtypid, rngsubtype, false FROM pg_range
        UNION ALL SELECT rngmultitypid, rngtypid, false FROM pg_range
        UNION ALL SELECT reltype, atttypid, false FROM pg_class JOIN pg_attribute ON attrelid = oid
            WHERE reltype >= 16384 AND attnum > 0
    ), containers (id, holds_id) AS (
        SELECT oid, typtype IN ('c', 'r', 'm') OR oid < 16384 FROM pg_type WHERE oid = ANY (type_ids)
        UNION SELECT container_id, holds_id OR NOT is_domain FROM containers JOIN components ON component_id = id)
    SELECT id, bool_or(holds_id) FROM containers GROUP BY id
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.scan_text_images(table_id regclass) RETURNS SETOF bytea
LANGUAGE sql AS $$
    SELECT value FROM lazyrep_internal.scan_table(table_id,
        format('SELECT t.ctid, t.xmax, lazyrep_internal.encode_text_image(t.*) FROM ONLY %s t', table_id))
$$;

-- Moves the rows of a table or a materialized view to saved_rows.
CREATE OR REPLACE FUNCTION lazyrep_internal.save_rows(table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    batch_bytes CONSTANT integer := 4 << 20;
    original pg_class := (SELECT c FROM pg_class c WHERE oid = table_id);
BEGIN
    PERFORM lazyrep_internal.prepare_scanner(original.relowner);
    INSERT INTO lazyrep_internal.saved_rows
    SELECT table_id, sum(length(image)) OVER (ROWS UNBOUNDED PRECEDING) / batch_bytes, image
    FROM lazyrep_internal.scan_text_images(table_id) image;
    -- TRUNCATE looks for foreign keys only if the table has triggers.
    UPDATE pg_class SET relkind = 'r', relhasrules = false, relhastriggers = false WHERE oid = table_id;
    EXECUTE format('TRUNCATE ONLY %s', table_id);
    UPDATE pg_class
    SET relkind = original.relkind, relhasrules = original.relhasrules, relhastriggers = original.relhastriggers
    WHERE oid = table_id;
END $$;

-- Inserts the rows that save_rows has saved under old_id, and checks that their text is unchanged.
CREATE OR REPLACE FUNCTION lazyrep_internal.restore_rows(old_id oid, table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    original pg_class := (SELECT c FROM pg_class c WHERE oid = table_id);
    column_names text := (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
        WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v');
    current_batch bigint;
BEGIN
    UPDATE pg_class SET relkind = 'r', relhasrules = false WHERE oid = table_id;
    FOREACH current_batch IN ARRAY ARRAY(
        SELECT DISTINCT batch_number FROM lazyrep_internal.saved_rows WHERE saved_table_id = old_id ORDER BY 1)
    LOOP
        EXECUTE format('SELECT lazyrep_internal.run_as_owner($1, $2, %L::%s[], false, true)',
            ARRAY(SELECT convert_from(image, 'UTF8') FROM lazyrep_internal.saved_rows
                WHERE saved_table_id = old_id AND batch_number = current_batch),
            original.reltype::regtype)
        USING table_id, format(
            'INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM pg_catalog.unnest($1)',
            table_id, column_names);
    END LOOP;
    UPDATE pg_class SET relkind = original.relkind, relhasrules = original.relhasrules WHERE oid = table_id;
    IF (SELECT sum(hash_array_extended(ARRAY[image], 0)) FROM lazyrep_internal.scan_text_images(table_id) image)
        IS DISTINCT FROM (SELECT sum(hash_array_extended(ARRAY[image], 0)) FROM lazyrep_internal.saved_rows
            WHERE saved_table_id = old_id)
    THEN
        RAISE data_corrupted USING MESSAGE = format('new object ids would change the rows of table %s', table_id);
    END IF;
END $$;

-- Statistics hold arrays of the values of columns and expressions.
CREATE OR REPLACE FUNCTION lazyrep_internal.delete_statistics(table_ids oid[]) RETURNS void
LANGUAGE sql AS $$
    DELETE FROM pg_statistic
    WHERE starelid = ANY (table_ids || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (table_ids)));
    DELETE FROM pg_statistic_ext_data
    WHERE stxoid IN (SELECT oid FROM pg_statistic_ext WHERE stxrelid = ANY (table_ids));
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.analyze_as_owner(table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.run_as_owner(table_id, format('ANALYZE %s', table_id), 0, false, false);
EXCEPTION WHEN OTHERS OR assert_failure THEN
    RAISE WARNING 'could not analyze %: %', table_id, SQLERRM;
END $$;
