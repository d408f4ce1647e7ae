-- The rows that a transaction has locked, read from the WAL: each row lock is a heap record of type
-- LOCK, or LOCK_UPDATED for a version that was reached through a concurrent update. WalTracker.java
-- supplies the ranges to read, and retains and flushes them.

-- The function of the contrib module pg_walinspect. CREATE EXTENSION would show in pg_dump.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_wal_records(
    range_start pg_lsn, range_end pg_lsn, OUT start_lsn pg_lsn, OUT end_lsn pg_lsn, OUT prev_lsn pg_lsn,
    OUT locker xid, OUT resource_manager text, OUT record_type text, OUT record_length int,
    OUT main_data_length int, OUT fpi_length int, OUT description text, OUT block_ref text)
RETURNS SETOF record LANGUAGE C STRICT AS '$libdir/pg_walinspect', 'pg_get_wal_records_info';

-- Stores the position before a statement that can lock rows. No view lists a custom parameter, so
-- a client that does not know parameter_name cannot move the position past its locks.
CREATE OR REPLACE FUNCTION lazyrep_internal.mark_wal_start(parameter_name text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT starts_with(parameter_name, 'lazyrep_internal.wal_start_') THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can mark a WAL position';
    END IF;
    RETURN lazyrep_set_config(parameter_name, pg_current_wal_insert_lsn()::text, true);
END $$;

-- The BEFORE triggers for the updates and deletions of rows. The server locks each row before it calls them.
CREATE OR REPLACE VIEW lazyrep_internal.locking_triggers AS
    SELECT tgrelid AS table_id, tgfoid AS function_id, tgtype & 8 <> 0 AS fires_on_delete
    FROM pg_trigger WHERE tgtype & 3 = 3 AND tgtype & 24 <> 0;

-- Whether ON CONFLICT can have locked a row, which it fetches through a unique index. The fetch counters can only be
-- too high: they include recent transactions.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_unique_fetches(table_id oid) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_index
        WHERE indrelid = table_id AND indisunique AND pg_stat_get_xact_tuples_fetched(indexrelid) > 0);
END $$;

-- Whether the transaction can have locked a row without a locking clause on its table. A trigger or ON CONFLICT can
-- skip the write of a locked row. At READ COMMITTED, any write skips a locked row that fails its recheck.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_have_skipped_rows(table_id oid) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN current_setting('transaction_isolation') <> 'repeatable read'
        OR EXISTS (SELECT FROM lazyrep_internal.locking_triggers t WHERE t.table_id = may_have_skipped_rows.table_id)
        OR lazyrep_internal.has_unique_fetches(table_id);
END $$;

-- Whether a trigger function is known not to skip its row: it returns only NEW or OLD, and assigns neither as a whole.
-- NEW is null in a deletion, so a trigger for those may return it only after a branch on TG_OP that returns OLD.
CREATE OR REPLACE FUNCTION lazyrep_internal.keeps_every_row(function_id oid, fires_on_delete boolean) RETURNS boolean
LANGUAGE plpgsql STABLE SET standard_conforming_strings = on AS $$
BEGIN
    RETURN (SELECT CASE WHEN lanname IN ('c', 'internal')
        THEN prosrc ~ '^(moddatetime|autoinc|insert_username|lo_manage|tsvector_update_trigger_by(id|column))$'
        ELSE lanname = 'plpgsql'
            AND prosrc !~* '\mreturn\M(?!\s+(new|old|coalesce\s*\(\s*new\s*,\s*old\s*\))\s*;)'
            AND prosrc !~* '\m(new|old)"?\s*(:?=|/\*|--)|\minto\s+(strict\s+)?"?(new|old)\M(?!"?\.)|\malias\s+for\M'
            AND (NOT fires_on_delete OR regexp_replace(prosrc,
                '\mif[\s(]+tg_op\s*=\s*''delete''[\s)]+then\s+return\s+old\s*;.*', '', 'i') !~* '\mreturn\s+new\M') END
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = function_id) IS TRUE;
END $$;

