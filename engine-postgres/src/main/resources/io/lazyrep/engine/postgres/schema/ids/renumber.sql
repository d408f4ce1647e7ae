-- Changes object ids. PostgreSQL lets only pg_upgrade choose them, so this updates every catalog row that
-- holds one. With are_new, the last statement has created the objects, and only rows of this transaction
-- can. An id map is a JSON object from old to new ids. id_maps has one for pg_class, and for each other
-- catalog with such objects, under the catalog's name.

CREATE OR REPLACE FUNCTION lazyrep_internal.list_old_ids(id_map jsonb) RETURNS oid[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(SELECT jsonb_object_keys(id_map)::oid);

CREATE OR REPLACE FUNCTION lazyrep_internal.list_new_ids(id_map jsonb) RETURNS oid[]
LANGUAGE sql IMMUTABLE RETURN ARRAY(SELECT value::oid FROM jsonb_each_text(id_map));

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

-- Returns an UPDATE for each catalog that can hold an old id. $1 is id_maps. Each returns the relations
-- that its rows describe.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_catalog_updates(id_maps jsonb)
RETURNS TABLE (catalog_id regclass, statement text) LANGUAGE sql STABLE AS $$
    WITH targets (target_id, target_name, old_ids) AS MATERIALIZED (
        SELECT key::regclass, key, lazyrep_internal.list_old_ids(value) FROM jsonb_each(id_maps)
    ), id_columns (catalog_id, column_name, target_id, row_filter) AS (
        SELECT fktable, fkcols[1], pktable, 'true' FROM pg_get_catalog_foreign_keys() WHERE fkcols[1] !~ 'classo?id$'
        UNION ALL SELECT target_id, 'oid', target_id, 'true' FROM targets
        UNION ALL SELECT catalog_id, column_name, target_id, format('%s = %s', class_column, target_id::oid)
        FROM (VALUES ('pg_depend'::regclass, 'objid', 'classid'), ('pg_depend', 'refobjid', 'refclassid'),
            ('pg_description', 'objoid', 'classoid'), ('pg_init_privs', 'objoid', 'classoid'),
            ('pg_seclabel', 'objoid', 'classoid'),
            ('pg_shdepend', 'objid', 'dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid')
        ) addresses (catalog_id, column_name, class_column), targets)
    SELECT catalog_id, format('UPDATE %s SET %s WHERE %s RETURNING ARRAY[%s]::oid[]', catalog_id,
        string_agg(format('%1$I = CASE %2$s ELSE %1$I END', column_name, branches), ', '),
        string_agg(conditions, ' OR '), string_agg(column_name, ', ') FILTER (WHERE names_relation))
    FROM (
        SELECT catalog_id, column_name, string_agg(condition, ' OR ') AS conditions,
            string_agg(format('WHEN %s THEN %s', condition, new_value), ' ') AS branches,
            bool_and(target_name = 'pg_class' AND is_scalar) AS names_relation
        FROM id_columns JOIN targets USING (target_id) JOIN pg_attribute ON attrelid = catalog_id AND attname = column_name,
            LATERAL (SELECT atttypid IN ('oid'::regtype, 'regproc'::regtype)) types (is_scalar),
            format(CASE WHEN is_scalar THEN '%s AND %I::oid = ANY (%L)' ELSE '%s AND %I::oid[] && %L' END,
                row_filter, column_name, old_ids) condition,
            format(CASE WHEN is_scalar THEN 'lazyrep_internal.map_id(%I, $1 -> %L)'
                    WHEN atttypid = 'oid[]'::regtype THEN 'lazyrep_internal.map_ids(%I, $1 -> %L)'
                    ELSE 'array_to_string(lazyrep_internal.map_ids(%I, $1 -> %L), '' '')::oidvector' END,
                column_name, target_name) new_value
        GROUP BY catalog_id, column_name) assignments
    GROUP BY catalog_id
$$;

-- The server reloads only a part of the cache entry of a new index, unless its kind has changed. So this
-- turns the indexes among relation_ids into views, and returns their rows for restore_indexes.
CREATE OR REPLACE FUNCTION lazyrep_internal.mark_indexes_as_views(relation_ids oid[]) RETURNS pg_class[]
LANGUAGE plpgsql AS $$
DECLARE
    indexes pg_class[] := ARRAY(SELECT c FROM pg_class c WHERE oid = ANY (relation_ids) AND relkind IN ('i', 'I'));
BEGIN
    UPDATE pg_class c SET relkind = 'v', relam = 0 FROM unnest(indexes) original WHERE c.oid = original.oid;
    RETURN indexes;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.restore_indexes(indexes pg_class[], relation_map jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_class c SET relkind = original.relkind, relam = original.relam
    FROM unnest(indexes) original WHERE c.oid = lazyrep_internal.map_id(original.oid, relation_map);
END $$;

-- Replaces the ids in the catalogs' columns, and returns the relations whose rows have changed. It
-- takes one statement, because the server reads the catalogs again after each.
--
-- The server keeps the cache entry of a relation that its transaction has created or truncated, and
-- fails if that has no row in pg_class. So its old id passes to an empty view, which is then dropped.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_catalog_rows(id_maps jsonb, are_new boolean) RETURNS oid[]
LANGUAGE plpgsql AS $$
DECLARE
    relation_map jsonb := id_maps -> 'pg_class';
    relation_ids oid[] := lazyrep_internal.list_old_ids(relation_map);
    placeholder_ids oid[] := ARRAY(
        SELECT oid FROM pg_class WHERE oid = ANY (relation_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin));
    indexes pg_class[] := lazyrep_internal.mark_indexes_as_views(relation_ids);
    changed_ids oid[];
BEGIN
    EXECUTE (
        SELECT format($sql$
            WITH %s, placeholders AS (
                INSERT INTO pg_class SELECT placeholder.* FROM pg_class template, unnest($2) old_id,
                    jsonb_populate_record(template, jsonb_build_object('oid', old_id, 'relname', 'renumbered_' || old_id,
                        'reltype', 0, 'relnatts', 0, 'relhasrules', false, 'relacl', NULL)) placeholder
                WHERE template.oid = 'lazyrep_internal.user_schemas'::regclass
                    AND (SELECT count(*) FROM new_pg_class) > 0)
            SELECT ARRAY(SELECT DISTINCT unnest(ids) FROM (%s) changed (ids))$sql$,
            string_agg(format('new_%s AS (%s)', catalog_id, statement), ', '),
            string_agg(format('TABLE new_%s', catalog_id), ' UNION ALL '))
        FROM lazyrep_internal.list_catalog_updates(id_maps)
        WHERE catalog_id = 'pg_class'::regclass OR NOT are_new OR lazyrep_internal.may_have_written(catalog_id))
    INTO changed_ids USING id_maps, placeholder_ids;
    PERFORM lazyrep_internal.restore_indexes(indexes, relation_map);
    IF placeholder_ids <> '{}' THEN
        EXECUTE 'DROP VIEW ' || array_to_string(placeholder_ids::regclass[], ', ');
    END IF;
    UPDATE lazyrep_internal.sequences SET sequence_id = lazyrep_internal.map_id(sequence_id, relation_map)
    WHERE sequence_id = ANY (relation_ids);
    RETURN changed_ids;
END $$;

-- Makes every backend read the relations and their indexes again.
CREATE OR REPLACE FUNCTION lazyrep_internal.invalidate_relations(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.restore_indexes(lazyrep_internal.mark_indexes_as_views(ARRAY(
        SELECT indexrelid FROM pg_index WHERE indrelid = ANY (relation_ids)
            AND lazyrep_internal.is_own_row(tableoid, ctid, xmin))), '{}');
    UPDATE pg_class SET relchecks = relchecks WHERE oid = ANY (relation_ids) AND relkind NOT IN ('i', 'I', 't');
END $$;

-- Whether a stored value can hold one of the ids, as a regclass, an array or a composite value does. Only a
-- statement with subcommands, such as the script of an extension, can have stored one.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_have_stored_ids(id_maps jsonb) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    relation_ids oid[] := lazyrep_internal.list_old_ids(id_maps -> 'pg_class');
    type_ids oid[] := lazyrep_internal.list_old_ids(id_maps -> 'pg_type');
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = ANY (relation_ids)
            AND CASE WHEN relkind IN ('r', 'm') AND oid = ANY (relation_ids) THEN pg_relation_size(oid) > 0 END)
        OR EXISTS (SELECT FROM pg_depend
            WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (type_ids) AND classid = 'pg_class'::regclass
                AND objsubid > 0 AND (SELECT relkind FROM pg_class WHERE oid = objid) IN ('r', 'm'));
END $$;

-- Gives objects the unused ids that the maps name. No stored value may hold an old one. referencing_type_ids
-- are the other user-defined types whose constants can. Returns the relations whose rows have changed.
CREATE OR REPLACE FUNCTION lazyrep_internal.replace_ids(id_maps jsonb, are_new boolean, referencing_type_ids oid[])
RETURNS oid[] LANGUAGE plpgsql SET enable_seqscan = on SET enable_bitmapscan = on AS $$
DECLARE
    relation_map jsonb := id_maps -> 'pg_class';
    relation_ids oid[] := lazyrep_internal.list_old_ids(relation_map);
    -- The constants of these types are read again from their text.
    constant_type_ids oid[] := lazyrep_internal.list_old_ids(id_maps -> 'pg_type') || referencing_type_ids
        || '{regclass[], regtype[], regnamespace[]}'::regtype[]::oid[];
    -- Only an extension's script could use any other object in the statement that creates it. list_created_objects
    -- omits those.
    pattern text := lazyrep_internal.build_id_pattern(
        (relation_ids || constant_type_ids || lazyrep_internal.list_old_ids(id_maps -> 'pg_namespace')
            || lazyrep_internal.list_old_ids(id_maps -> 'pg_proc')
            || lazyrep_internal.list_old_ids(id_maps -> 'pg_operator'))::bigint[]);
    tree_column record;
    literals jsonb;
    new_values jsonb;
    changed_ids oid[];
BEGIN
    EXECUTE (
        SELECT format($sql$
            SELECT jsonb_object_agg(node, pg_get_expr(lazyrep_internal.cast_to_tree(node), 0))
            FROM (SELECT NULL::text %s) trees (tree), lazyrep_internal.list_constants(tree)
            WHERE is_varlena AND type_id = ANY ($1)$sql$,
            string_agg(format('UNION ALL SELECT %I::text FROM %s WHERE %s', column_name, catalog_id, row_filter), ' '))
        FROM lazyrep_internal.list_tree_columns(pattern, are_new))
    INTO literals USING constant_type_ids;
    changed_ids := lazyrep_internal.renumber_catalog_rows(id_maps, are_new);
    SELECT coalesce(jsonb_object_agg(key, lazyrep_internal.encode_literal(value)), '{}') INTO new_values
    FROM jsonb_each_text(literals);
    FOR tree_column IN SELECT * FROM lazyrep_internal.list_tree_columns(pattern, are_new) LOOP
        EXECUTE format($sql$
            WITH changed AS (
                UPDATE %1$s SET %2$I = lazyrep_internal.cast_to_tree(lazyrep_internal.renumber_tree(%2$I, $1, $2))
                WHERE CASE WHEN %3$s THEN %2$I::text <> lazyrep_internal.renumber_tree(%2$I, $1, $2) END
                RETURNING %4$s::oid)
            SELECT $3 || ARRAY(TABLE changed)$sql$,
            tree_column.catalog_id, tree_column.column_name, tree_column.row_filter, tree_column.relation_column)
        INTO changed_ids USING id_maps, new_values, changed_ids;
    END LOOP;
    PERFORM lazyrep_internal.invalidate_relations(changed_ids);
    RETURN changed_ids;
END $$;

-- Like replace_ids. The agent reloads the relations that the transaction has locked.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_objects(id_maps jsonb, are_new boolean, referencing_type_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.replace_ids(id_maps, are_new, referencing_type_ids);
    PERFORM lazyrep_internal.lock_renumbered_relations(lazyrep_internal.list_new_ids(id_maps -> 'pg_class'));
END $$;
