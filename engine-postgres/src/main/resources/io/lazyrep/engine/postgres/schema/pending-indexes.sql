-- A pending index exists on one replica only, outside the log: while CREATE INDEX CONCURRENTLY or
-- REINDEX CONCURRENTLY builds it, and after DROP INDEX CONCURRENTLY has committed. Nothing that is
-- replicated may depend on one, and it gives way whenever it would fail the applier.

CREATE OR REPLACE FUNCTION lazyrep_internal.get_pending_name(change_id text) RETURNS name
LANGUAGE sql IMMUTABLE RETURN ('lazyrep_pending_' || change_id)::name;

CREATE OR REPLACE FUNCTION lazyrep_internal.is_pending_index(index_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    index_name name := (SELECT relname FROM pg_class WHERE oid = index_id);
BEGIN
    -- The suffixes are those of REINDEX CONCURRENTLY.
    RETURN index_name ~ '^lazyrep_pending_|_cc(new|old)\d*$' AND EXISTS (SELECT FROM pg_index
        WHERE indexrelid = index_id AND (index_name ~ '^lazyrep_pending_' OR NOT indisvalid));
END $$;

-- The concurrent statements that this replica works on. An index is 'building', then 'complete', and
-- 'ready' once the transactions that have used its table during the build have ended. While it is
-- 'enforcing', writesets claim that it has checked them. It ends as 'committed' or 'abandoned'. A
-- REINDEX is always 'reindexing'.
CREATE UNLOGGED TABLE IF NOT EXISTS lazyrep_internal.index_changes (
    change_id      text PRIMARY KEY,
    login          name NOT NULL,
    table_id       oid NOT NULL,
    index_name     name NOT NULL,
    -- Null for a DROP.
    definition     text,
    runs_user_code boolean NOT NULL,
    state          text NOT NULL,
    process_id     integer NOT NULL
);
-- The id that a new index gets.
ALTER TABLE lazyrep_internal.index_changes ADD IF NOT EXISTS reserved_id bigint;
-- The statement's TimeZone and timezone_abbreviations, if the keys of the new index can depend on them.
ALTER TABLE lazyrep_internal.index_changes ADD IF NOT EXISTS time_zone jsonb;

-- The first branch costs one index lookup. Only REINDEX CONCURRENTLY needs the scan of the second.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_pending_indexes() RETURNS SETOF pg_index
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT i.* FROM pg_class c, LATERAL (SELECT * FROM pg_index WHERE indexrelid = c.oid OFFSET 0) i
    WHERE relname >= 'lazyrep_pending_' AND relname < 'lazyrep_pending`';
    IF EXISTS (SELECT FROM lazyrep_internal.index_changes WHERE state = 'reindexing') THEN
        RETURN QUERY SELECT * FROM pg_index WHERE NOT indisvalid AND EXISTS (
            SELECT FROM pg_class WHERE oid = indexrelid AND relname ~ '_cc(new|old)\d*$'
                AND NOT starts_with(relname::text, 'lazyrep_pending_') OFFSET 0);
    END IF;
END $$;

-- Invalidates the cached plans that use the table, and its list of indexes.
CREATE OR REPLACE FUNCTION lazyrep_internal.invalidate_table(table_id oid) RETURNS void
LANGUAGE sql AS 'UPDATE pg_catalog.pg_class SET relchecks = relchecks WHERE oid = table_id';

-- The exclusive lock aborts the local transactions that use the table. The ids come from the snapshot, and until
-- that lock another backend can renumber an index, drop it, or replace the original with it. So each is dropped
-- by the name that it has in the snapshot.
CREATE OR REPLACE FUNCTION lazyrep_internal.drop_pending_indexes(index_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    pending record;
BEGIN
    FOR pending IN SELECT oid, relnamespace, relname FROM pg_class WHERE oid = ANY (index_ids) LOOP
        EXECUTE format('DROP INDEX IF EXISTS %s.%I', pending.relnamespace::regnamespace, pending.relname);
        IF lazyrep_internal.has_object('pg_class', pending.oid::bigint) THEN
            RAISE serialization_failure USING MESSAGE = 'REINDEX CONCURRENTLY has replaced an index that it affects';
        END IF;
    END LOOP;
END $$;

-- Stops the maintenance of pending indexes, so that they reject no row. No build may be running. An
-- index that a plan can still use is dropped instead, if may_lock allows that.
CREATE OR REPLACE FUNCTION lazyrep_internal.disable_pending_indexes(only_change_id text, may_lock boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    pending record;
BEGIN
    FOR pending IN
        SELECT indexrelid, indrelid, NOT indisvalid AND (state IN ('building', 'ready', 'enforcing')
            OR (state = 'abandoned' AND NOT indisready)) AS is_unused
        FROM lazyrep_internal.list_pending_indexes() JOIN pg_class c ON c.oid = indexrelid
        LEFT JOIN lazyrep_internal.index_changes ON lazyrep_internal.get_pending_name(change_id) = relname
            AND definition IS NOT NULL
        WHERE (indisready OR may_lock) AND (only_change_id IS NULL OR change_id = only_change_id)
    LOOP
        IF pending.is_unused THEN
            UPDATE pg_index SET indisready = false WHERE indexrelid = pending.indexrelid;
        ELSIF may_lock THEN
            PERFORM lazyrep_internal.drop_pending_indexes(ARRAY[pending.indexrelid]);
        END IF;
    END LOOP;
END $$;

-- Drops the pending indexes that a schema change affects.
CREATE OR REPLACE FUNCTION lazyrep_internal.drop_affected_indexes(index_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    -- The agent must end those claims first. It then repeats a committed change.
    IF EXISTS (SELECT FROM lazyrep_internal.index_changes
        WHERE state = 'enforcing' AND lazyrep_internal.find_built_index(change_id) = ANY (index_ids))
    THEN
        RAISE serialization_failure USING MESSAGE = 'an index that it affects is about to commit';
    END IF;
    PERFORM lazyrep_internal.drop_pending_indexes(index_ids);
END $$;

-- Runs DDL as a replica without pending indexes would. If it has used their tables, or fails, they are
-- dropped and it runs again. The agent then builds them again.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_ddl_beside_pending_indexes(
    settings jsonb, statement text, is_trial boolean, first_id oid)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    pending pg_index[] := ARRAY(SELECT p FROM lazyrep_internal.list_pending_indexes() p);
    index_ids oid[] := '{}';
    context text;
BEGIN
    -- Such a build could find another table under its name, whose rows a superuser applies.
    PERFORM lazyrep_pg_terminate_backend(pid, 10000)
    FROM lazyrep_internal.index_changes, pg_stat_get_activity(process_id)
    WHERE runs_user_code AND application_name = 'lazyrep index change'
        AND NOT EXISTS (SELECT FROM pg_class WHERE relname = lazyrep_internal.get_pending_name(change_id));
    IF cardinality(pending) > 0 THEN
        BEGIN
            -- A failure must reach the handler below, so it runs as a trial.
            PERFORM lazyrep_internal.run_ddl_with_stable_names(settings, statement, true, first_id);
            index_ids := ARRAY(
                SELECT indexrelid FROM unnest(pending)
                WHERE (statement ~* '\m(function|routine|extension)\M' AND coalesce(indexprs, indpred) IS NOT NULL)
                    OR indrelid IN (SELECT relation FROM pg_lock_status()
                        WHERE pid = lazyrep_pg_backend_pid() AND locktype = 'relation'
                            AND (mode ~ '^(Share|Exclusive|AccessExclusive)' OR statement ~* '\mlike\M')));
            IF index_ids = '{}' THEN
                RETURN;
            END IF;
            RAISE dependent_objects_still_exist;
        EXCEPTION WHEN OTHERS OR assert_failure THEN
            GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
            IF lazyrep_internal.is_server_error(SQLSTATE, context) THEN
                RAISE;
            END IF;
        END;
        IF index_ids = '{}' THEN
            index_ids := ARRAY(SELECT indexrelid FROM unnest(pending));
        END IF;
        PERFORM lazyrep_internal.drop_affected_indexes(index_ids);
    END IF;
    PERFORM lazyrep_internal.run_ddl_with_stable_names(settings, statement, is_trial, first_id);
END $$;

-- Waits for the open transactions that have locked the table, for the writers of its partition or
-- inheritance tree, which the commit would abort too, and for a while for all others. The
-- caller's own snapshot would delay other builds, so each look at the locks is a transaction.
CREATE OR REPLACE PROCEDURE lazyrep_internal.await_transactions(table_id oid, others_timeout interval)
LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + others_timeout;
    -- pg_partition_tree would lock the members.
    tree_ids oid[] := ARRAY(
        WITH RECURSIVE members (id) AS (
            SELECT table_id
            UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = id
                UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM members)
        TABLE members);
    locker_ids text[];
    other_ids text[];
    delay_seconds float8 := 0.002;
BEGIN
    SELECT array_agg(virtualtransaction) FILTER (WHERE relation = table_id
            OR (relation = ANY (tree_ids) AND mode IN ('RowShareLock', 'RowExclusiveLock'))),
        array_agg(virtualxid)
    INTO locker_ids, other_ids
    FROM pg_lock_status() WHERE granted AND pid IN (
        SELECT pid FROM pg_stat_get_activity(NULL)
        WHERE backend_type = 'client backend' AND usesysid <> current_user::regrole
            AND application_name <> 'lazyrep index change');
    WHILE EXISTS (SELECT FROM pg_lock_status() WHERE granted AND (virtualxid = ANY (locker_ids)
        OR (virtualxid = ANY (other_ids) AND clock_timestamp() < deadline)))
    LOOP
        COMMIT;
        PERFORM lazyrep_sleep(delay_seconds);
        delay_seconds := least(2 * delay_seconds, 0.05);
    END LOOP;
END $$;

-- Follows a start of the engine. A backend of an attached server can have outlived its agent.
CREATE OR REPLACE FUNCTION lazyrep_internal.discard_index_changes() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_pg_terminate_backend(pid, 10000) FROM pg_stat_get_activity(NULL)
    WHERE application_name = 'lazyrep index change';
    PERFORM lazyrep_internal.drop_pending_indexes(ARRAY(
        SELECT indexrelid FROM pg_index WHERE lazyrep_internal.is_pending_index(indexrelid)));
    DELETE FROM lazyrep_internal.index_changes;
END $$;

-- A client's index with the name of a pending one would be dropped.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_index_names(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.refuse(format('the name of index %s is reserved', indexrelid::regclass),
        'Use a name that does not start with lazyrep_pending_.')
    FROM lazyrep_internal.list_pending_indexes() JOIN pg_class c ON c.oid = indexrelid
    WHERE (indexrelid = ANY (relation_ids) OR indrelid = ANY (relation_ids)) AND lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin)
        AND indisvalid AND relname NOT IN (
            SELECT lazyrep_internal.get_pending_name(change_id) FROM lazyrep_internal.index_changes);
END $$;

-- A new foreign key can choose an index that is still pending in the transaction's snapshot.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_referenced_indexes(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_constraint
        WHERE conrelid = ANY (relation_ids) AND contype = 'f' AND lazyrep_internal.is_pending_index(conindid))
    THEN
        RAISE serialization_failure USING MESSAGE = 'the unique index that the foreign key needs has not committed';
    END IF;
END $$;
