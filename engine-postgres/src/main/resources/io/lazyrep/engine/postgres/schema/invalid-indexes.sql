-- A committed row always wins, so an index whose own expression or comparison rejects one becomes invalid
-- on that replica until REINDEX. The agent reports it, and refuses the writes that it would have to check.

-- Whether an expression or the predicate of the index can have another outcome here than on the origin.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_fallible_expression(index_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_index, LATERAL (VALUES (indexprs), (indpred)) trees (expression)
        WHERE indexrelid = index_id
            AND (NOT lazyrep_internal.is_repeatable(expression) OR lazyrep_internal.may_use_time_zone(expression)));
END $$;

-- Whether a replica may serve while the index is invalid. If it enforces a constraint, the writes of its
-- table must reach require_enforced_indexes, which costs a round trip. So only a fallible one qualifies.
CREATE OR REPLACE FUNCTION lazyrep_internal.can_invalidate_index(index_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT NOT (indisunique OR indisexclusion) OR lazyrep_internal.has_fallible_expression(index_id)
        OR lazyrep_internal.has_fallible_keys(index_id) FROM pg_index WHERE indexrelid = index_id);
END $$;

-- Whether an error of is_expression_error can be the index's own, and may invalidate it. Equal keys that every
-- replica computes alike, and an internal error of a B-tree on plain columns, show that this replica is damaged.
CREATE OR REPLACE FUNCTION lazyrep_internal.can_blame_index(index_id oid, sql_state text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- The log of 0.2.0 can have such a duplicate, which a restore must store. Replicas then start with the invalid index.
    IF sql_state IN ('23505', '23P01') AND current_setting('lazyrep_internal.is_staging', true) = 'on' THEN
        RETURN (SELECT coalesce(indexprs, indpred) IS NOT NULL FROM pg_index WHERE indexrelid = index_id);
    END IF;
    RETURN lazyrep_internal.can_invalidate_index(index_id) AND CASE
        WHEN sql_state IN ('23505', '23P01') THEN lazyrep_internal.has_fallible_expression(index_id)
        WHEN sql_state = 'XX000' THEN (
            SELECT amname <> 'btree' OR coalesce(indexprs, indpred) IS NOT NULL
            FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam WHERE indexrelid = index_id)
        ELSE true END;
END $$;

-- Whether the index of one of the table's constraints is invalid, or can become so.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_fallible_constraint(table_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND (indisunique OR indisexclusion)
        AND (NOT indisready OR lazyrep_internal.can_invalidate_index(indexrelid)));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.require_enforced_indexes(table_id oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.refuse(
        format('index %s is invalid, so it enforces no constraint', indexrelid::regclass),
        'Make its functions immutable, then use REINDEX.')
    FROM pg_index WHERE indrelid = table_id AND NOT indisready AND (indisunique OR indisexclusion)
        AND NOT lazyrep_internal.is_pending_index(indexrelid);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.invalidate_index(index_id oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE WARNING 'invalidating index %', index_id::regclass;
    UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = index_id;
    PERFORM lazyrep_internal.invalidate_table(indrelid) FROM pg_index WHERE indexrelid = index_id;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.rebuild_or_invalidate_index(index_id oid, settings jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    context text;
BEGIN
    PERFORM lazyrep_internal.rebuild_index(index_id, settings);
EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
    GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
    IF NOT (lazyrep_internal.is_expression_error(SQLSTATE, SQLERRM, context)
        AND lazyrep_internal.can_blame_index(index_id, SQLSTATE))
    THEN
        RAISE;
    END IF;
    RAISE WARNING 'index % rejects a committed row: %', index_id::regclass, SQLERRM;
    PERFORM lazyrep_internal.invalidate_index(index_id);
END $$;