-- The tables in which a trigger or, with may_upsert, ON CONFLICT can have skipped a write of the transaction.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_skipping_tables(may_upsert boolean) RETURNS SETOF bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT relation_id::bigint FROM lazyrep_internal.own_locks
    WHERE may_write_rows AND ((may_upsert AND lazyrep_internal.has_unique_fetches(relation_id)) OR (
        SELECT bool_or(NOT lazyrep_internal.keeps_every_row(function_id, fires_on_delete))
        FROM lazyrep_internal.locking_triggers WHERE table_id = relation_id));
END $$;

-- Returns the table locks of this transaction as events. If it can hold row locks, the last event
-- asks the agent to flush the WAL, and extract_row_locks gets the tables and the end position.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_table_locks(is_writer boolean)
RETURNS TABLE (kind "char", relation_id oid) LANGUAGE plpgsql AS $$
DECLARE
    locked record;
    searched_tables oid[] := '{}';
    written_tables oid[] := '{}';
    used_sequences oid[] := '{}';
    locked_tables oid[] := '{}';
    locked_searched_tables oid[] := '{}';
BEGIN
    FOR locked IN
        SELECT l.*, (SELECT relkind FROM lazyrep_internal.user_relations WHERE oid = l.relation_id)
        FROM lazyrep_internal.own_locks l
    LOOP
        relation_id := locked.relation_id;
        IF locked.may_write_rows AND locked.relkind = 'S' THEN
            used_sequences := used_sequences || relation_id;
        ELSIF locked.may_write_rows AND locked.relkind IN ('r', 'p') THEN
            written_tables := written_tables || relation_id;
        END IF;
        kind := CASE WHEN locked.blocks_writers THEN 'X'
            WHEN locked.relkind IS NULL OR locked.relkind NOT IN ('r', 'p', 'm', 'v') THEN NULL
            WHEN locked.blocks_maintenance THEN 'm' WHEN is_writer THEN 'x' END;
        CONTINUE WHEN kind IS NULL;
        RETURN NEXT;
        IF is_writer AND locked.may_lock_rows THEN
            kind := 'y';
            RETURN NEXT;
        END IF;
        IF locked.blocks_writers AND locked.relkind IN ('r', 'p', 'v') THEN
            locked_tables := locked_tables || relation_id;
        END IF;
        CONTINUE WHEN (is_writer AND locked.relkind = 'r' AND (locked.may_lock_rows
            OR (locked.may_write_rows AND lazyrep_internal.may_have_skipped_rows(relation_id)))) IS NOT TRUE;
        IF locked.blocks_writers THEN
            locked_searched_tables := locked_searched_tables || relation_id;
        ELSE
            searched_tables := searched_tables || relation_id;
        END IF;
    END LOOP;
    -- A table lock that admits row lockers does not replace the row locks. DDL and TRUNCATE certify the whole table.
    IF locked_searched_tables <> '{}' THEN
        searched_tables := searched_tables || ARRAY(
            SELECT unnest(locked_searched_tables)
            WHERE NOT EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind IN ('L', 'T'))
            EXCEPT SELECT l.relation FROM pg_lock_status() l
            WHERE l.pid = lazyrep_pg_backend_pid() AND l.mode IN ('ExclusiveLock', 'AccessExclusiveLock'));
    END IF;
    IF locked_tables <> '{}' THEN
        RETURN QUERY SELECT 'E'::"char", l.relation FROM pg_lock_status() l
        WHERE l.pid = lazyrep_pg_backend_pid() AND l.locktype = 'relation' AND l.mode = 'AccessExclusiveLock'
            AND l.relation = ANY (locked_tables);
    END IF;
    -- Formats 1 to 3 have accepted any rule. With DO INSTEAD, only the lock of the sequence shows a draw.
    IF is_writer AND used_sequences <> '{}' THEN
        PERFORM lazyrep_internal.check_identity_rule(oid) FROM pg_rewrite
        WHERE ev_class = ANY (written_tables) AND ev_type = '3' AND ev_enabled <> 'D' AND EXISTS (
            SELECT FROM lazyrep_internal.list_identity_columns(ev_class) WHERE sequence = ANY (used_sequences));
    END IF;
    PERFORM lazyrep_set_config('lazyrep_internal.row_lock_search',
        concat(searched_tables, ' ', pg_current_wal_insert_lsn()), true);
    IF searched_tables <> '{}' THEN
        RETURN QUERY SELECT 'W'::"char", 0::oid;
    END IF;
