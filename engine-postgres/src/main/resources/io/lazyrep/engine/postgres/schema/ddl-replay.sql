-- DDL that has passed its trial can fail later on a replica, if a function is wrongly declared
-- immutable or an index depends on the order of its entries. The origin has validated the rows, so
-- such a replica repeats the DDL without evaluating anything for them.

-- Whether DDL on the table can evaluate something that gives another result on a replica.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_fallible_expressions(relation_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM lazyrep_internal.row_expressions
            WHERE table_id = relation_id AND NOT lazyrep_internal.is_repeatable(expression))
        OR EXISTS (SELECT FROM pg_index
            WHERE indrelid = relation_id AND lazyrep_internal.has_fallible_keys(indexrelid))
        OR EXISTS (
            SELECT FROM pg_attribute, lazyrep_internal.expand_type(atttypid) part
            JOIN pg_constraint ON contypid = part.oid
            WHERE attrelid = relation_id AND atttypid >= 16384 AND NOT lazyrep_internal.is_repeatable(conbin));
END $$;

-- Tells replicas which tables the current command has scanned with such expressions. A rewrite needs
-- its rows, so its table is omitted.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_fallible_ddl(
    command_tag text, start_id bigint, source text, relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_ids oid[];
BEGIN
    IF command_tag !~ '^(CREATE (INDEX|TABLE)|ALTER (TABLE|DOMAIN))$' THEN
        RETURN;
    END IF;
    table_ids := ARRAY(
        SELECT oid FROM (
            SELECT oid FROM lazyrep_internal.own_tables
            WHERE relkind IN ('r', 'm') AND (blocks_writers OR oid = ANY (relation_ids))
                AND CASE WHEN command_tag = 'CREATE INDEX' THEN oid IN (
                        SELECT indrelid FROM pg_index WHERE indexrelid = ANY (relation_ids))
                    WHEN command_tag = 'ALTER DOMAIN' OR source ~* '\mpartition\M' THEN true
                    ELSE oid = ANY (relation_ids) END
            OFFSET 0) tables
        WHERE lazyrep_internal.has_fallible_expressions(oid));
    IF table_ids <> '{}' OR (source ~* '\madd\M' AND EXISTS (
        SELECT FROM unnest(relation_ids) table_id, lazyrep_internal.list_changed_columns(table_id, start_id),
            lazyrep_internal.list_called_functions(expression) function_id WHERE function_id >= 16384))
    THEN
        PERFORM lazyrep_internal.record_agent_statement(format(
            'SET LOCAL lazyrep_internal.fallible_tables = %L', ARRAY(
                SELECT table_id::regclass::text FROM unnest(table_ids) table_id
                WHERE table_id NOT IN (SELECT relation_id FROM lazyrep_internal.own_events
                    WHERE kind = 'W' AND command_id > start_id))));
    END IF;
END $$;

-- Exchanges the files of two relations, as CLUSTER does.
CREATE OR REPLACE FUNCTION lazyrep_internal.swap_files(first_id oid, second_id oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    first_node oid := (SELECT relfilenode FROM pg_class WHERE oid = first_id);
    second_node oid := (SELECT relfilenode FROM pg_class WHERE oid = second_id);
BEGIN
    UPDATE pg_class SET relfilenode = CASE oid WHEN first_id THEN second_node ELSE first_node END
    WHERE oid IN (first_id, second_id);
END $$;

-- Builds again the indexes of the table that this transaction has written. One that rejects a row
-- becomes invalid until REINDEX.
CREATE OR REPLACE FUNCTION lazyrep_internal.rebuild_own_indexes(table_id oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    index_id regclass;
BEGIN
    FOR index_id IN
        SELECT indexrelid FROM pg_index i JOIN pg_class c ON c.oid = indexrelid
        WHERE indrelid = table_id AND relkind = 'i'
            AND (lazyrep_internal.is_own_row(i.xmin) OR lazyrep_internal.is_own_row(c.xmin))
    LOOP
        BEGIN
            EXECUTE format('REINDEX INDEX %s', index_id);
        EXCEPTION WHEN OTHERS THEN
            IF lazyrep_internal.is_server_error(SQLSTATE) THEN
                RAISE;
            END IF;
            RAISE WARNING 'invalidating index %, which rejects a row: %', index_id, SQLERRM;
            UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = index_id;
            -- The update invalidates the cached plans that use the index.
            UPDATE pg_class SET relchecks = relchecks WHERE oid = table_id;
        END;
    END LOOP;
END $$;

-- Runs DDL while the named tables have empty files and every user function returns NULL. No stored
-- value comes from such a function: the log carries those values.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_unchecked_ddl(
    settings jsonb, statement text, table_names text[])
RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    table_ids oid[] := array_remove(
        ARRAY(SELECT to_regclass(table_name)::oid FROM unnest(table_names) table_name), NULL);
    holder_prefix CONSTANT text := 'lazyrep_private.file_of_';
    table_id oid;
    functions jsonb := (
        SELECT jsonb_object_agg(oid, jsonb_build_array(prolang, prosrc)) FROM pg_proc
        WHERE oid IN (SELECT oid FROM lazyrep_internal.user_functions) AND prokind = 'f');
BEGIN
    FOREACH table_id IN ARRAY table_ids LOOP
        -- The unchanged owner takes the exclusive lock, which LOCK refuses for a materialized view.
        EXECUTE format('ALTER TABLE ONLY %s OWNER TO %s; CREATE TABLE %s ()', table_id::regclass,
            (SELECT relowner::regrole FROM pg_class WHERE oid = table_id), holder_prefix || table_id);
        PERFORM lazyrep_internal.swap_files(table_id, (holder_prefix || table_id)::regclass);
    END LOOP;
    -- PL/pgSQL ignores prosqlbody, which therefore stays.
    UPDATE pg_proc SET prosrc = 'BEGIN RETURN NULL; END',
        prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
    WHERE functions ? oid::text;
    PERFORM lazyrep_internal.run_as(
        quote_ident(settings ->> 'role')::regrole, settings, statement, 0, false);
    UPDATE pg_proc SET prolang = (functions -> oid::text ->> 0)::oid, prosrc = functions -> oid::text ->> 1
    WHERE functions ? oid::text;
    FOREACH table_id IN ARRAY table_ids LOOP
        PERFORM lazyrep_internal.swap_files(table_id, (holder_prefix || table_id)::regclass);
        EXECUTE format('DROP TABLE %s', holder_prefix || table_id);
    END LOOP;
    PERFORM lazyrep_internal.rebuild_own_indexes(oid)
    FROM unnest(ARRAY(SELECT oid FROM lazyrep_internal.own_tables WHERE blocks_writers)) oid;
END $$;

-- A trial must fail instead, because nothing is committed yet.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_ddl(settings jsonb, statement text, is_trial boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_names text[] := nullif(current_setting('lazyrep_internal.fallible_tables', true), '');
    role_id oid := quote_ident(settings ->> 'role')::regrole;
BEGIN
    IF is_trial OR table_names IS NULL THEN
        PERFORM lazyrep_internal.run_as(role_id, settings, statement, 0, false);
        RETURN;
    END IF;
    BEGIN
        PERFORM lazyrep_internal.run_as(role_id, settings, statement, 0, false);
    EXCEPTION WHEN OTHERS OR assert_failure THEN
        IF lazyrep_internal.is_server_error(SQLSTATE) THEN
            RAISE;
        END IF;
        RAISE WARNING 'repeating a schema change without its checks: %', SQLERRM;
        PERFORM lazyrep_internal.run_unchecked_ddl(settings, statement, table_names);
    END;
END $$;
