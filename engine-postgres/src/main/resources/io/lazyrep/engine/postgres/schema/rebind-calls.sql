-- An expression that was stored before rename_built_in replaced a function still has the object id of the
-- original. This gives the expressions of users that of the replacement, so it must follow all renamings.
DO $$
DECLARE
    field_map jsonb := (
        SELECT jsonb_object_agg(format('funcid %s', original.oid), format('funcid %s', replacement.oid))
        FROM pg_proc original JOIN pg_proc replacement USING (pronamespace, proargtypes)
        WHERE original.oid < 10000 AND original.proname ~ '^lazyrep_'
            AND replacement.proname = substr(original.proname, length('lazyrep_') + 1)::name);
    pattern text := (SELECT format(' :(%s) ', string_agg(field, '|')) FROM jsonb_object_keys(field_map) field);
    tree_column record;
    relation_ids oid[];
BEGIN
    FOR tree_column IN SELECT * FROM lazyrep_internal.list_tree_columns(pattern, false) LOOP
        EXECUTE format($sql$
            WITH changed AS (
                UPDATE %1$s SET %2$I = (
                    SELECT lazyrep_internal.cast_to_tree(
                        string_agg(coalesce($1 ->> field, field), ' :' ORDER BY field_number))
                    FROM string_to_table(%2$I, ' :') WITH ORDINALITY fields (field, field_number))
                WHERE %3$s AND %4$s IN (SELECT oid FROM lazyrep_internal.user_schemas)
                RETURNING %5$s::oid)
            SELECT ARRAY(TABLE changed)$sql$,
            tree_column.catalog_id, tree_column.column_name, tree_column.row_filter,
            CASE tree_column.catalog_id WHEN 'pg_proc'::regclass THEN 'pronamespace'
                WHEN 'pg_type'::regclass THEN 'typnamespace' WHEN 'pg_class'::regclass THEN 'relnamespace'
                WHEN 'pg_constraint'::regclass THEN 'connamespace'
                -- The agent's triggers on users' tables need the originals.
                WHEN 'pg_trigger'::regclass
                THEN '(SELECT relnamespace FROM pg_class c WHERE c.oid = tgrelid AND NOT tgisinternal)'
                ELSE format('(SELECT relnamespace FROM pg_class c WHERE c.oid = %s)', tree_column.relation_column) END,
            tree_column.relation_column)
        INTO relation_ids USING field_map;
        PERFORM lazyrep_internal.invalidate_relations(relation_ids);
    END LOOP;
END $$;
