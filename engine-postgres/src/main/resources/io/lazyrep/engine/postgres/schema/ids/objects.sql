-- The objects that have the same id on all replicas. Clients cache these ids and use them as lock keys, but a
-- server takes them from a counter that its temporary objects, rollbacks and TOAST values advance too. So each
-- new object is renumbered to an id from a counter of the certifiers. See journal/object-ids.md.

-- The ids that the log has assigned, also those of dropped objects.
CREATE TABLE IF NOT EXISTS lazyrep_internal.assigned_ids (id bigint PRIMARY KEY);

-- Whether id is in the range of that counter.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_logged_id(id oid) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN id::bigint >= 2075000000;

-- The objects of a database whose ids have a type such as regclass.
CREATE OR REPLACE VIEW lazyrep_internal.numbered_objects AS
    SELECT * FROM (
        SELECT tableoid::regclass, oid, xmin, relnamespace, ctid FROM pg_class
        UNION ALL SELECT tableoid, oid, xmin, typnamespace, ctid FROM pg_type
        UNION ALL SELECT tableoid, oid, xmin, oid, ctid FROM pg_namespace
        UNION ALL SELECT tableoid, oid, xmin, pronamespace, ctid FROM pg_proc
        UNION ALL SELECT tableoid, oid, xmin, oprnamespace, ctid FROM pg_operator
        UNION ALL SELECT tableoid, oid, xmin, collnamespace, ctid FROM pg_collation
        UNION ALL SELECT tableoid, oid, xmin, cfgnamespace, ctid FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, xmin, dictnamespace, ctid FROM pg_ts_dict
    ) objects (catalog_id, object_id, row_xmin, schema_id, row_id)
    WHERE schema_id IN (SELECT oid FROM lazyrep_internal.user_schemas);

-- Those objects, and the parts of relations and types. The agent's triggers are local.
CREATE OR REPLACE VIEW lazyrep_internal.replicated_objects AS
    TABLE lazyrep_internal.numbered_objects
    UNION ALL SELECT * FROM (
        SELECT tableoid::regclass, oid, xmin, connamespace, ctid FROM pg_constraint
        UNION ALL SELECT tableoid, oid, xmin, stxnamespace, ctid FROM pg_statistic_ext
        UNION ALL SELECT tableoid, oid, xmin, (SELECT typnamespace FROM pg_type WHERE oid = enumtypid LIMIT 1), ctid FROM pg_enum
        UNION ALL SELECT tableoid, oid, xmin, (SELECT relnamespace FROM pg_class WHERE oid = ev_class LIMIT 1), ctid FROM pg_rewrite
        UNION ALL SELECT tableoid, oid, xmin, (SELECT relnamespace FROM pg_class WHERE oid = polrelid LIMIT 1), ctid FROM pg_policy
        UNION ALL SELECT tableoid, oid, xmin, (SELECT relnamespace FROM pg_class WHERE oid = tgrelid LIMIT 1), ctid FROM pg_trigger
            WHERE tgconstraint <> 0 OR NOT tgisinternal
    ) parts (catalog_id, object_id, row_xmin, schema_id, row_id)
    WHERE schema_id IN (SELECT oid FROM lazyrep_internal.user_schemas);

-- Identifies an index without its name, which set_index_names can change after the step. Null for other objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_index_definition(index_id oid) RETURNS text
LANGUAGE plpgsql STABLE @OUTPUT_SETTINGS@ AS $$
BEGIN
    RETURN (SELECT md5(concat(indrelid::regclass, indisprimary, indisunique, lazyrep_internal.describe_index(index_id)))
        FROM pg_index WHERE indexrelid = index_id);
END $$;

-- Identifies an object on every replica. The names of indexes and of a constraint's triggers can differ.
CREATE OR REPLACE FUNCTION lazyrep_internal.identify_object(catalog_id regclass, object_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    identity text;
BEGIN
    CASE catalog_id
    WHEN 'pg_class'::regclass THEN
        identity := lazyrep_internal.hash_index_definition(object_id);
    WHEN 'pg_constraint'::regclass THEN
        SELECT lazyrep_internal.hash_index_definition(conindid) INTO identity
        FROM pg_constraint WHERE oid = object_id AND contype IN ('p', 'u', 'x');
    WHEN 'pg_trigger'::regclass THEN
        SELECT concat_ws(' ', lazyrep_internal.identify_object('pg_constraint', tgconstraint), tgrelid::regclass, tgtype, tgfoid)
        INTO identity FROM pg_trigger WHERE oid = object_id AND tgisinternal;
    WHEN 'pg_enum'::regclass THEN
        SELECT concat_ws(' ', enumtypid::regtype, enumlabel) INTO identity FROM pg_enum WHERE oid = object_id;
    ELSE
    END CASE;
    RETURN concat_ws(' ', catalog_id, coalesce(identity, (pg_identify_object(catalog_id, object_id, 0)).identity));
END $$;

-- The objects that this transaction has created while the server's counter went from first_id to last_id.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_own_objects(first_id oid, last_id oid)
RETURNS SETOF lazyrep_internal.numbered_objects LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF last_id < first_id THEN
        RETURN QUERY SELECT * FROM lazyrep_internal.list_own_objects(first_id, 4294967295);
        first_id := 16384;
    END IF;
    RETURN QUERY SELECT * FROM lazyrep_internal.replicated_objects
    WHERE object_id BETWEEN first_id AND last_id AND lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin)
    ORDER BY object_id;
