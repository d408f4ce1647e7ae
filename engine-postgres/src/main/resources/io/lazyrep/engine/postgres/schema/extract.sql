-- The end of a client transaction: its events, and the locks that no trigger reports.

-- Whether the xmax of a row can be a lock of this transaction. It holds a transaction id or a
-- multixact id, and SQL cannot tell which. KEY SHARE locks in a multixact come from foreign keys.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_own_row_lock(
    locker xid, oldest_multixact xid, other_transactions xid[])
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    own_id bigint := pg_current_xact_id()::text::bigint;
    candidates xid[] := ARRAY[locker];
    candidate xid;
    distance bigint;
BEGIN
    IF mxid_age(locker) BETWEEN 1 AND mxid_age(oldest_multixact) THEN
        candidates := candidates
            || ARRAY(SELECT xid FROM pg_get_multixact_members(locker) WHERE mode <> 'keysh');
    END IF;
    FOREACH candidate IN ARRAY candidates LOOP
        distance := (candidate::text::bigint - own_id) & 4294967295;
        IF distance = 0 THEN
            RETURN true;
        END IF;
        -- A subtransaction has a higher id than its parent.
        CONTINUE WHEN distance > 2147483647 OR candidate = ANY (other_transactions);
        BEGIN
            IF pg_xact_status((own_id + distance)::text::xid8) = 'in progress' THEN
                RETURN true;
            END IF;
        EXCEPTION WHEN invalid_parameter_value THEN
            NULL; -- The id is in the future, so it is a multixact id.
        END;
    END LOOP;
    RETURN false;
END $$;

-- Records the lock of a row that ON CONFLICT DO UPDATE skips. See ConditionalUpsert.java.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_skipped_row(table_id oid, row_id tid) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- Any client can call this, so it ignores a row that the transaction has not locked.
    EXECUTE format(
        'INSERT INTO lazyrep_internal.events (kind, relation_id, first_value) '
            'SELECT ''u'', $1, %s FROM ONLY %s t '
            'WHERE t.ctid = $2 AND lazyrep_internal.is_own_row_lock(t.xmax, $3, ''{}'')',
        lazyrep_internal.get_image_expression(table_id), table_id::regclass)
    USING table_id, row_id, (SELECT relminmxid FROM pg_class WHERE oid = table_id);
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.has_locking_clause(source text) RETURNS boolean
LANGUAGE sql IMMUTABLE
RETURN source ~ '\mfor\s+(no\s+key\s+|key\s+)?(update|share)\M|\mfor\s*(/\*|--)|\mupdate\s+exclusive\M'
    -- Dynamic SQL can compute the lock mode.
    OR (source ~ '\mexecute\M' AND source ~ '\mfor\s*(''|%)');

CREATE OR REPLACE FUNCTION lazyrep_internal.has_lock_command(source text) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN source ~ '\mlock\M.*\mmode\M';

-- The statements in source that have ON CONFLICT DO UPDATE ... WHERE, or null if there are none.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_conditional_upserts(source text) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    -- It does not cross the end of a statement.
    gap CONSTANT text := $re$(?:[^;']|'[^']*'|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/)*$re$;
    clause CONSTANT text := '\mdo(?:\s+|\s*(?:--|/\*)' || gap || ')update\M' || gap || '\mwhere\M';
    outline text;
BEGIN
    IF strpos(source, 'conflict') = 0 THEN
        RETURN NULL;
    END IF;
    outline := regexp_replace(source, $re$\(\s*select\M(?:[^()';]|\([^()';]*\))*\)$re$, '()', 'g');
    IF outline !~ clause THEN
        RETURN NULL;
    ELSIF source ~ '\mexecute\M' THEN
        RETURN source;
    END IF;
    RETURN coalesce((SELECT string_agg(match[1], ' ')
        FROM regexp_matches(outline, '\minto\M' || gap || clause, 'g') match), source);
END $$;

-- The result of collect_locking_sql at the applied version. The applier maintains it.
CREATE TABLE IF NOT EXISTS lazyrep_internal.applied_locking_sources (function_id oid, source text);

-- The source of the functions, views and rules that can take a lock which no event shows.
-- function_id is null unless the server counts each call, which it does not for an inlined function.
CREATE OR REPLACE FUNCTION lazyrep_internal.collect_locking_sql()
RETURNS TABLE (function_id oid, source text) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT * FROM (
        SELECT CASE WHEN lanname = 'plpgsql' OR provolatile = 'v' THEN p.oid END,
            lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc))
        FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE p.oid >= 16384 AND pronamespace::regnamespace
            <> ALL ('{pg_catalog,lazyrep_internal,lazyrep_private}'::regnamespace[])
        UNION ALL
        SELECT NULL, lower(pg_get_ruledef(oid)) FROM pg_rewrite
        WHERE oid >= 16384 AND ev_action::text ~ ':hasForUpdate true|\{ONCONFLICTEXPR '
        OFFSET 0) sources (counted_id, body)
    WHERE lazyrep_internal.has_locking_clause(body) OR lazyrep_internal.has_lock_command(body)
        OR lazyrep_internal.extract_conditional_upserts(body) IS NOT NULL;
