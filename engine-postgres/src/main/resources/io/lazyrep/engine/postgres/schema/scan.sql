-- The agent's queries on the tables of clients. Planning alone runs client code: it inlines the
-- functions in a table's index, statistics and check expressions, and calls those with constant
-- arguments. So these queries run as the table's owner, in a subtransaction that is rolled back.

-- Like prepare_runner, for a query with the columns of scan_table. A caller that rolls back passes a
-- name_suffix, so that a function which it creates does not collide with that of another backend.
CREATE OR REPLACE FUNCTION lazyrep_internal.prepare_scanner(role_id oid, name_suffix text DEFAULT '') RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    scanner text := 'lazyrep_private.scan_as_' || role_id::text;
BEGIN
    IF to_regproc(scanner) IS NULL THEN
        scanner := scanner || name_suffix;
        PERFORM lazyrep_internal.run_local_ddl(format($definition$
            CREATE FUNCTION %1$s(query text, argument anyelement)
            RETURNS TABLE (row_id tid, row_xmax xid, value bytea)
            LANGUAGE plpgsql SECURITY DEFINER SET row_security = off
            AS 'BEGIN RETURN QUERY EXECUTE query USING argument; END';
            ALTER EXTENSION plpgsql ADD FUNCTION %1$s
        $definition$, scanner));
        UPDATE pg_proc SET proowner = role_id WHERE oid = scanner::regproc;
    END IF;
    RETURN scanner;
END $$;

-- Runs DDL without the event triggers that would replicate it.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_local_ddl(script text) RETURNS void
LANGUAGE plpgsql SET session_replication_role = replica AS $$
BEGIN
    EXECUTE script;
END $$;

-- Runs the query as the owner of table_id, with the argument as $1. With uses_view, it reads through a
-- view of the superuser, which needs no privilege and bypasses policies. A view has no $1.
CREATE OR REPLACE FUNCTION lazyrep_internal.query_as_owner(
    table_id oid, query text, argument anyelement, uses_view boolean)
RETURNS TABLE (row_id tid, row_xmax xid, value bytea) LANGUAGE plpgsql AS $$
DECLARE
    owner_id oid := (SELECT relowner FROM pg_class WHERE oid = table_id);
    view_name text;
    is_complete boolean := false;
BEGIN
    IF owner_id IS NULL THEN
        RAISE serialization_failure USING MESSAGE = format(
            'table %s was created after the snapshot of this transaction', table_id::regclass);
    END IF;
    IF uses_view THEN
        view_name := 'lazyrep_internal.scan_' || lazyrep_pg_backend_pid()::text;
        PERFORM lazyrep_internal.run_local_ddl(format(
            'CREATE VIEW %1$s (row_id, row_xmax, value) AS %2$s; GRANT SELECT ON %1$s TO PUBLIC',
            view_name, query));
        query := 'TABLE ' || view_name;
    END IF;
    RETURN QUERY EXECUTE format('SELECT * FROM %s($1, $2)',
        lazyrep_internal.prepare_scanner(owner_id, '_' || lazyrep_pg_backend_pid()::text))
    USING query, argument;
    -- The rollback removes the settings, cursors and writes of the client's code.
    is_complete := true;
    RAISE SQLSTATE 'LZ002';
EXCEPTION WHEN SQLSTATE 'LZ002' THEN
    IF NOT is_complete THEN
        RAISE;
    END IF;
END $$;

-- Like query_as_owner with a view, but the planner sees no index or statistics object of table_id. DDL
-- on the table waits for the rollback of the catalog rows.
CREATE OR REPLACE FUNCTION lazyrep_internal.scan_without_indexes(table_id oid, query text)
RETURNS TABLE (row_id tid, row_xmax xid, value bytea) LANGUAGE plpgsql AS $$
DECLARE
    is_complete boolean := false;
BEGIN
    -- DDL locks the table before its catalog rows. Parsing does so too, also for a materialized view.
    PERFORM lazyrep_internal.run_local_ddl(format(
        'CREATE VIEW lazyrep_internal.lock_%s AS SELECT FROM ONLY %s', lazyrep_pg_backend_pid(), table_id::regclass));
    UPDATE pg_class SET relhasindex = false WHERE oid = table_id;
    DELETE FROM pg_statistic_ext WHERE stxrelid = table_id;
    RETURN QUERY SELECT * FROM lazyrep_internal.query_as_owner(table_id, query, 0, true);
    is_complete := true;
    RAISE SQLSTATE 'LZ002';
