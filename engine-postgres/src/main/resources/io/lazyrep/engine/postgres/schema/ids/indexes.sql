-- The ids of indexes that each replica builds by itself. CREATE INDEX CONCURRENTLY gives its index a reserved
-- id before its commit. After REINDEX CONCURRENTLY, an index gets its previous id back, so that a replica which
-- misses the command has the same catalog.

-- Changes the id of an index. The table is locked against readers and writers only for the commit. Does
-- nothing if the index is gone, or if new_id is in use.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_index(index_id oid, new_id bigint) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on SET enable_bitmapscan = on AS $$
DECLARE
    table_id regclass := (SELECT indrelid FROM pg_index WHERE indexrelid = index_id);
BEGIN
    IF table_id IS NULL OR lazyrep_internal.has_object('pg_class', new_id) THEN
        RETURN;
    END IF;
    -- These commands only exclude DDL. LOCK accepts neither an index nor a materialized view.
    EXECUTE format('ALTER TABLE ONLY %s RESET (lazyrep_unused)', table_id);
    IF NOT lazyrep_internal.has_object('pg_class', index_id::bigint) THEN
        RETURN;
    END IF;
    EXECUTE format('COMMENT ON INDEX %s IS %L', index_id::regclass, obj_description(index_id, 'pg_class'));
    PERFORM lazyrep_internal.invalidate_relations(lazyrep_internal.renumber_catalog_rows(
        jsonb_build_object('pg_class', jsonb_build_object(index_id, new_id)), false));
    PERFORM lazyrep_internal.lock_renumbered_relations(ARRAY[table_id]);
    -- A dropped index can have had new_id. Its statistics entry stays, marked as dropped, while backends refer to it,
    -- and one with unflushed counts of it would panic at the commit of a second drop. A counted read resets the entry.
    PERFORM lazyrep_internal.read_page(new_id::oid::regclass::text, 0);
END $$;

-- Follows publish_index in the log. Only a replica that has just built the index still has to renumber it.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_index_id(table_id regclass, index_name name, new_id bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lazyrep_internal.assigned_ids VALUES (new_id) ON CONFLICT DO NOTHING;
    PERFORM lazyrep_internal.renumber_index(index_id, new_id)
    FROM unnest(ARRAY(SELECT indexrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        WHERE indrelid = table_id AND relname = index_name)) index_id;
END $$;

-- While a REINDEX CONCURRENTLY runs, each index has a mark with its id. A mark is a dependency on an access
-- method that does not exist, because the server moves dependencies to the new index, and drops them with it.
CREATE OR REPLACE VIEW lazyrep_internal.index_marks AS
    SELECT objid AS index_id, refobjid AS marked_id, ctid AS row_id FROM pg_depend
    WHERE refclassid = 'pg_am'::regclass AND refobjid >= 16384 AND refobjsubid = -1 AND classid = 'pg_class'::regclass;

CREATE OR REPLACE FUNCTION lazyrep_internal.mark_index_ids() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    IF EXISTS (SELECT FROM lazyrep_internal.index_changes WHERE state = 'reindexing') THEN
        INSERT INTO pg_depend SELECT 'pg_class'::regclass, index_id, 0, 'pg_am'::regclass, index_id, -1, 'n'
        FROM (SELECT oid FROM lazyrep_internal.user_relations
                WHERE relkind = 'i' AND NOT lazyrep_internal.is_pending_index(oid)
            EXCEPT SELECT index_id FROM lazyrep_internal.index_marks) unmarked (index_id);
    END IF;
END $$;

-- Keeps the marks that are still needed.
CREATE OR REPLACE FUNCTION lazyrep_internal.unmark_index_ids() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM lazyrep_internal.index_changes WHERE state = 'reindexing') THEN
        DELETE FROM pg_depend WHERE ctid = ANY (ARRAY(
            SELECT row_id FROM lazyrep_internal.index_marks
            WHERE index_id = marked_id OR NOT lazyrep_internal.has_object('pg_class', index_id::bigint)
            FOR UPDATE SKIP LOCKED));
    END IF;
END $$;

-- The id of an index on the replicas that are not rebuilding it.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_lasting_id(relation_id oid) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT marked_id FROM lazyrep_internal.index_marks WHERE index_id = relation_id), relation_id);
END $$;

-- The rebuilt indexes whose predecessors have been dropped.
CREATE OR REPLACE VIEW lazyrep_internal.displaced_indexes AS
    SELECT index_id, indrelid AS table_id, marked_id
    FROM lazyrep_internal.index_marks JOIN pg_index ON indexrelid = index_id
    WHERE index_id <> marked_id AND NOT EXISTS (SELECT FROM pg_class WHERE oid = marked_id);

-- Follows discard_index_changes at a start of the engine.
CREATE OR REPLACE FUNCTION lazyrep_internal.restore_index_ids() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.renumber_index(index_id, marked_id::bigint)
    FROM unnest(ARRAY(SELECT d FROM lazyrep_internal.displaced_indexes d));
    PERFORM lazyrep_internal.unmark_index_ids();
END $$;