END $$;

-- The locking SQL that this transaction can have run, by the kind of lock. The call counters include
-- recent transactions of the same backend.
CREATE OR REPLACE FUNCTION lazyrep_internal.classify_locking_sql(
    client_sql text, has_ddl boolean, OUT clauses text, OUT upserts text, OUT commands text)
LANGUAGE plpgsql AS $$
DECLARE
    sources text[];
BEGIN
    IF has_ddl OR pg_my_temp_schema() <> 0 THEN
        sources := ARRAY(SELECT source FROM lazyrep_internal.collect_locking_sql());
    ELSE
        sources := ARRAY(SELECT source FROM lazyrep_internal.applied_locking_sources
            WHERE function_id IS NULL OR pg_stat_get_xact_function_calls(function_id) > 0);
    END IF;
    client_sql := lower(client_sql);
    clauses := CASE WHEN client_sql ~ '\m(for|execute|update\s+exclusive)\M' THEN client_sql ELSE '' END;
    IF sources <> '{}' OR client_sql <> '' THEN
        SELECT concat(clauses, ' ', string_agg(source, ' ') FILTER (
                WHERE position > 1 AND lazyrep_internal.has_locking_clause(source))),
            string_agg(lazyrep_internal.extract_conditional_upserts(source), ' '),
            string_agg(source, ' ') FILTER (WHERE lazyrep_internal.has_lock_command(source))
        INTO clauses, upserts, commands
        FROM unnest(client_sql || sources) WITH ORDINALITY all_sources (source, position);
    END IF;
END $$;

-- Whether locking_sql can reach a table: by its name or an ancestor's, through a view, or through
-- dynamic SQL.
CREATE OR REPLACE FUNCTION lazyrep_internal.can_reach_table(locking_sql text, table_id oid)
RETURNS boolean LANGUAGE plpgsql STRICT AS $$
BEGIN
    RETURN locking_sql ~ '\mexecute\M' OR (btrim(locking_sql) <> '' AND EXISTS (
        WITH RECURSIVE reaching (relation_id) AS (
            SELECT table_id
            UNION
            SELECT next_id FROM reaching, LATERAL (
                SELECT inhparent FROM pg_inherits WHERE inhrelid = relation_id
                UNION ALL
                SELECT ev_class FROM pg_depend JOIN pg_rewrite rule ON rule.oid = objid
                WHERE refclassid = 'pg_class'::regclass AND refobjid = relation_id
                    AND classid = 'pg_rewrite'::regclass
            ) step (next_id))
        SELECT FROM reaching JOIN pg_class ON oid = relation_id
        WHERE strpos(locking_sql, replace(lower(relname), '"', '""')) > 0));
END $$;

-- Returns the rows of one table that simple locking queries returned, as events.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_known_locks(
    locked_table oid, known_tables oid[], known_rows tid[], known_kinds "char"[])
RETURNS TABLE (kind "char", relation_id oid, image bytea) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT known.kind, known.table_id, (SELECT %s FROM ONLY %s t WHERE t.ctid = row_id) '
            'FROM unnest($1, $2, $3) known (table_id, row_id, kind) WHERE table_id = $4',
        lazyrep_internal.get_image_expression(locked_table), locked_table::regclass)
    USING known_tables, known_rows, known_kinds, locked_table;
END $$;

-- Returns the locks of this transaction as events. The rows that simple locking queries returned
-- are known. Other locked rows are found by a scan, and a larger table counts as locked whole.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_locks(
    client_sql text, has_ddl boolean, known_tables oid[], known_rows tid[], known_kinds "char"[])
RETURNS TABLE (kind "char", relation_id oid, image bytea) LANGUAGE plpgsql AS $$
DECLARE
    max_scanned_bytes CONSTANT bigint := 16 * 1024 * 1024;
    locked record;
    locking_sql record := lazyrep_internal.classify_locking_sql(client_sql, has_ddl);
    may_skip_rows boolean;