END $$;

-- Precedes extract_row_locks without extract_all. Without client code or a savepoint, every lock record has
-- the transaction's own id and is in a user's table, so no table need be named.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_row_lock_search(secret bytea, has_run_code boolean)
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    is_writer boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can extract row locks';
    END IF;
    command_id := '2147483647';
    IF has_run_code OR current_setting('lazyrep_internal.savepoint_number', true) <> '' THEN
        RETURN QUERY SELECT l.kind, l.relation_id, command_id, first_value, second_value
        FROM lazyrep_internal.list_table_locks(is_writer) l;
        RETURN;
    END IF;
    PERFORM lazyrep_set_config('lazyrep_internal.row_lock_search',
        concat(CASE WHEN is_writer THEN 'own ' ELSE '{} ' END, pg_current_wal_insert_lsn()), true);
    IF is_writer THEN
        kind := 'W';
        relation_id := 0;
        RETURN NEXT;
    END IF;
END $$;

-- Returns the event kind of the lock that a LOCK record gives to locker. The flags of a multixact
-- are those of its strongest member, which may be another transaction.
CREATE OR REPLACE FUNCTION lazyrep_internal.parse_lock_kind(description text, locker xid)
RETURNS "char" LANGUAGE plpgsql AS $$
BEGIN
    IF strpos(description, 'IS_MULTI') > 0 THEN
        RETURN (SELECT CASE mode WHEN 'keysh' THEN 'k' WHEN 'sh' THEN 's' WHEN 'forupd' THEN 'U' ELSE 'u' END
            FROM pg_get_multixact_members(substring(description FROM '(?:xid|xmax):? (\d+)')::xid)
            WHERE xid = locker ORDER BY array_position('{keysh,sh,fornokeyupd,nokeyupd,upd,forupd}', mode) DESC
            LIMIT 1);
    END IF;
    RETURN CASE WHEN strpos(description, 'KEYS_UPDATED') > 0 THEN 'U'
        WHEN strpos(description, 'KEYSHR_LOCK') = 0 THEN 'u'
        WHEN strpos(description, 'EXCL_LOCK') > 0 THEN 's' ELSE 'k' END;
END $$;

-- Returns the row locks that this transaction can hold in the tables. subtransaction is null if it
-- certainly does. Otherwise it is a live subtransaction, whose parent the server does not reveal.
-- table_ids is null for all tables of a transaction without subtransactions. range_bounds has the
-- start and the end of each WAL range.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_lock_records(table_ids oid[], range_bounds pg_lsn[])
RETURNS TABLE (table_id oid, row_id tid, kind "char", subtransaction xid8) LANGUAGE plpgsql AS $$
DECLARE
    own_id xid8 := pg_current_xact_id();
    own_number bigint := own_id::text;
