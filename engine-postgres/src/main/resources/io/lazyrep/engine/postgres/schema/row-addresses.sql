-- A ctid is valid only in its transaction. A routine can get another one from a column that contains
-- the type tid, which CodeIndex.java finds, or from a value that prints as one, which the casts below refuse.

CREATE OR REPLACE FUNCTION lazyrep_internal.has_address_component(type_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM unnest(lazyrep_internal.list_component_types(type_id)) component_id
        WHERE lazyrep_internal.contains_address(component_id));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.contains_address(type_id oid) RETURNS boolean
LANGUAGE sql STABLE
RETURN CASE WHEN type_id < 16384 THEN type_id IN ('tid'::regtype, 'tid[]'::regtype)
    ELSE lazyrep_internal.has_address_component(type_id) END;

-- It is immutable, like the conversion that it replaces. The dispatcher checks top-level statements.
CREATE OR REPLACE FUNCTION lazyrep_internal.parse_address(value anyelement) RETURNS tid
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    -- A line of the context that belongs to neither cast belongs to a routine.
    IF strpos(context, E'\n') > 0 AND context !~ '^[^\n]*\n[^\n]*lazyrep_internal\.parse_addresses\([^\n]*$'
        AND current_setting('lazyrep_internal.is_agent', true) = 'on'
    THEN
        RAISE feature_not_supported USING
            MESSAGE = format('a routine cannot convert %s to tid, because a ctid is valid only in its transaction',
                pg_typeof(value)),
            HINT = 'Use the primary key, or select the ctid into a variable of type tid or tid[].';
    END IF;
    RETURN tidin(textout(concat(value)));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.parse_addresses(value anyelement) RETURNS tid[]
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN concat(value)::text[]::tid[];
END $$;

-- PL/pgSQL prefers an assignment cast to the input function, for variables, fields, elements, domains
-- and results. pg_dump omits casts with these object ids, which no release of PostgreSQL uses.
DELETE FROM pg_cast WHERE oid BETWEEN 9900 AND 9915;
INSERT INTO pg_cast (oid, castsource, casttarget, castfunc, castcontext, castmethod)
SELECT 9899 + row_number() OVER (), source_id, prorettype, oid, 'a', 'f'
FROM pg_proc, unnest('{text,varchar,bpchar,name,json,jsonb,xml,point}'::regtype[]) source_id
WHERE oid IN ('lazyrep_internal.parse_address(anyelement)'::regprocedure,
    'lazyrep_internal.parse_addresses(anyelement)'::regprocedure);

-- Likewise for the types of users whose values can print as an address: base types, such as citext, and
-- composite types with several fields. It follows each schema change that has written pg_type.
CREATE OR REPLACE FUNCTION lazyrep_internal.update_address_casts() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM pg_cast WHERE oid < 9900 AND (castsource NOT IN (SELECT oid FROM pg_type WHERE oid >= 16384));
    INSERT INTO pg_cast (oid, castsource, casttarget, castfunc, castcontext, castmethod)
    SELECT cast_id, source_id, prorettype, function_id, 'a', 'f'
    FROM (
        SELECT row_number() OVER () AS number, t.oid AS source_id, prorettype, p.oid AS function_id
        FROM pg_type t, pg_proc p
        WHERE t.oid >= 16384 AND p.oid IN ('lazyrep_internal.parse_address(anyelement)'::regprocedure,
                'lazyrep_internal.parse_addresses(anyelement)'::regprocedure)
            AND CASE typtype WHEN 'b' THEN typelem = 0
                WHEN 'c' THEN prorettype = 'tid'::regtype AND EXISTS (
                    SELECT FROM pg_class c WHERE c.oid = typrelid AND relkind = 'c' AND relnatts >= 2) END
            AND NOT EXISTS (SELECT FROM pg_cast WHERE castsource = t.oid AND casttarget = prorettype)) missing
    JOIN (SELECT row_number() OVER () AS number, cast_id FROM generate_series(1, 9899) cast_id
        WHERE cast_id NOT IN (SELECT oid::bigint FROM pg_cast)) free_ids USING (number);
END $$;