BEGIN
    FOR locked IN
        SELECT l.*, c.relminmxid, c.relkind = 'r' AND c.relpersistence = 'p' AS is_table
        FROM lazyrep_internal.own_locks l LEFT JOIN pg_class c ON c.oid = l.relation_id
        WHERE blocks_writers OR may_lock_rows OR blocks_maintenance
            OR locking_sql.upserts IS NOT NULL OR locking_sql.commands IS NOT NULL
    LOOP
        relation_id := locked.relation_id;
        kind := 'X';
        -- ANALYZE takes SHARE UPDATE EXCLUSIVE too, and must not conflict with writers.
        IF locked.blocks_writers
            OR (locked.blocks_maintenance AND locking_sql.clauses ~ '\mupdate\s+exclusive\M')
        THEN
            RETURN NEXT;
            CONTINUE;
        END IF;
        IF lazyrep_internal.can_reach_table(locking_sql.commands, relation_id) THEN
            RETURN QUERY SELECT 'x'::"char", locked.relation_id, NULL::bytea;
        END IF;
        CONTINUE WHEN locked.is_table IS NOT TRUE OR pg_current_xact_id_if_assigned() IS NULL;
        may_skip_rows := locked.may_write_rows AND locking_sql.upserts IS NOT NULL
            AND lazyrep_internal.can_reach_table(locking_sql.upserts, relation_id);
        CONTINUE WHEN NOT (locked.may_lock_rows OR may_skip_rows);
        IF relation_id = ANY (known_tables) THEN
            RETURN QUERY SELECT * FROM lazyrep_internal.list_known_locks(
                relation_id, known_tables, known_rows, known_kinds);
        END IF;
        -- Foreign-key checks take the same table lock, and the row images cover them.
        CONTINUE WHEN NOT may_skip_rows
            AND NOT lazyrep_internal.can_reach_table(locking_sql.clauses, relation_id)
            AND (relation_id = ANY (known_tables) OR EXISTS (
                SELECT FROM pg_trigger WHERE tgrelid = locked.relation_id AND tgconstrrelid <> 0));
        IF pg_relation_size(relation_id) > max_scanned_bytes THEN
            RETURN NEXT;
            CONTINUE;
        END IF;
        RETURN QUERY EXECUTE format(
            'SELECT $1, $2, %s FROM ONLY %s t WHERE t.xmax <> 0 '
                'AND (age(t.xmax) <= 0 OR mxid_age(t.xmax) BETWEEN 1 AND mxid_age($3)) '
                'AND lazyrep_internal.is_own_row_lock(t.xmax, $3, $4)',
            lazyrep_internal.get_image_expression(relation_id), relation_id::regclass)
        USING CASE WHEN NOT may_skip_rows AND locking_sql.clauses ~ '\mshare\M'
                AND locking_sql.clauses !~ '\m(for|key)\s+update\M|\mfor\s*(''|%|/\*|--)'
                THEN 's' ELSE 'u' END::"char",
            relation_id, locked.relminmxid,
            ARRAY(SELECT transactionid FROM pg_lock_status()
                WHERE locktype = 'transactionid' AND granted AND pid <> pg_backend_pid());
    END LOOP;
END $$;

-- Returns the events of a transaction that ran only plain DML. Only the agent knows the secret,
-- which keeps a client from reading row images that its privileges or policies hide.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_rows(secret bytea)
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET enable_seqscan = off AS $$
BEGIN
    IF (pg_catalog.sha256(secret) OPERATOR(pg_catalog.=) '@SECRET_HASH@') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can extract a writeset';
    END IF;
    RETURN QUERY SELECT e.kind, e.relation_id, e.cmin, e.first_value, e.second_value
    FROM lazyrep_internal.events e
    WHERE e.transaction_id OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id_if_assigned();
END $$;

-- Returns the events of a transaction that ran only plain DML and simple locking queries.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_rows_and_locks(
    secret bytea, known_tables oid[], known_rows tid[], known_kinds "char"[])
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET standard_conforming_strings = on @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    RETURN QUERY SELECT * FROM lazyrep_internal.extract_rows(secret);
    RETURN QUERY SELECT l.kind, l.relation_id, '2147483647'::cid, l.image, NULL::bytea
    FROM (
        -- A row that is locked for update has a newer version only if this transaction wrote it.
        -- The write has the same conflict key, which saves the planning in list_known_locks.
        SELECT DISTINCT known.table_id
        FROM unnest(known_tables, known_rows, known_kinds) known (table_id, row_id, lock_kind)
        WHERE CASE WHEN row_id = '(0,0)' THEN false -- It only names the table of a DequeueStatement.
            ELSE lock_kind <> 'u' OR currtid2(known.table_id::regclass::text, row_id) = row_id END
    ) locked,
        lazyrep_internal.list_known_locks(table_id, known_tables, known_rows, known_kinds) l;