BEGIN
    RETURN QUERY
    WITH lock_records AS MATERIALIZED (
        -- block_ref is like "blkref #0: rel 1663/5/16384 fork main blk 7".
        SELECT start_lsn, record_type, locker, description, block_ref,
            (locker::text::bigint - own_number) & 4294967295 AS distance,
            pg_filenode_relation(split_part(split_part(block_ref, ' ', 4), '/', 1)::oid,
                split_part(split_part(block_ref, ' ', 4), '/', 3)::oid)::oid AS id
        FROM generate_series(1, cardinality(range_bounds), 2) i,
            LATERAL (SELECT range_bounds[i], range_bounds[i + 1]
                WHERE range_bounds[i] < range_bounds[i + 1] OFFSET 0) bounds (range_start, range_end),
            lazyrep_internal.read_wal_records(range_start, range_end)
        WHERE (resource_manager, record_type) IN (('Heap', 'LOCK'), ('Heap2', 'LOCK_UPDATED'))
            -- A subtransaction has a higher id than its parent. The status is read after the list of
            -- other transactions, which lacks those that have just ended.
            AND CASE WHEN locker = own_id::xid THEN true
                WHEN table_ids IS NULL OR (locker::text::bigint - own_number) & 4294967295 > 2147483647
                    THEN false
                WHEN locker = ANY (ARRAY(SELECT transactionid FROM pg_lock_status()
                    WHERE locktype = 'transactionid' AND granted AND pid <> lazyrep_pg_backend_pid())) THEN false
                ELSE true END),
    candidates AS MATERIALIZED (
        SELECT *, (own_number + distance)::text::xid8 AS full_id,
            lead(CASE record_type WHEN 'LOCK' THEN description END)
                OVER (PARTITION BY distance, id ORDER BY start_lsn) AS next_lock_description
        FROM lock_records
        WHERE CASE WHEN id IS NULL OR id <> ALL (table_ids) THEN false
            WHEN distance = 0 THEN true
            ELSE pg_xact_status((own_number + distance)::text::xid8) = 'in progress' END)
    SELECT id,
        tidin(textout(
            format('(%s,%s)', substring(block_ref FROM 'blk (\d+)'), substring(description FROM 'off:? (\d+)')))),
        lazyrep_internal.parse_lock_kind(description, locker), nullif(full_id, own_id)
    FROM candidates
    -- FOR KEY SHARE locks the successor of a version, and then that version beside its updater. The
    -- second record leads to the same row, which extract_row_locks must count once.
    WHERE CASE WHEN record_type = 'LOCK_UPDATED' AND strpos(next_lock_description, 'IS_MULTI') > 0
        THEN lazyrep_internal.parse_lock_kind(description, locker) <> 'k' OR NOT EXISTS (
            SELECT FROM pg_get_multixact_members(substring(next_lock_description FROM '(?:xid|xmax):? (\d+)')::xid)
            WHERE mode = 'nokeyupd')
        ELSE true END;
EXCEPTION WHEN undefined_file THEN
    RAISE serialization_failure
        USING MESSAGE = 'could not serialize access: the replica has removed the WAL with the row locks of the transaction',
        HINT = 'Retry the transaction, and keep it shorter.';
END $$;

-- Like get_image_expression, and cheaper for most tables.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_lock_image_expression(table_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pg_client_encoding() = 'UTF8'
        AND EXISTS (SELECT FROM pg_trigger
            WHERE tgrelid = table_id AND tgfoid = 'lazyrep_internal.capture_binary_row'::regproc)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND attgenerated = 'v')
    THEN
        RETURN 'record_send(t.*)';
    END IF;
    RETURN lazyrep_internal.get_image_expression(table_id);
END $$;

-- Returns the given locks that this transaction holds, each with its row if that is visible. With
-- needs_probe, an exclusive lock of a subtransaction is its own if it does not block a share lock. A
-- shared lock of an unknown subtransaction counts as its own.
CREATE OR REPLACE FUNCTION lazyrep_internal.fetch_locked_rows(
    table_id oid, row_ids tid[], kinds "char"[], subtransactions xid8[], needs_probe boolean)
RETURNS TABLE (row_id tid, kind "char", subtransaction xid8, image bytea, row_xmax xid)
LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    query CONSTANT text := 'SELECT t.ctid, t.xmax, %s FROM ONLY %s t WHERE t.ctid = ANY (%L::tid[]) %s';
    shareable_ids tid[];
BEGIN
    IF needs_probe THEN
        shareable_ids := ARRAY(SELECT row_id FROM lazyrep_internal.fetch_rows(table_id, format(
            query, 'NULL::bytea', table_id::regclass, ARRAY(
                SELECT row_id FROM unnest(row_ids, kinds, subtransactions) l (row_id, kind, subtransaction)
                WHERE subtransaction IS NOT NULL AND kind NOT IN ('k', 's')), 'FOR SHARE SKIP LOCKED')));
    END IF;
    -- A full join cannot be a nested loop, whose time would be quadratic. OFFSET keeps it a full one.
    RETURN QUERY SELECT row_id, kind, subtransaction, value, row_xmax FROM (
        SELECT * FROM unnest(row_ids, kinds, subtransactions) l (row_id, kind, subtransaction)
        FULL JOIN lazyrep_internal.fetch_rows(table_id, format(query,
            lazyrep_internal.get_lock_image_expression(table_id), table_id::regclass, row_ids, '')) USING (row_id)
        FULL JOIN (SELECT unnest(shareable_ids), true) probed (row_id, is_shareable) USING (row_id)
        OFFSET 0) row_locks
    WHERE CASE WHEN NOT needs_probe OR subtransaction IS NULL OR kind IN ('k', 's') THEN true
        WHEN is_shareable THEN pg_xact_status(subtransaction) = 'in progress' END;
