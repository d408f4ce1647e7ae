-- Decides which values replicas may compute again. They get all others from the origin.

-- A type and all of its direct and indirect components.
CREATE OR REPLACE FUNCTION lazyrep_internal.expand_type(type_id oid) RETURNS SETOF pg_type
LANGUAGE plpgsql STABLE ROWS 2 AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE parts (part_id) AS (
        SELECT type_id UNION SELECT unnest(lazyrep_internal.list_component_types(part_id)) FROM parts)
    SELECT * FROM pg_type WHERE oid = ANY (ARRAY(SELECT part_id FROM parts));
END $$;

-- Whether an expression has the same value on every replica, at any time and under any settings.
-- IMMUTABLE does not prove that: a client can declare it wrongly, and output functions have it
-- although they depend on settings such as bytea_output.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_repeatable(expression pg_node_tree) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    tree text := expression;
    uses_text_form boolean := tree ~ '\{COERCEVIAIO ';
    called record;
BEGIN
    IF tree ~ (':varattno -|\{(?!(VAR|CONST|OPEXPR|FUNCEXPR|NAMEDARGEXPR|BOOLEXPR|RELABELTYPE|CASE|WHEN'
        '|CASEEXPR|CASEWHEN|CASETESTEXPR|COALESCE|COALESCEEXPR|MINMAX|MINMAXEXPR|NULLIFEXPR|DISTINCTEXPR'
        '|NULLTEST|BOOLEANTEST|SCALARARRAYOPEXPR|ARRAY|ARRAYEXPR|ARRAYCOERCEEXPR|COLLATE|COLLATEEXPR'
        '|SUBSCRIPTINGREF|FIELDSELECT|ROW|ROWEXPR|COERCETODOMAIN|COERCEVIAIO) )')
    THEN
        RETURN false;
    END IF;
    FOR called IN
        SELECT p.oid, proname, provolatile, lanname,
            'cstring'::regtype = ANY (proargtypes::oid[] || prorettype) AS is_io_function
        FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE p.oid = ANY (ARRAY(SELECT lazyrep_internal.list_called_functions(expression)))
    LOOP
        IF called.provolatile <> 'i' OR (called.oid >= 16384 AND called.lanname NOT IN ('c', 'internal'))
            OR called.proname ~ '^(quote_ident|hashenum|hash_|satisfies_hash|(array|record)_send)'
        THEN
            RETURN false;
        END IF;
        uses_text_form := uses_text_form OR called.is_io_function;
    END LOOP;
    RETURN NOT EXISTS (
        SELECT FROM (
            SELECT DISTINCT match[1]::oid FROM regexp_matches(tree, ':\w*type(?:id)? (\d+)', 'gi') match
        ) types (type_id), lazyrep_internal.expand_type(type_id) part
        WHERE typtype = 'b' AND typcategory <> 'A' AND CASE WHEN uses_text_form
            THEN typname !~ '^(bool|int[248]|numeric|text|varchar|bpchar|char|name|citext|uuid|jsonb?|inet)$'
            ELSE typname ~ '^(xml$|oid$|aclitem$|reg(?!config$|dictionary$))' END);
END $$;

-- Whether an index can reject a key because of its other entries, which differ between replicas. The
-- distance of two geometric values or numeric ranges can overflow, and json in an array or a composite
-- has no order. Long keys of a GiST index can overflow a page, which counts only for a constraint: any other
-- index can become invalid without it.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_fallible_keys(index_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM (
            SELECT atttypid FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
            WHERE indexrelid = index_id
            UNION SELECT atttypid FROM pg_attribute WHERE attrelid = index_id
        ) keys, lazyrep_internal.expand_type(atttypid)
        WHERE atttypid <> ALL ('{int2,int4,int8,text,varchar,uuid,timestamptz}'::regtype[])
            AND (typcategory = 'G' OR (typtype = 'r' AND oid >= 16384)
                OR typname ~ '^(numrange|json|jsonpath|xml|[xc]id|aclitem|refcursor|\w+_snapshot)$'))
        OR EXISTS (
            SELECT FROM pg_index, LATERAL (SELECT atttypid FROM pg_attribute WHERE attrelid = indexrelid OFFSET 0) keys,
                lazyrep_internal.expand_type(atttypid)
            WHERE indexrelid = index_id AND indisexclusion AND typtype = 'b' AND typlen = -1);
