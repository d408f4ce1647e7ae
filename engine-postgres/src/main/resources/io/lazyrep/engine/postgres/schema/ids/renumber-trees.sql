-- Replaces object ids in stored expressions, for renumber.sql. That file describes id_maps.

-- byteasend returns a copy of any value of variable length.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_datum_bytes(anyelement) RETURNS bytea
LANGUAGE internal STRICT AS 'byteasend';
CREATE OR REPLACE FUNCTION lazyrep_internal.cast_to_tree(text) RETURNS pg_node_tree
LANGUAGE internal STRICT AS 'byteasend';
REVOKE ALL ON FUNCTION lazyrep_internal.get_datum_bytes, lazyrep_internal.cast_to_tree FROM PUBLIC;

-- The catalog columns with expressions. row_filter selects the rows that are not built in and match
-- pattern. relation_column is the relation whose cache entry holds the expression.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_tree_columns(pattern text, only_own_rows boolean)
RETURNS TABLE (catalog_id regclass, column_name name, row_filter text, relation_column text)
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT attrelid::regclass, attname,
        format($sql$%1$I >= 16384 AND CASE WHEN %3$I IS NULL THEN false WHEN %2$s THEN %3$I::text ~ %4$L END$sql$,
            key_column, CASE WHEN only_own_rows THEN 'lazyrep_internal.is_own_row(tableoid, ctid, xmin)' ELSE 'true' END,
            attname, pattern),
        owner_column
    FROM (VALUES ('pg_attrdef'::regclass, 'oid', 'adrelid'), ('pg_constraint', 'oid', 'conrelid'),
        ('pg_class', 'oid', '(SELECT inhparent FROM pg_inherits WHERE inhrelid = oid)'),
        ('pg_index', 'indexrelid', 'indrelid'), ('pg_partitioned_table', 'partrelid', 'partrelid'),
        ('pg_policy', 'oid', 'polrelid'), ('pg_proc', 'oid', '0'), ('pg_rewrite', 'oid', 'ev_class'),
        ('pg_statistic_ext', 'oid', 'stxrelid'), ('pg_trigger', 'oid', 'tgrelid'), ('pg_type', 'oid', '0')
    ) catalogs (id, key_column, owner_column)
    JOIN pg_attribute ON attrelid = id AND atttypid = 'pg_node_tree'::regtype
    WHERE NOT only_own_rows OR lazyrep_internal.may_have_written(id);
END $$;