END $$;

-- Returns the events of any transaction. Those that it computes have the highest command id.
CREATE OR REPLACE FUNCTION lazyrep_internal.extract_all(
    secret bytea, client_sql bytea, known_tables oid[], known_rows tid[], known_kinds "char"[])
RETURNS TABLE (kind "char", relation_id oid, command_id cid, first_value bytea, second_value bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET standard_conforming_strings = on @EVENT_PLANNER_SETTINGS@ AS $$
DECLARE
    last_command CONSTANT cid := '2147483647';
    has_ddl boolean := false;
    changes_schema boolean := false;
    is_writer boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
BEGIN
    IF is_writer THEN
        PERFORM lazyrep_internal.capture_shared_objects();
        IF lazyrep_internal.may_have_written('pg_class') THEN
            PERFORM lazyrep_internal.capture_private_sequences();
        END IF;
        has_ddl := EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind IN ('[', 'Q'));
    END IF;
    IF has_ddl THEN
        -- Replicas skip DDL on temporary objects, and a DROP IF EXISTS that has found nothing.
        changes_schema := EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind = 'Q'
            OR (e.kind = ']' AND e.first_value <> lazyrep_internal.encode_fields('skip', '')));
    END IF;
    IF changes_schema THEN
        -- The call changes session_replication_role, which discards all plans of the backend.
        IF current_setting('lazyrep_internal.transaction_tables', true) <> '' THEN
            PERFORM lazyrep_internal.drop_transaction_tables();
        END IF;
        PERFORM lazyrep_internal.check_final_definitions();
        IF NOT current_setting('transaction_read_only')::boolean THEN
            PERFORM lazyrep_internal.record_table_names();
        END IF;
    END IF;
    RETURN QUERY SELECT * FROM lazyrep_internal.extract_rows(secret);
    RETURN QUERY SELECT l.kind, l.relation_id, last_command, l.image, NULL::bytea
    FROM lazyrep_internal.list_locks(
        convert_from(client_sql, pg_client_encoding()), has_ddl,
        known_tables, known_rows, known_kinds) l;
    -- A query that uses the snapshot locks its tables in one of these modes.
    IF is_writer AND EXISTS (SELECT FROM lazyrep_internal.own_events e WHERE e.kind IN ('L', 'T')) THEN
        RETURN QUERY SELECT 'q'::"char", l.relation, last_command, NULL::bytea, NULL::bytea
        FROM pg_lock_status() l
        WHERE l.pid = pg_backend_pid() AND l.locktype = 'relation' AND l.relation >= 16384
            AND l.mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock');
    END IF;
    IF changes_schema AND EXISTS (
        SELECT FROM pg_type t JOIN lazyrep_internal.user_schemas n ON n.oid = typnamespace
        LEFT JOIN pg_class c ON c.oid = typrelid
        WHERE t.oid >= 16384 AND lazyrep_internal.is_own_row(t.xmin) AND typarray <> 0
            AND coalesce(relkind, 'c') = 'c')
    THEN
        -- The margin covers the OIDs that other replicas have used and this one has not.
        RETURN QUERY SELECT 'O'::"char",
            least(lazyrep_internal.take_oid() + 50000, 4294967295)::oid, last_command,
            NULL::bytea, NULL::bytea;
    END IF;
    IF changes_schema OR (is_writer AND lazyrep_internal.may_have_written('pg_class', 'pg_shdepend')
        AND lazyrep_internal.has_own_object_names())
    THEN
        RETURN QUERY SELECT 'F'::"char", 0::oid, last_command,
            convert_to(lazyrep_internal.hash_object_names(), 'UTF8'),
            CASE WHEN changes_schema THEN convert_to(lazyrep_internal.hash_own_expressions(), 'UTF8') END;
    END IF;
END $$;

-- Prepares a client transaction for a local commit, which a session with temporary tables or held
-- cursors needs. If it has replicated writes, they are certified as the given version. A held
-- cursor runs its query during the commit, so later writes are refused.
CREATE OR REPLACE FUNCTION lazyrep_internal.seal_transaction(secret bytea, version bigint, hash bigint)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    SET enable_seqscan = off AS $$
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can commit a transaction';
    END IF;
    IF version IS NOT NULL THEN
        INSERT INTO lazyrep_internal.applied_positions VALUES (version, hash);
    END IF;
    IF NOT current_setting('transaction_read_only')::boolean THEN
        DELETE FROM lazyrep_internal.events WHERE transaction_id = pg_current_xact_id();
        INSERT INTO lazyrep_internal.sealed_transactions VALUES (pg_current_xact_id());
    END IF;
END $$;
