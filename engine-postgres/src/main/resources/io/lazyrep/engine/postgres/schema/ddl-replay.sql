-- DDL that has passed its trial can fail later on a replica, or give another result, because it depends
-- on state outside the log: the time, dead rows, the order of an index's entries or temporary objects.
-- The origin has validated the rows, so such a replica repeats the DDL without evaluating anything for
-- them.

-- Tells replicas, for the current command: the tables whose rows it can have scanned, those for which it
-- has built an index, and the columns that it can have added with NULL for the existing rows. A
-- rewrite needs the rows and omits the dead ones, so its table is not among them.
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
        SELECT oid FROM lazyrep_internal.own_tables
        WHERE relkind IN ('r', 'm') AND (blocks_writers OR oid = ANY (relation_ids))
            AND CASE WHEN command_tag = 'CREATE INDEX' THEN oid IN (
                    SELECT indrelid FROM pg_index WHERE indexrelid = ANY (relation_ids))
                WHEN command_tag = 'ALTER DOMAIN' OR source ~* '\mpartition\M' THEN true
                ELSE command_tag = 'ALTER TABLE' AND oid = ANY (relation_ids) END
        EXCEPT SELECT relation_id FROM lazyrep_internal.own_events WHERE kind = 'W' AND command_id > start_id);
    IF table_ids = '{}' THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.record_agent_statement(format(
        'SET LOCAL lazyrep_internal.fallible_tables = %L; SET LOCAL lazyrep_internal.indexed_tables = %L;'
            ' SET LOCAL lazyrep_internal.null_columns = %L',
        table_ids::regclass[],
        ARRAY(SELECT DISTINCT indrelid::regclass
            FROM pg_index, LATERAL (SELECT tableoid, ctid, xmin, cmin FROM pg_class WHERE oid = indexrelid OFFSET 0) c
            WHERE indrelid = ANY (table_ids) AND lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin)
                AND c.cmin::text::bigint > start_id),
        ARRAY(SELECT ARRAY[table_id::regclass::text, column_name::text]
            FROM unnest(table_ids) table_id, lazyrep_internal.list_changed_columns(table_id, start_id)
            WHERE missing_value IS NULL)));
END $$;

-- Rewrites a table with its live rows. An index build also evaluates the rows that an older snapshot
-- can see, and those that its own transaction has deleted. Unlike CLUSTER, a change of the access
-- method omits them. As after any rewrite, an older transaction that reads the table is aborted.
CREATE OR REPLACE FUNCTION lazyrep_internal.remove_dead_rows(table_id regclass, settings jsonb) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    type_id oid := (SELECT reltype FROM pg_class WHERE oid = table_id);
BEGIN
    -- ALTER TABLE refuses any rewrite if a column has the row type, although this one keeps that type.
    UPDATE pg_depend SET refclassid = 0 WHERE refclassid = 'pg_type'::regclass AND refobjid = type_id;
    PERFORM lazyrep_internal.run_index_build(table_id, format(
        'CREATE ACCESS METHOD %1$I TYPE TABLE HANDLER pg_catalog.heap_tableam_handler;'
            'ALTER TABLE ONLY %2$s SET ACCESS METHOD %1$I; ALTER TABLE ONLY %2$s SET ACCESS METHOD heap;'
            'DROP ACCESS METHOD %1$I',
        'lazyrep_heap_' || table_id::oid, table_id), settings);
    UPDATE pg_depend SET refclassid = 'pg_type'::regclass WHERE refclassid = 0 AND refobjid = type_id;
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

-- Builds again the indexes of the table that this transaction has written, under the settings of its last
-- DDL. One that rejects a row becomes invalid until REINDEX.
CREATE OR REPLACE FUNCTION lazyrep_internal.rebuild_own_indexes(table_id oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    settings jsonb := nullif(current_setting('lazyrep_internal.replayed_settings', true), '');
BEGIN
    PERFORM lazyrep_internal.rebuild_or_invalidate_index(index_id, settings) FROM unnest(ARRAY(
        SELECT indexrelid FROM pg_index i JOIN pg_class c ON c.oid = indexrelid
        WHERE indrelid = table_id AND relkind = 'i'
            AND (lazyrep_internal.is_own_row(i.tableoid, i.ctid, i.xmin)
                OR lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin)))) index_id;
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
    PERFORM lazyrep_set_config('lazyrep_internal.replayed_settings', settings::text, true);
    PERFORM lazyrep_internal.rebuild_own_indexes(oid)
    FROM unnest(ARRAY(SELECT oid FROM lazyrep_internal.own_tables WHERE blocks_writers)) oid;