END $$;

-- Returns the row locks as events. It must directly follow extract_all or begin_row_lock_search.
-- range_bounds lacks the end of the last range, and start_parameter is the argument of mark_wal_start.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_row_locks(
    secret bytea, start_parameter text, range_bounds pg_lsn[])
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_tidscan = on
    SET enable_nestloop = on SET plan_cache_mode = force_generic_plan @EVENT_PLANNER_SETTINGS@ AS $$
DECLARE
    search text := current_setting('lazyrep_internal.row_lock_search');
    table_ids oid[] := nullif(split_part(search, ' ', 1), 'own');
    wal_end pg_lsn := split_part(search, ' ', 2);
    locked record;
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can extract row locks';
    END IF;
    IF table_ids = '{}' THEN
        RETURN;
    END IF;
    -- ROLLBACK TO and RESET ALL can remove the mark. The agent's earlier position then applies.
    range_bounds[1] := greatest(range_bounds[1], nullif(current_setting(start_parameter, true), '')::pg_lsn);
    WHILE pg_current_wal_flush_lsn() <= wal_end LOOP
        PERFORM lazyrep_sleep(0.001);
    END LOOP;
    command_id := '2147483647';
    FOR locked IN
        SELECT table_id, array_agg(row_id) AS row_ids, array_agg(lock_kind) AS kinds,
            array_agg(subtransaction) AS subtransactions,
            count(subtransaction) > 0 AND NOT current_setting('transaction_read_only')::boolean AS needs_probe
        FROM (
            -- If the transaction has updated a locked row, the write covers every mode but FOR UPDATE.
            SELECT r.table_id, r.kind AS lock_kind, r.subtransaction,
                CASE WHEN r.kind = 'U' THEN currtid2(r.table_id::regclass::text, r.row_id) ELSE r.row_id END AS row_id
            FROM lazyrep_internal.list_lock_records(table_ids, range_bounds || wal_end) r
            GROUP BY r.table_id, r.kind, r.subtransaction, r.row_id) row_locks
        GROUP BY table_id
    LOOP
        RETURN QUERY SELECT r.kind, locked.table_id, command_id, r.image, second_value
        FROM lazyrep_internal.fetch_locked_rows(
            locked.table_id, locked.row_ids, locked.kinds, locked.subtransactions, locked.needs_probe) r
        WHERE r.image IS NOT NULL;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.read_wal_records, lazyrep_internal.list_lock_records FROM PUBLIC;

-- Drops the objects with which earlier releases searched for row locks.
DO $$
DECLARE
    obsolete record;
BEGIN
    IF to_regclass('lazyrep_internal.applied_locking_sources') IS NOT NULL THEN
        FOR obsolete IN
            SELECT oid, tgname, tgrelid FROM pg_trigger WHERE tgname = '!lazyrep_capture_lock' AND tgisinternal
        LOOP
            DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = obsolete.oid;
            EXECUTE format('DROP TRIGGER %I ON %s', obsolete.tgname, obsolete.tgrelid::regclass);
        END LOOP;
        ALTER EXTENSION plpgsql DROP TABLE lazyrep_internal.applied_locking_sources;
        DROP TABLE lazyrep_internal.applied_locking_sources;
    END IF;
    FOR obsolete IN
        SELECT oid::regprocedure AS signature FROM pg_proc
        WHERE pronamespace = 'lazyrep_internal'::regnamespace AND ('known_rows' = ANY (proargnames)
            OR (proname, pronargs) = ('begin_row_lock_search', 1)
            OR proname IN ('is_own_row_lock', 'record_skipped_row', 'has_locking_clause', 'has_lock_command',
                'extract_conditional_upserts', 'collect_locking_sql', 'classify_locking_sql',
                'can_reach_table', 'capture_binary_lock', 'capture_text_lock', 'update_lock_trigger',
                'check_lost_key_share'))
    LOOP
        EXECUTE format('ALTER EXTENSION plpgsql DROP FUNCTION %1$s; DROP FUNCTION %1$s', obsolete.signature);
    END LOOP;
END $$;