-- Whether a stored expression has a constant of one of id_types, or an array of them.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_id_constant(id_types regtype[], only_own_rows boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    pattern text := (SELECT string_agg(format(':consttype (%s|%s) ', oid, typarray), '|') FROM pg_type WHERE oid = ANY (id_types));
    has_constant boolean;
BEGIN
    EXECUTE (
        SELECT concat('SELECT false', string_agg(format(' OR EXISTS (SELECT FROM %s WHERE %s)', catalog_id, row_filter), ''))
        FROM lazyrep_internal.list_tree_columns(pattern, only_own_rows))
    INTO has_constant;
    RETURN has_constant;
END $$;

-- Returns a regular expression that matches at least the trees with one of ids in a field or a constant.
-- A tree prints bytes as signed or unsigned numbers, depending on the platform.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_id_pattern(ids bigint[]) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN count(*) > 50 THEN '\d{5}|:consttype (22|40)'
        ELSE string_agg(format('%s|\[ (%s|%s) ', id, id & 255, (id & 255) - 256), '|') END
    FROM unnest(ids) id
$$;

-- The constants of a tree that are not NULL. A node is its header followed by its bytes.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_constants(tree text)
RETURNS TABLE (node text, header text, type_id oid, is_varlena boolean) LANGUAGE sql IMMUTABLE AS $$
    SELECT match[1], match[2], match[3]::oid, match[4] = '-1'
    FROM regexp_matches(tree,
        '((\{CONST :consttype (\d+) [^{}]*:constlen (-?\d+) [^{}]*:constvalue )\d+ \[[-\d ]*\]\})', 'g') match
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.format_little_endian(value bigint) RETURNS text
LANGUAGE sql STABLE
RETURN concat_ws(' ', value & 255, (value >> 8) & 255, (value >> 16) & 255, (value >> 24) & 255);

-- Turns off the checks of domains, so that reading a value runs no client's code. Returns their ids.
CREATE OR REPLACE FUNCTION lazyrep_internal.disable_domain_checks() RETURNS oid[] LANGUAGE sql AS $$
    WITH disabled AS (
        UPDATE pg_constraint SET contype = 't' WHERE oid >= 16384 AND contypid <> 0 AND contype = 'c' RETURNING oid)
    SELECT ARRAY(TABLE disabled)
$$;

-- Returns the value of a typed literal of variable length, as a tree prints it.
CREATE OR REPLACE FUNCTION lazyrep_internal.encode_literal(literal text) RETURNS text
LANGUAGE plpgsql STRICT AS $$
DECLARE
    bytes bytea;
BEGIN
    PERFORM lazyrep_internal.disable_domain_checks();
    EXECUTE format('SELECT lazyrep_internal.get_datum_bytes(%s)', literal) INTO bytes;
    RAISE SQLSTATE 'LZ200' USING MESSAGE = 'rolling back to restore the domain checks';
EXCEPTION WHEN SQLSTATE 'LZ200' THEN
    RETURN format('%s [ %s %s ]', length(bytes) + 4,
        lazyrep_internal.format_little_endian((length(bytes) + 4) * 4::bigint),
        (SELECT string_agg(get_byte(bytes, byte_index)::text, ' ' ORDER BY byte_index)
            FROM generate_series(0, length(bytes) - 1) byte_index));
END $$;

-- new_values has the values of the constants of variable length that hold an id, by their old nodes.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_tree(tree text, id_maps jsonb, new_values jsonb)
RETURNS text LANGUAGE plpgsql STRICT AS $$
DECLARE
    item record;
    catalog_name text;
    old_id text;
    new_id bigint;
    new_value text;
BEGIN
    FOR item IN SELECT * FROM lazyrep_internal.list_constants(tree) LOOP
        new_value := new_values ->> item.node;
        catalog_name := CASE item.type_id WHEN 'regclass'::regtype THEN 'pg_class' WHEN 'regtype'::regtype THEN 'pg_type'
            WHEN 'regnamespace'::regtype THEN 'pg_namespace' END;
        IF catalog_name IS NOT NULL THEN
            SELECT sum((byte::bigint & 255) << (8 * (byte_number::integer - 1))) INTO old_id
            FROM unnest(regexp_match(item.node, '\[ (\S+) (\S+) (\S+) (\S+)')) WITH ORDINALITY bytes (byte, byte_number);
            new_id := id_maps -> catalog_name ->> old_id;
            new_value := CASE WHEN new_id IS NOT NULL
                THEN format('4 [ %s 0 0 0 0 ]', lazyrep_internal.format_little_endian(new_id)) END;
        END IF;
        IF new_value IS NOT NULL THEN
            tree := replace(tree, item.node, item.header || new_value || '}');
        END IF;
    END LOOP;
    -- A tree escapes the spaces in names, so no part of a name looks like a field with its value.
    RETURN (
        SELECT string_agg(CASE WHEN id_map IS NULL THEN field ELSE (
            SELECT string_agg(coalesce(id_map ->> token[1], token[1]), '' ORDER BY token_number)
            FROM regexp_matches(field, '\d+|\D+', 'g') WITH ORDINALITY tokens (token, token_number)
        ) END, ' :' ORDER BY field_number)
        FROM string_to_table(tree, ' :') WITH ORDINALITY fields (field, field_number),
            LATERAL (SELECT CASE WHEN field ~ '^(relid|resorigtbl|seqid) \d' THEN id_maps -> 'pg_class'
                WHEN field ~ '^constraint(Deps)? (\d|\(o )' THEN id_maps -> 'pg_constraint'
                WHEN field ~ '^((op|hash|neg)?funcid|aggfnoid|winfnoid|tsmhandler|(start|end)InRangeFunc) \d'
                    THEN id_maps -> 'pg_proc'
                WHEN field ~ '^(opnos?|eqop|sortop|cycle_mark_neop) (\d|\(o )' THEN id_maps -> 'pg_operator'
                WHEN field ~ '^\w*[tT]yp(es?|e?[iI]d|eOid) (\d|\(o )' THEN id_maps -> 'pg_type' END) maps (id_map));
END $$;