END $$;

-- Whether the value of an index expression can depend on the session's time zone. Comparisons and ranges
-- of timestamptz do not, but age() does, and a client's function can.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_use_time_zone(expression pg_node_tree) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM lazyrep_internal.list_called_functions(expression) function_id,
            LATERAL (SELECT * FROM pg_proc WHERE oid = function_id OFFSET 0) p
        WHERE CASE WHEN p.oid >= 16384
            THEN (SELECT lanname NOT IN ('c', 'internal') FROM pg_language WHERE oid = prolang)
            ELSE 'timestamptz'::regtype = ANY (proargtypes::oid[] || prorettype)
                AND prorettype NOT IN ('bool'::regtype, 'tstzrange'::regtype) END);
END $$;

-- Whether the entries of one of the table's indexes can depend on the session's time zone.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_time_zone_index(table_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_index WHERE indrelid = table_id
            AND (lazyrep_internal.may_use_time_zone(indexprs) OR lazyrep_internal.may_use_time_zone(indpred)));
END $$;

-- The relations whose values include object ids, which differ between replicas.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_referencing_relations() RETURNS SETOF oid
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT unnest(table_ids)
    FROM (
        SELECT atttypid, array_agg(attrelid) AS table_ids FROM pg_attribute
        WHERE attnum > 0 AND NOT attisdropped AND attrelid = ANY (ARRAY(
            -- Other tables have a capture trigger that checks no value.
            SELECT (SELECT tgrelid FROM pg_trigger WHERE oid = objid) FROM pg_depend
            WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'lazyrep_internal.capture_text_row'::regproc
                AND classid = 'pg_trigger'::regclass
            UNION SELECT ev_class FROM pg_rewrite WHERE ev_class >= 16384
                AND (SELECT relkind FROM pg_class WHERE oid = ev_class) = 'm'))
        GROUP BY atttypid OFFSET 0) types
    WHERE EXISTS (SELECT FROM lazyrep_internal.expand_type(atttypid)
        WHERE oid < 10000 AND typname ~ '^(reg|aclitem)');
END $$;

-- Precedes a command that can change column types, after which the old types are unknown.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_object_references() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO lazyrep_internal.events (kind, relation_id)
    SELECT 'o', lazyrep_internal.list_referencing_relations();
END $$;

-- Whether an explicit cast to the named type is repeatable. That excludes dates and times, whose
-- input includes 'now'. The client's search_path does not matter, because every namesake is checked.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_repeatable_cast(type_name text, bare_name text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    type_ids oid[] := ARRAY(SELECT oid FROM pg_type WHERE lower(typname) = lower(bare_name));
BEGIN
    type_ids := array_remove(type_ids || to_regtype(type_name)::oid, NULL);
    RETURN type_ids <> '{}' AND NOT EXISTS (
        SELECT FROM unnest(type_ids) type_id, lazyrep_internal.expand_type(type_id)
        WHERE typcategory = 'D' OR NOT lazyrep_internal.has_portable_binary_form(oid));
EXCEPTION WHEN syntax_error THEN
    RETURN false;
END $$;

-- Whether each USING clause in source is a repeatable cast of a column of the table. The catalogs
-- keep no tree of that clause. Any other text after the keyword, even in a comment, gives false.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_only_column_casts(table_id oid, source text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    clause CONSTANT text := '^\s+(\w+|"\w+")\s*::\s*'
        '((?:(?:\w+|"\w+")\.)?(\w+|"\w+")(?: varying| precision)?)'
        '\s*(?:\([\d, ]+\))?(?:\[\])?\s*(?:,|;|"\n|$)';
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM unnest((regexp_split_to_array(source, '\m(?=using\M)', 'i'))[2:]) part,
            regexp_match(substr(part, length('using') + 1), clause, 'i') match
        WHERE (lower(match[1]) NOT IN (SELECT word FROM pg_get_keywords() WHERE catcode IN ('R', 'T'))
            AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND attnum > 0
                AND attname = CASE WHEN match[1] ~ '^"' THEN btrim(match[1], '"') ELSE lower(match[1]) END)
            AND lazyrep_internal.is_repeatable_cast(match[2], btrim(match[3], '"'))) IS NOT TRUE);