EXCEPTION WHEN SQLSTATE 'LZ002' THEN
    IF NOT is_complete THEN
        RAISE;
    END IF;
END $$;

-- Returns the result of a query on all rows of table_id. The owner can be subject to forced row security,
-- or lack a privilege, also one that an index or statistics expression needs. A function of such an expression
-- can also need the search_path of a client.
CREATE OR REPLACE FUNCTION lazyrep_internal.scan_table(table_id oid, query text)
RETURNS TABLE (row_id tid, row_xmax xid, value bytea) LANGUAGE plpgsql @ALLOW_VIEWS@ AS $$
DECLARE
    context text;
BEGIN
    RETURN QUERY SELECT * FROM lazyrep_internal.query_as_owner(table_id, query, 0, false);
EXCEPTION WHEN undefined_function OR undefined_table OR undefined_object THEN
    GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
    IF context !~ 'SQL function (?!lazyrep_)' THEN
        RAISE;
    END IF;
    RETURN QUERY SELECT * FROM lazyrep_internal.scan_without_indexes(table_id, query);
WHEN insufficient_privilege THEN
    IF current_setting('transaction_read_only')::boolean THEN
        PERFORM lazyrep_internal.refuse(
            format('a read-only transaction cannot replicate its locks in table %s, whose owner cannot read every row',
                table_id::regclass),
            'Do not use SET TRANSACTION READ ONLY after a write or a row lock.');
    END IF;
    BEGIN
        RETURN QUERY SELECT * FROM lazyrep_internal.query_as_owner(table_id, query, 0, true);
    EXCEPTION WHEN insufficient_privilege THEN
        RETURN QUERY SELECT * FROM lazyrep_internal.scan_without_indexes(table_id, query);
    END;
END $$;

-- Like scan_table, for a short and frequent query. It runs as the caller if the expressions of the
-- table have only built-in functions and types. The planner reads the latest definition, and the test
-- reads that of the snapshot. They are equal while the row of applied_shared_objects, which each schema
-- change updates, is unchanged. The lock keeps it so until the rollback.
CREATE OR REPLACE FUNCTION lazyrep_internal.fetch_rows(table_id oid, query text)
RETURNS TABLE (row_id tid, row_xmax xid, value bytea) LANGUAGE plpgsql AS $$
DECLARE
    is_complete boolean := false;
BEGIN
    IF (SELECT relforcerowsecurity FROM pg_class WHERE oid = table_id) THEN
        BEGIN
            LOCK TABLE lazyrep_internal.applied_shared_objects IN SHARE MODE NOWAIT;
            IF EXISTS (SELECT FROM lazyrep_internal.applied_shared_objects WHERE xmax = 0) AND NOT EXISTS (
                SELECT FROM lazyrep_internal.row_expressions e
                WHERE e.table_id = fetch_rows.table_id AND expression::text ~ '(?i)(funcid|type|typeid) \d{5}')
            THEN
                RETURN QUERY EXECUTE query;
                is_complete := true;
            END IF;
            RAISE lock_not_available;
        EXCEPTION WHEN lock_not_available THEN
            NULL;
        END;
    END IF;
    IF NOT is_complete THEN
        RETURN QUERY SELECT * FROM lazyrep_internal.scan_table(table_id, query);
    END IF;
END $$;

-- Must precede a scan whose result feeds the log or a check. A scan reads the transaction's snapshot, and its rollback
-- releases its lock. This lock remains, so the table is certified as queried. After a rewrite, the snapshot has every row.
CREATE OR REPLACE FUNCTION lazyrep_internal.lock_scanned_table(table_id oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM lazyrep_internal.own_events WHERE kind = 'W' AND relation_id = table_id) THEN
        EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', table_id::regclass);
    END IF;
END $$;

-- Returns the image of each row of the table.
CREATE OR REPLACE FUNCTION lazyrep_internal.scan_images(table_id oid) RETURNS SETOF bytea
LANGUAGE sql AS $$
    SELECT value FROM lazyrep_internal.scan_table(table_id, format('SELECT t.ctid, t.xmax, %s FROM ONLY %s t',
        lazyrep_internal.get_image_expression(table_id), table_id::regclass))
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.count_table_rows(table_id regclass, OUT table_oid oid, OUT row_count bigint)
LANGUAGE sql AS $$
    SELECT table_id::oid, encode(value, 'escape')::bigint FROM lazyrep_internal.scan_table(table_id, format(
        'SELECT NULL::pg_catalog.tid, NULL::pg_catalog.xid, pg_catalog.textsend(pg_catalog.count(*)::pg_catalog.text) FROM ONLY %s',
        table_id))
