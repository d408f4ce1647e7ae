-- Replicas evaluate the expressions of indexes and constraints again, and so does ANALYZE. No trigger
-- captures a write there. PostgreSQL trusts the declared volatility, so these checks read the code.
-- They match names in all schemas, and so can refuse too much but not too little.

-- Removes comments and strings, unless their ends are ambiguous without a lexer.
CREATE OR REPLACE FUNCTION lazyrep_internal.strip_literals(code text) RETURNS text
LANGUAGE sql IMMUTABLE
RETURN CASE WHEN code ~ $re$\\'|\$[^\s$]*\$|/\*([^*]|\*+[^*/])*/\*$re$ THEN code
    ELSE regexp_replace(code, $re$("[^"]*")|--[^\n\r]*|'[^']*'|/\*(?:[^*]|\*+[^*/])*\*+/$re$, '\1 ', 'g') END;

-- The code that a call of a function, or a read of a relation, runs.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_code(class_id regclass, object_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN lower(lazyrep_internal.strip_literals(CASE WHEN class_id = 'pg_proc'::regclass THEN (
        SELECT concat_ws(' ', pg_get_expr(proargdefaults, 0),
            (SELECT concat_ws(' ', aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn,
                aggmfinalfn) FROM pg_aggregate WHERE aggfnoid = p.oid),
            pg_get_function_sqlbody(p.oid), CASE WHEN lanname NOT IN ('c', 'internal') THEN prosrc END)
        FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = object_id)
    ELSE concat_ws(' ', pg_get_viewdef(object_id),
        (SELECT string_agg(pg_get_expr(polqual, polrelid), ' ') FROM pg_policy WHERE polrelid = object_id))
    END));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.mentions_name(code text, object_name name) RETURNS boolean
LANGUAGE sql IMMUTABLE
RETURN strpos(code, replace(lower(object_name), '"', '""')) > 0
    AND CASE WHEN object_name ~ '^\w{1,62}$' THEN code ~* ('\m' || object_name || '\M') ELSE true END;

-- The first word in code that can cause a side effect. Only a volatile function can run commands.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_side_effect(code text, is_volatile boolean) RETURNS text
LANGUAGE sql IMMUTABLE
RETURN coalesce(
    substring(code FROM '\m(u&"|(?:execute|nextval|setval|currval|lastval|pg_(?:try_)?advisory_\w+|pg_notify'
        '|lazyrep_\w+|(?:query|cursor|table|schema|database)_to_xml\w*|ts_stat|ts_rewrite|crosstab\d?'
        '|connectby|spi_\w+)\M)'),
    CASE WHEN is_volatile THEN substring(code FROM '\m(insert|update|delete|merge|truncate|copy|create'
        '|alter|drop|grant|revoke|comment\s+on|reassign|refresh|call|do|prepare|deallocate|discard)\M') END);

CREATE OR REPLACE VIEW lazyrep_internal.user_functions AS
    SELECT p.oid, proname, provolatile FROM pg_proc p
    JOIN lazyrep_internal.user_schemas n ON n.oid = pronamespace
    WHERE p.oid >= 16384 AND (prokind = 'a'
        OR prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')));

-- The user functions that replicas call directly: for rows, or when they repeat the DDL statement.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_repeated_functions(statement text) RETURNS oid[]
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    -- The context of a nested statement also names its callers.
    code text := lower(split_part(statement, E'"\nPL/pgSQL function ', 1));
    bounds text := substring(code FROM '\mfor\s+values\M.*');
    alteration text := substring(code FROM '\malter\s+table\M.*\m(?:add|using)\M.*');
BEGIN
    RETURN ARRAY(
        -- OFFSET keeps the conditions from being tested for the functions of the agent.
        SELECT f.oid FROM (SELECT * FROM lazyrep_internal.user_functions OFFSET 0) f
        WHERE lazyrep_internal.mentions_name(bounds, proname)
            OR (provolatile <> 'v' AND lazyrep_internal.mentions_name(alteration, proname))
            OR EXISTS (
                SELECT FROM (
                    SELECT 'pg_proc'::regclass, f.oid
                    UNION ALL SELECT classid, objid FROM pg_depend
                    WHERE refclassid = 'pg_proc'::regclass AND refobjid = f.oid
                        AND classid = 'pg_operator'::regclass
                ) callee (class_id, object_id), LATERAL (
                    SELECT classid, objid FROM pg_depend
                    WHERE refclassid = class_id AND refobjid = object_id OFFSET 0) caller
                WHERE CASE WHEN classid = ANY ('{pg_class,pg_constraint,pg_statistic_ext}'::regclass[])
                        OR (classid = ANY ('{pg_type,pg_cast}'::regclass[]) AND provolatile <> 'v')
                        OR (classid = 'pg_attrdef'::regclass AND objid IN (
                            SELECT d.oid FROM pg_attrdef d
                            JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
                            WHERE d.oid = objid AND attgenerated <> ''))
                    THEN (pg_identify_object(classid, objid, 0)).identity !~ '(^| )pg_temp(_\d+)?\.' END
                OFFSET 0));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.check_side_effects(statement text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    root_ids oid[] := lazyrep_internal.list_repeated_functions(statement);
BEGIN
    IF root_ids = '{}' THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('replicas would repeat the side effects of %s (%s), which an index, a constraint or '
            'a schema change can call', pg_describe_object(class_id, object_id, 0), upper(effect)),
        'Write from a trigger. Use no dynamic SQL in the functions of such expressions.')
    FROM (
        WITH RECURSIVE named (class_id, object_id, object_name) AS MATERIALIZED (
            SELECT 'pg_proc'::regclass, oid, proname FROM lazyrep_internal.user_functions
            UNION ALL SELECT 'pg_class'::regclass, oid, relname FROM lazyrep_internal.user_relations
            WHERE oid IN (SELECT ev_class FROM pg_rewrite WHERE oid >= 16384 UNION SELECT polrelid FROM pg_policy)
                AND relkind <> 'm'
        ), reached (class_id, object_id) AS (
            -- Code can use an operator or a cast without naming it.
            SELECT 'pg_proc'::regclass, oid FROM lazyrep_internal.user_functions WHERE oid IN (
                SELECT unnest(root_ids) UNION SELECT oprcode FROM pg_operator WHERE oid >= 16384
                UNION SELECT castfunc FROM pg_cast WHERE oid >= 16384)
            UNION
            SELECT named.class_id, named.object_id
            FROM reached, lazyrep_internal.read_code(reached.class_id, reached.object_id) code, named
            WHERE lazyrep_internal.mentions_name(code, object_name))
        SELECT class_id, object_id, lazyrep_internal.find_side_effect(
            lazyrep_internal.read_code(class_id, object_id),
            EXISTS (SELECT FROM pg_proc WHERE class_id = tableoid AND oid = object_id AND provolatile = 'v'))
        FROM reached OFFSET 0
    ) effects (class_id, object_id, effect)
    WHERE effect IS NOT NULL;
END $$;