END $$;

-- The columns that the command after start_id has added or altered.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_changed_columns(table_id oid, start_id bigint)
RETURNS TABLE (column_name name, type_id oid, is_generated boolean, expression pg_node_tree,
    missing_value text)
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT attname, atttypid, attgenerated <> '',
        coalesce(adbin, (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid)),
        CASE WHEN atthasmissing THEN attmissingval::text END
    FROM pg_attribute a LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped
        AND lazyrep_internal.is_own_row(a.tableoid, a.ctid, a.xmin) AND a.cmin::text::bigint > start_id;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.is_repeatable_rewrite(
    table_id oid, start_id bigint, source text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN lazyrep_internal.has_only_column_casts(table_id, source)
        AND NOT EXISTS (SELECT FROM lazyrep_internal.own_events
            WHERE kind = 'o' AND relation_id = table_id AND command_id > start_id)
        -- A replica cannot skip the checks of a rewrite.
        AND NOT EXISTS (SELECT FROM pg_constraint
            WHERE conrelid = table_id AND NOT lazyrep_internal.is_repeatable(conbin))
        AND NOT EXISTS (
            SELECT FROM pg_cast c JOIN pg_proc p ON p.oid = castfunc JOIN pg_language l ON l.oid = prolang
            WHERE c.oid >= 16384 AND (provolatile <> 'i' OR lanname NOT IN ('c', 'internal')))
        AND NOT EXISTS (
            SELECT FROM lazyrep_internal.list_changed_columns(table_id, start_id)
            WHERE CASE WHEN is_generated THEN NOT lazyrep_internal.is_repeatable(expression)
                -- A cast to timetz takes the offset of the current date.
                ELSE source ~* '\madd\M' OR type_id IN ('timetz'::regtype, 'timetz[]'::regtype)
                    OR NOT lazyrep_internal.has_portable_binary_form(type_id) END);
END $$;

-- Whether set_missing_value can read a value of the type, which must run no code of a client.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_unchecked_input(type_id oid) RETURNS boolean
LANGUAGE sql STABLE AS $$
    SELECT NOT EXISTS (
        SELECT FROM lazyrep_internal.expand_type(type_id) part JOIN pg_constraint ON contypid = part.oid)
$$;

-- Whether the command gave the existing rows a default that record_missing_values cannot correct
-- afterwards, because its type has checks or because a new constraint would test the replica's value.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_checked_default(
    table_id oid, start_id bigint, source text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM lazyrep_internal.list_changed_columns(table_id, start_id)
        WHERE missing_value IS NOT NULL
            -- A later clause can have replaced the expression that computed the value.
            AND (lazyrep_internal.is_repeatable(expression) IS NOT TRUE OR source ~* '\mset\M(?!\s+(not\s+)?null\M)')
            AND (NOT lazyrep_internal.has_unchecked_input(type_id) OR EXISTS (
                SELECT FROM pg_constraint c WHERE conrelid = table_id AND contype IN ('c', 'f')
                    AND lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin) AND c.cmin::text::bigint > start_id)));
END $$;