$$;

-- Follows the rows that replace those of a table, in the trial of a schema change. See TableCopyCheck.java.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_table_copy(table_id oid, replaced_count bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    copied_count bigint := (SELECT row_count FROM lazyrep_internal.count_table_rows(table_id));
BEGIN
    IF copied_count <> replaced_count THEN
        RAISE serialization_failure USING MESSAGE = format(
            'the copy of table %s has %s rows, but replaces %s', table_id::regclass, copied_count, replaced_count);
    END IF;
END $$;

-- Whether the condition holds for a row of the table, which has the alias "t".
CREATE OR REPLACE FUNCTION lazyrep_internal.has_matching_row(table_id oid, condition text) RETURNS boolean
LANGUAGE sql AS $$
    SELECT EXISTS (SELECT FROM lazyrep_internal.scan_table(table_id, format(
        'SELECT t.ctid, t.xmax, NULL::bytea FROM ONLY %s t WHERE %s LIMIT 1', table_id::regclass, condition)))
$$;

-- Returns an SQL expression for a hash of the expression "value". It hashes each element and field
-- separately, because the text of the whole value can exceed 1 GB. The hash depends on no OID.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_value_hash(type_id oid, value text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    type_row pg_type := (SELECT t FROM pg_type t WHERE oid = type_id);
    element_id oid := coalesce((SELECT rngtypid FROM pg_range WHERE rngmultitypid = type_id),
        (SELECT oid FROM pg_type WHERE oid = type_row.typelem AND typarray = type_id));
    content text := value;
BEGIN
    IF type_row.typtype = 'd' THEN
        RETURN lazyrep_internal.build_value_hash(type_row.typbasetype, value);
    ELSIF type_row.typtype = 'c' THEN
        content := lazyrep_internal.build_fields_hash(type_row.typrelid, format('(%s)', value));
    ELSIF element_id IS NOT NULL THEN
        content := format($sql$%s, (SELECT sum(hashint8extended(%s, ordinal)) FROM (
            SELECT value, row_number() OVER () AS ordinal FROM (SELECT unnest(%s) AS value) unnested) elements)$sql$,
            CASE type_row.typtype WHEN 'm' THEN 'NULL' ELSE format('array_dims(%s)', value) END,
            lazyrep_internal.build_value_hash(element_id, 'elements.value'), value);
    ELSIF type_id = ANY ('{bit,varbit,bytea,numeric,path,polygon,tsvector}'::regtype[]::oid[]) THEN
        -- The text of these types can have several times their size.
        content := format('sha256(%s(%s))', type_row.typsend, value);
    END IF;
    RETURN format($sql$hashtextextended(concat(num_nulls(%s), %s) COLLATE "C", '0')$sql$, value, content);
END $$;

-- Like build_value_hash, for the stored columns of relation_id in the row row_name.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_fields_hash(relation_id oid, row_name text) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT format($sql$hash_array_extended(ARRAY[%s]::int8[], '0')$sql$, string_agg(
        lazyrep_internal.build_value_hash(atttypid, format('%s.%I', row_name, attname)), ', ' ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = relation_id AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
$$;

-- Returns a page as the server's buffers hold it, for PageVerifier.java. This is the function of the
-- contrib module pageinspect, which only a superuser can call. CREATE EXTENSION would show in pg_dump.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_page(relation_name text, page_number int8)
RETURNS bytea LANGUAGE C STRICT AS '$libdir/pageinspect', 'get_raw_page_1_9';

-- Lists the pages in the server's buffers, with the function of the contrib module pg_buffercache.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_buffers()
RETURNS TABLE (buffer_id int, file_node oid, tablespace_id oid, database_id oid, fork_number int2,
    page_number int8, is_dirty boolean, usage_count int2, pin_count int)
LANGUAGE C AS '$libdir/pg_buffercache', 'pg_buffercache_pages';

-- Fails if a reachable page of a B-tree is corrupt, with the function of the contrib module amcheck. It
-- evaluates no index expression.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_btree(index_id regclass)
RETURNS void LANGUAGE C STRICT AS '$libdir/amcheck', 'bt_index_check';

REVOKE ALL ON FUNCTION lazyrep_internal.list_buffers, lazyrep_internal.check_btree FROM PUBLIC;