END $$;

-- Those of them that can be renumbered, in the order of their creation. renumber_tree does not know the other
-- objects of an extension, whose script can have used them in stored expressions.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_created_objects(first_id oid, last_id oid, includes_extension_code boolean)
RETURNS lazyrep_internal.numbered_objects[] LANGUAGE plpgsql AS $$
DECLARE
    objects lazyrep_internal.numbered_objects[] := ARRAY(
        SELECT o FROM lazyrep_internal.list_own_objects(first_id, last_id) o
        WHERE NOT (catalog_id = 'pg_class'::regclass AND lazyrep_internal.is_pending_index(object_id)));
BEGIN
    IF EXISTS (SELECT FROM unnest(objects), LATERAL (
        SELECT FROM pg_depend WHERE classid = catalog_id AND objid = object_id AND deptype = 'e' OFFSET 0) membership)
    THEN
        includes_extension_code := includes_extension_code AND lazyrep_internal.can_renumber_code(objects);
        RETURN ARRAY(SELECT o FROM unnest(objects) o WHERE catalog_id IN ('pg_class'::regclass, 'pg_type'::regclass)
            OR (includes_extension_code AND catalog_id IN ('pg_proc'::regclass, 'pg_operator'::regclass)));
    END IF;
    RETURN objects;
END $$;

DROP FUNCTION IF EXISTS lazyrep_internal.list_created_objects(oid, oid);

-- False if an extension's script has left the id of a routine or an operator where renumbering misses it: in a
-- constant, or through a new index in the cache of operator classes, which nothing invalidates.
CREATE OR REPLACE FUNCTION lazyrep_internal.can_renumber_code(objects lazyrep_internal.numbered_objects[])
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN NOT lazyrep_internal.has_id_constant('{regproc, regprocedure, regoper, regoperator}', true) AND NOT EXISTS (SELECT FROM unnest(objects), LATERAL (
        SELECT FROM pg_depend
        WHERE classid = catalog_id AND objid = object_id AND refclassid = 'pg_opclass'::regclass OFFSET 0) operator_class);
END $$;

-- Gives each object a key that is the same on every replica, and unique among objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_object_keys(objects lazyrep_internal.numbered_objects[])
RETURNS TABLE (catalog_id regclass, object_id oid, object_key text, ordinal bigint)
LANGUAGE plpgsql STABLE @OUTPUT_SETTINGS@ AS $$
BEGIN
    RETURN QUERY SELECT o.catalog_id, o.object_id,
        concat(left(md5(identity), 16), row_number() OVER (PARTITION BY identity ORDER BY ordinality)), ordinality
    FROM unnest(objects) WITH ORDINALITY o, lazyrep_internal.identify_object(o.catalog_id, o.object_id) identity;
END $$;

-- Whether the server has an object with the id, which its own counter can have given out.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_object(catalog_id regclass, id bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF catalog_id = 'pg_enum'::regclass THEN
        RETURN EXISTS (SELECT FROM pg_enum WHERE oid = id::oid);
    END IF;
    RETURN pg_describe_object(catalog_id, id::oid, 0) IS NOT NULL;
END $$;

-- Returns id_maps for renumber_objects. An object without an id is omitted.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_id_maps(catalog_ids regclass[], old_ids oid[], new_ids bigint[])
RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN '{"pg_class": {}}' || (
        SELECT jsonb_object_agg(catalog_id, id_map) FROM (
            SELECT catalog_id::text, jsonb_object_agg(old_id, new_id) AS id_map
            FROM unnest(catalog_ids, old_ids, new_ids) objects (catalog_id, old_id, new_id)
            WHERE new_id IS NOT NULL GROUP BY 1) maps);
END $$;
