-- After a lost write, a table's visibility map can call a page all-visible that is not. No later write clears
-- that bit, and an index-only scan returns the page's dead rows. An empty map is always correct.

-- The functions of the contrib module pg_visibility.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_visibility(
    table_id regclass, page_number bigint, OUT all_visible boolean, OUT all_frozen boolean, OUT pd_all_visible boolean)
LANGUAGE C STRICT AS '$libdir/pg_visibility', 'pg_visibility';
CREATE OR REPLACE FUNCTION lazyrep_internal.truncate_visibility_map(table_id regclass) RETURNS void
LANGUAGE C STRICT AS '$libdir/pg_visibility', 'pg_truncate_visibility_map';
REVOKE ALL ON FUNCTION lazyrep_internal.read_visibility, lazyrep_internal.truncate_visibility_map FROM PUBLIC;

-- Empties the table's map if it contradicts a page from first_page to before end_page, and returns whether it
-- did. A rollback does not undo that.
CREATE OR REPLACE FUNCTION lazyrep_internal.repair_visibility_map(table_id regclass, first_page bigint, end_page bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    page_number bigint;
BEGIN
    IF first_page >= end_page OR pg_relation_filenode(table_id) IS NULL THEN
        RETURN false;
    END IF;
    end_page := least(end_page, pg_relation_size(table_id) / int8in(textout(current_setting('block_size'))));
    FOR page_number IN
        SELECT number FROM generate_series(first_page, end_page - 1) number, lazyrep_internal.read_visibility(table_id, number)
        WHERE all_visible AND NOT pd_all_visible
    LOOP
        -- A write can have cleared both between the two reads.
        IF (SELECT all_visible AND NOT pd_all_visible FROM lazyrep_internal.read_visibility(table_id, page_number)) THEN
            PERFORM lazyrep_internal.truncate_visibility_map(table_id);
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;