-- Whether the command can have cast between a number and a reg* type, which needs no rewrite.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_relabeled_references(table_id oid, start_id bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN (lazyrep_internal.build_dangling_condition(table_id) IS NOT NULL
            OR EXISTS (SELECT FROM lazyrep_internal.own_events
                WHERE kind = 'o' AND relation_id = table_id AND command_id > start_id))
        AND EXISTS (
            SELECT FROM lazyrep_internal.list_changed_columns(table_id, start_id),
                lazyrep_internal.expand_type(type_id) part
            WHERE part.oid < 10000 AND typname ~ '^(reg|oid$|int4$)');
END $$;

-- Whether the command gave the existing rows a default whose text may not identify its value.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_lossy_default(table_id oid, start_id bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM lazyrep_internal.list_changed_columns(table_id, start_id)
        WHERE missing_value IS NOT NULL AND lazyrep_internal.can_lose_information(type_id));
END $$;

-- The tables for which the command after start_id has computed values that the log must carry.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_copied_tables(
    start_id bigint, source text, relation_ids oid[])
RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
    rewritten_ids oid[] := ARRAY(
        SELECT relation_id FROM lazyrep_internal.own_events WHERE kind = 'W' AND command_id > start_id);
BEGIN
    RETURN ARRAY(
        SELECT oid FROM (
            SELECT oid FROM lazyrep_internal.user_relations
            WHERE oid = ANY (rewritten_ids || CASE WHEN source ~* '\m(add|type)\M' THEN relation_ids END)
                AND relkind = 'r' OFFSET 0) tables
        WHERE CASE WHEN oid = ANY (rewritten_ids)
            THEN NOT lazyrep_internal.is_repeatable_rewrite(oid, start_id, source)
            ELSE (source ~* '\madd\M' AND (lazyrep_internal.has_checked_default(oid, start_id, source)
                    OR lazyrep_internal.has_lossy_default(oid, start_id)))
                OR (source ~* '\malter\M.*\mtype\M'
                    AND lazyrep_internal.has_relabeled_references(oid, start_id)) END);
END $$;

-- ADD COLUMN stores the value of a stable default, such as now(), once for all existing rows.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_missing_values(start_id bigint, relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.record_agent_statement(
        format('SELECT lazyrep_internal.set_missing_value(%L, %L, %L)',
            table_id::regclass, column_name, missing_value))
    FROM (SELECT DISTINCT unnest(relation_ids)) tables (table_id),
        lazyrep_internal.list_changed_columns(table_id, start_id)
    WHERE missing_value IS NOT NULL AND lazyrep_internal.has_unchecked_input(type_id);
END $$;

-- SET ... FROM CURRENT stores a value of the session, and replicas have only those of read_ddl_settings.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_routine_settings() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.record_agent_statement(format(
        'UPDATE pg_catalog.pg_proc SET proconfig = %L WHERE oid = %L::pg_catalog.regprocedure',
        proconfig, p.oid::regprocedure))
    FROM pg_event_trigger_ddl_commands() JOIN pg_proc p ON p.oid = objid
    WHERE classid = 'pg_proc'::regclass AND proconfig IS NOT NULL;
END $$;

-- The evaluated FOR VALUES clauses of the command after start_id, in their order.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_new_bounds(start_id bigint) RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(
        SELECT bound
        FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid, pg_get_expr(relpartbound, 0) bound
        WHERE lazyrep_internal.is_own_row(i.tableoid, i.ctid, i.xmin) AND i.cmin::text::bigint > start_id
            AND bound <> 'DEFAULT'
        ORDER BY i.cmin::text::bigint);
END $$;

-- Reports the columns that the ALTER TABLE after start_id has changed, if it has created nothing that
-- existing rows must satisfy. If all of them are new, the command succeeds whatever the rows are.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_unchecked_columns(start_id bigint, relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM lazyrep_internal.own_events WHERE kind = 'W')
        OR EXISTS (SELECT FROM pg_index
            WHERE indrelid = ANY (relation_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin))
        OR EXISTS (SELECT FROM pg_constraint
            WHERE conrelid = ANY (relation_ids) AND contype <> 'n' AND lazyrep_internal.is_own_row(tableoid, ctid, xmin))
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (relation_ids) AND attnum > 0
            AND lazyrep_internal.is_own_row(tableoid, ctid, xmin) AND attnotnull AND NOT atthasmissing)
    THEN
        RETURN;
    END IF;
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
    SELECT 'A', table_id, convert_to(column_name, 'UTF8')
    FROM unnest(relation_ids) table_id, lazyrep_internal.list_changed_columns(table_id, start_id);
END $$;
