-- Changes the object ids of the relations and types that the last statement has created. PostgreSQL lets
-- only pg_upgrade choose them, so this updates every catalog row that holds one. Only rows of this
-- transaction can. An id map is a JSON object from old to new ids.

CREATE OR REPLACE FUNCTION lazyrep_internal.map_id(id oid, id_map jsonb) RETURNS oid
LANGUAGE sql IMMUTABLE RETURN coalesce((id_map ->> id::text)::oid, id);

CREATE OR REPLACE FUNCTION lazyrep_internal.map_ids(ids oid[], id_map jsonb) RETURNS oid[]
LANGUAGE sql IMMUTABLE STRICT AS $$
    SELECT ARRAY(SELECT lazyrep_internal.map_id(id, id_map)
        FROM unnest(ids) WITH ORDINALITY elements (id, element_number) ORDER BY element_number)
$$;

-- Takes exclusive locks with commands that change nothing. LOCK accepts only tables and views.
CREATE OR REPLACE FUNCTION lazyrep_internal.lock_renumbered_relations(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT CASE relkind
            WHEN 'c' THEN format('ALTER TYPE %s DROP ATTRIBUTE IF EXISTS %I CASCADE', oid::regclass, gen_random_uuid())
            ELSE format('ALTER TABLE ONLY %s OWNER TO %s', oid::regclass, relowner::regrole) END
        FROM pg_class WHERE oid = ANY (relation_ids) AND relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't'
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Returns an UPDATE for each catalog with ids of relations or types. $1 and $2 are the id maps of
-- relations and types, and $3 and $4 their keys. Each returns the relations that its rows describe.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_catalog_updates()
RETURNS TABLE (catalog_id regclass, statement text) LANGUAGE sql STABLE AS $$
    WITH id_columns (catalog_id, column_name, target_id, row_filter) AS (
        SELECT fktable, fkcols[1], pktable, 'true' FROM pg_get_catalog_foreign_keys()
        WHERE pktable IN ('pg_class'::regclass, 'pg_type'::regclass) AND fkcols[1] !~ 'classo?id$'
        UNION ALL VALUES ('pg_class'::regclass, 'oid', 'pg_class'::regclass, 'true'), ('pg_type', 'oid', 'pg_type', 'true')
        UNION ALL SELECT catalog_id, column_name, target_id, format('%s = %s', class_column, target_id::oid)
        FROM (VALUES ('pg_depend'::regclass, 'objid', 'classid'), ('pg_depend', 'refobjid', 'refclassid'),
            ('pg_description', 'objoid', 'classoid'), ('pg_init_privs', 'objoid', 'classoid'),
            ('pg_seclabel', 'objoid', 'classoid'),
            ('pg_shdepend', 'objid', 'dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid')
        ) addresses (catalog_id, column_name, class_column), unnest('{pg_class, pg_type}'::regclass[]) target_id)
    SELECT catalog_id, format('UPDATE %s SET %s WHERE %s RETURNING ARRAY[%s]::oid[]', catalog_id,
        string_agg(format('%1$I = CASE %2$s ELSE %1$I END', column_name, branches), ', '),
        string_agg(conditions, ' OR '), string_agg(column_name, ', ') FILTER (WHERE names_relation))
    FROM (
        SELECT catalog_id, column_name, string_agg(condition, ' OR ') AS conditions,
            string_agg(format('WHEN %s THEN %s', condition, new_value), ' ') AS branches,
            bool_and(map_number = 1 AND atttypid = 'oid'::regtype) AS names_relation
        FROM id_columns JOIN pg_attribute ON attrelid = catalog_id AND attname = column_name,
            LATERAL (SELECT CASE WHEN target_id = 'pg_class'::regclass THEN 1 ELSE 2 END) maps (map_number),
            format(CASE WHEN atttypid = 'oid'::regtype THEN '%s AND %I = ANY ($%s)' ELSE '%s AND %I::oid[] && $%s' END,
                row_filter, column_name, map_number + 2) condition,
            format(CASE WHEN atttypid = 'oid'::regtype THEN 'lazyrep_internal.map_id(%I, $%s)'
                    WHEN atttypid = 'oid[]'::regtype THEN 'lazyrep_internal.map_ids(%I, $%s)'
                    ELSE 'array_to_string(lazyrep_internal.map_ids(%I, $%s), '' '')::oidvector' END,
                column_name, map_number) new_value
        GROUP BY catalog_id, column_name) assignments
    GROUP BY catalog_id
$$;

-- Replaces the ids in the catalogs' columns, and returns the relations whose rows have changed. It
-- takes one statement, because the server reads the catalogs again after each.
--
-- The server keeps the cache entry of a relation that its transaction has created or truncated, and
-- fails if that has no row in pg_class. So each old id passes to an empty view, which is then dropped.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_catalog_rows(
    relation_map jsonb, type_map jsonb, relation_ids oid[], type_ids oid[])
RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
    changed_ids oid[];
BEGIN
    EXECUTE (
        SELECT format($sql$
            WITH %s, placeholders AS (
                INSERT INTO pg_class SELECT placeholder.* FROM pg_class template, unnest($3) old_id,
                    jsonb_populate_record(template, jsonb_build_object('oid', old_id, 'relname', 'renumbered_' || old_id,
                        'reltype', 0, 'relnatts', 0, 'relhasrules', false, 'relacl', NULL)) placeholder
                WHERE template.oid = 'lazyrep_internal.user_schemas'::regclass
                    AND (SELECT count(*) FROM new_pg_class) > 0)
            SELECT ARRAY(SELECT DISTINCT unnest(ids) FROM (%s) changed (ids))$sql$,
            string_agg(format('new_%s AS (%s)', catalog_id, statement), ', '),
            string_agg(format('TABLE new_%s', catalog_id), ' UNION ALL '))
        FROM lazyrep_internal.list_catalog_updates()
        WHERE catalog_id = 'pg_class'::regclass OR lazyrep_internal.may_have_written(catalog_id))
    INTO changed_ids USING relation_map, type_map, relation_ids, type_ids;
    IF relation_ids <> '{}' THEN
        EXECUTE 'DROP VIEW ' || array_to_string(relation_ids::regclass[], ', ');
    END IF;
    UPDATE lazyrep_internal.sequences SET sequence_id = lazyrep_internal.map_id(sequence_id, relation_map)
    WHERE sequence_id = ANY (relation_ids);
    RETURN changed_ids;
END $$;

-- Makes every backend read the relations and their indexes again.
CREATE OR REPLACE FUNCTION lazyrep_internal.invalidate_relations(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    index_ids oid[] := ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (relation_ids));
    indexes pg_class[] := ARRAY(
        SELECT c FROM pg_class c JOIN pg_index i ON indexrelid = c.oid
        WHERE c.oid = ANY (index_ids) AND lazyrep_internal.is_own_row(i.xmin));
BEGIN
    -- The server reloads only a part of the cache entry of a new index, unless its kind has changed.
    UPDATE pg_class c SET relkind = 'v', relam = 0 FROM unnest(indexes) original WHERE c.oid = original.oid;
    UPDATE pg_class c SET relkind = original.relkind, relam = original.relam
    FROM unnest(indexes) original WHERE c.oid = original.oid;
    UPDATE pg_class SET relchecks = relchecks WHERE oid = ANY (relation_ids) AND relkind NOT IN ('i', 'I', 't');
END $$;

-- Whether a stored value can hold one of the ids, as a regclass, an array or a composite value does. Only a
-- statement with subcommands, such as the script of an extension, can have stored one.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_have_stored_ids(relation_ids oid[], type_ids oid[]) RETURNS boolean
LANGUAGE sql AS $$
    SELECT EXISTS (SELECT FROM pg_class WHERE oid = ANY (relation_ids)
            AND CASE WHEN relkind IN ('r', 'm') AND oid = ANY (relation_ids) THEN pg_relation_size(oid) > 0 END)
        OR EXISTS (SELECT FROM pg_depend
            WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (type_ids) AND classid = 'pg_class'::regclass
                AND objsubid > 0 AND (SELECT relkind FROM pg_class WHERE oid = objid) IN ('r', 'm'))
$$;

-- Gives relations and types the unused ids that the maps name, unless that would invalidate stored values.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_objects(relation_map jsonb, type_map jsonb)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = on SET enable_bitmapscan = on AS $$
DECLARE
    relation_ids oid[] := ARRAY(SELECT jsonb_object_keys(relation_map)::oid);
    type_ids oid[] := ARRAY(SELECT jsonb_object_keys(type_map)::oid);
    -- The constants of these types are read again from their text.
    constant_type_ids oid[] := type_ids || '{regclass[], regtype[]}'::regtype[]::oid[];
    pattern text := lazyrep_internal.build_id_pattern((relation_ids || constant_type_ids)::bigint[]);
    tree_column record;
    literals jsonb;
    new_values jsonb;
    changed_ids oid[];
BEGIN
    IF lazyrep_internal.may_have_stored_ids(relation_ids, type_ids) THEN
        RETURN;
    END IF;
    EXECUTE (
        SELECT format($sql$
            SELECT jsonb_object_agg(node, pg_get_expr(lazyrep_internal.cast_to_tree(node), 0))
            FROM (%s) trees (tree), lazyrep_internal.list_constants(tree) WHERE is_varlena AND type_id = ANY ($1)$sql$,
            string_agg(format('SELECT %I::text FROM %s WHERE %s', column_name, catalog_id, row_filter), ' UNION ALL '))
        FROM lazyrep_internal.list_tree_columns(pattern, true))
    INTO literals USING constant_type_ids;
    changed_ids := lazyrep_internal.renumber_catalog_rows(relation_map, type_map, relation_ids, type_ids);
    SELECT coalesce(jsonb_object_agg(key, lazyrep_internal.encode_literal(value)), '{}') INTO new_values
    FROM jsonb_each_text(literals);
    FOR tree_column IN SELECT * FROM lazyrep_internal.list_tree_columns(pattern, true) LOOP
        EXECUTE format($sql$
            WITH changed AS (
                UPDATE %1$s SET %2$I = lazyrep_internal.cast_to_tree(lazyrep_internal.renumber_tree(%2$I, $1, $2, $3))
                WHERE CASE WHEN %3$s THEN %2$I::text <> lazyrep_internal.renumber_tree(%2$I, $1, $2, $3) END
                RETURNING %4$s::oid)
            SELECT $4 || ARRAY(TABLE changed)$sql$,
            tree_column.catalog_id, tree_column.column_name, tree_column.row_filter, tree_column.relation_column)
        INTO changed_ids USING relation_map, type_map, new_values, changed_ids;
    END LOOP;
    PERFORM lazyrep_internal.invalidate_relations(changed_ids);
    -- The agent reloads the relations that the transaction has locked.
    PERFORM lazyrep_internal.lock_renumbered_relations(lazyrep_internal.map_ids(relation_ids, relation_map));
END $$;