END $$;

-- Runs DDL, and after an error runs it again without the dead rows of the tables that it indexes.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_checked_ddl(settings jsonb, statement text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_names text[] := nullif(current_setting('lazyrep_internal.indexed_tables', true), '');
    role_id oid := quote_ident(settings ->> 'role')::regrole;
    context text;
BEGIN
    PERFORM lazyrep_internal.run_as(role_id, settings, statement, 0, false);
EXCEPTION WHEN OTHERS OR assert_failure THEN
    GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
    -- A dead row violates no constraint.
    IF coalesce(table_names, '{}') = '{}' OR SQLSTATE IN ('23505', '23P01')
        OR lazyrep_internal.is_server_error(SQLSTATE, context)
    THEN
        RAISE;
    END IF;
    PERFORM lazyrep_internal.remove_dead_rows(to_regclass(table_name), settings) FROM unnest(table_names) table_name;
    PERFORM lazyrep_internal.run_as(role_id, settings, statement, 0, false);
END $$;

-- Runs DDL with what record_fallible_ddl has recorded for it. A trial keeps its checks, because nothing
-- is committed yet.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_ddl(settings jsonb, statement text, is_trial boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_names text[] := nullif(current_setting('lazyrep_internal.fallible_tables', true), '');
    null_columns text[] := nullif(current_setting('lazyrep_internal.null_columns', true), '');
    column_counts smallint[] := ARRAY(
        SELECT (SELECT relnatts FROM pg_class WHERE oid = to_regclass(null_columns[entry][1]))
        FROM generate_subscripts(null_columns, 1) entry);
    context text;
BEGIN
    BEGIN
        PERFORM lazyrep_internal.run_checked_ddl(settings, statement);
    EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
        GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
        IF is_trial OR NOT lazyrep_internal.is_expression_error(SQLSTATE, SQLERRM, context) THEN
            RAISE;
        END IF;
        RAISE WARNING 'repeating a schema change without its checks: %', SQLERRM;
        PERFORM lazyrep_internal.run_unchecked_ddl(settings, statement, table_names);
    END;
    PERFORM lazyrep_set_config('lazyrep_internal.replayed_settings', settings::text, true);
    -- An older column keeps its value, which a VACUUM FULL of the origin can have moved into the rows.
    FOR entry IN 1 .. cardinality(column_counts) LOOP
        IF (SELECT attnum > column_counts[entry] FROM pg_attribute
            WHERE attrelid = to_regclass(null_columns[entry][1]) AND attname = null_columns[entry][2]::name)
        THEN
            PERFORM lazyrep_internal.set_missing_value(null_columns[entry][1]::regclass, null_columns[entry][2], NULL);
        END IF;
    END LOOP;
END $$;

-- Follows a start of the engine. A crash and a base backup keep the temporary objects of sessions that no
-- longer exist, and those would prevent DDL on what they use. The commits bound the number of locks.
CREATE OR REPLACE PROCEDURE lazyrep_internal.drop_temporary_objects() LANGUAGE plpgsql AS $$
DECLARE
    object record;
    statement text;
BEGIN
    FOR object IN
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND deptype = 'n'
            AND refobjid = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_temp_\d+$'))
    LOOP
        -- The identity is null if an earlier drop has cascaded to the object.
        SELECT format('DROP %s ', replace(type, 'statistics object', 'statistics'))
            || CASE type WHEN 'aggregate' THEN regexp_replace(identity, '\(\)$', '(*)') ELSE identity END
            || ' CASCADE'
        INTO statement FROM pg_identify_object(object.classid, object.objid, 0)
        WHERE NOT EXISTS (SELECT FROM pg_depend
            WHERE classid = object.classid AND objid = object.objid AND objsubid = 0 AND deptype IN ('i', 'e'));
        CONTINUE WHEN statement IS NULL;
        BEGIN
            EXECUTE statement;
        EXCEPTION WHEN OTHERS THEN
            -- The object prevents at most some DDL, so the engine starts anyway.
            RAISE WARNING '% failed: %', statement, SQLERRM;
        END;
        COMMIT;
    END LOOP;
END $$;
