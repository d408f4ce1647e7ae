-- Gives roles and the objects in numbered_objects the same object id on all replicas. Clients cache these
-- ids and use them as lock keys, but a server takes them from a counter that its temporary objects,
-- rollbacks and TOAST values advance too. The ids are from 2^30 to about 2^31, far from that counter.
-- The objects that a log of format 1 to 3 has created keep the ids of each server, until a client calls
-- the procedure in old-object-ids.sql.

-- No id may be used twice on a server, because backends keep cache entries of dropped and rolled-back
-- objects. A domain would get the modifier of the earlier one, for example.
CREATE TABLE IF NOT EXISTS lazyrep_internal.assigned_ids (id bigint PRIMARY KEY);

-- The objects of a database whose ids have a type such as regclass.
CREATE OR REPLACE VIEW lazyrep_internal.numbered_objects AS
    SELECT * FROM (
        SELECT tableoid::regclass, oid, xmin, relnamespace FROM pg_class
        UNION ALL SELECT tableoid, oid, xmin, typnamespace FROM pg_type
        UNION ALL SELECT tableoid, oid, xmin, oid FROM pg_namespace
        UNION ALL SELECT tableoid, oid, xmin, pronamespace FROM pg_proc
        UNION ALL SELECT tableoid, oid, xmin, oprnamespace FROM pg_operator
        UNION ALL SELECT tableoid, oid, xmin, collnamespace FROM pg_collation
        UNION ALL SELECT tableoid, oid, xmin, cfgnamespace FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, xmin, dictnamespace FROM pg_ts_dict
    ) objects (catalog_id, object_id, row_xmin, schema_id)
    WHERE schema_id IN (SELECT oid FROM lazyrep_internal.user_schemas);

-- The id from which replicas number new objects. Any value gives equal ids. With the time, ids usually
-- rise, and concurrent transactions seldom want the same one.
CREATE OR REPLACE FUNCTION lazyrep_internal.propose_first_id() RETURNS bigint LANGUAGE sql
RETURN (1 << 30) + (extract(epoch FROM clock_timestamp()) * 1000)::bigint % 1000000000;

-- That id as the setting of a DDL step.
CREATE OR REPLACE FUNCTION lazyrep_internal.propose_object_ids() RETURNS jsonb LANGUAGE sql
RETURN jsonb_build_object('lazyrep_internal.first_object_id', lazyrep_internal.propose_first_id()::text);

-- The objects that this transaction has created while the server's counter went from first_id to last_id.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_new_objects(first_id oid, last_id oid)
RETURNS SETOF lazyrep_internal.numbered_objects LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF last_id < first_id THEN
        RETURN QUERY SELECT * FROM lazyrep_internal.list_new_objects(first_id, 4294967295);
        first_id := 16384;
    END IF;
    RETURN QUERY SELECT * FROM lazyrep_internal.numbered_objects
    WHERE object_id BETWEEN first_id AND last_id AND lazyrep_internal.is_own_row(row_xmin);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.find_unused_id(catalog_id regclass, minimum_id bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
    WHILE EXISTS (SELECT FROM lazyrep_internal.assigned_ids WHERE id = minimum_id)
        OR pg_describe_object(catalog_id, minimum_id::oid, 0) IS NOT NULL
    LOOP
        minimum_id := minimum_id + 1;
    END LOOP;
    RETURN minimum_id;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.take_cluster_id(catalog_id regclass, minimum_id bigint) RETURNS bigint
LANGUAGE sql AS $$
    INSERT INTO lazyrep_internal.assigned_ids VALUES (lazyrep_internal.find_unused_id(catalog_id, minimum_id)) RETURNING id
$$;

-- Directly follows the superuser's CREATE ROLE, so no other row has the role's id.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_role_id(role_name name, first_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    new_id oid := lazyrep_internal.take_cluster_id('pg_authid', first_id);
BEGIN
    UPDATE pg_authid SET oid = new_id WHERE rolname = role_name;
END $$;

-- Identifies an index without its name, which set_index_names can change after the step. Null for other objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_index_definition(index_id oid) RETURNS text
LANGUAGE plpgsql STABLE @OUTPUT_SETTINGS@ AS $$
BEGIN
    RETURN (SELECT md5(concat(indrelid::regclass, indisprimary, indisunique, lazyrep_internal.describe_index(index_id)))
        FROM pg_index WHERE indexrelid = index_id);
END $$;

-- The highest id from the cluster's range among the indexes that share a table with index_ids, or 0. Only an
-- origin may use it, because REINDEX CONCURRENTLY changes ids on one replica.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_last_index_id(index_ids oid[]) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(max(indexrelid::bigint), 0) FROM pg_index
        WHERE indrelid = ANY (ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = ANY (index_ids)))
            AND indexrelid::bigint BETWEEN 1 << 30 AND 2140000000);
END $$;

-- A row is checked against the indexes of its table in the order of their ids, which selects the error. This
-- tells replicas the order in which the current command has created them, and the id that they must exceed,
-- because the proposed ids wrap around.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_index_order(start_id bigint, relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.record_agent_statement(format('SET LOCAL lazyrep_internal.index_order = %L',
        jsonb_build_object('last_id', lazyrep_internal.find_last_index_id(array_agg(indexrelid)),
            'hashes', array_agg(lazyrep_internal.hash_index_definition(indexrelid) ORDER BY indexrelid))))
    FROM pg_index
    WHERE (indrelid = ANY (relation_ids) OR indexrelid = ANY (relation_ids))
        AND lazyrep_internal.is_own_row(xmin) AND int8in(cidout(cmin)) > start_id
    HAVING count(*) > count(DISTINCT indrelid) OR lazyrep_internal.find_last_index_id(array_agg(indexrelid)) > 0;
END $$;

-- Applies Step.AlignOids. Uses up the OIDs below next_oid, unless that would take more than about a second.
CREATE OR REPLACE FUNCTION lazyrep_internal.advance_oid_counter(next_oid bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF next_oid - lazyrep_internal.take_oid() BETWEEN 2 AND 500000 THEN
        WHILE lazyrep_internal.take_oid() < next_oid - 1 LOOP
        END LOOP;
    END IF;
END $$;

-- Since PostgreSQL 17, the transaction that has created an enum may use the values that it adds. The
-- server knows that type by its old id, so it would refuse them. It does not know their new ids, which
-- are odd because even ones must be in the order of the values.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_added_enum_values(first_id oid, last_id oid) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    old_id oid;
    new_id oid;
BEGIN
    FOR old_id IN
        SELECT e.oid FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid
        WHERE e.oid BETWEEN first_id AND last_id AND t.oid NOT BETWEEN first_id AND last_id
            AND lazyrep_internal.is_own_row(e.xmin) AND lazyrep_internal.is_own_row(t.xmin)
    LOOP
        LOOP
            new_id := pg_nextoid('pg_enum', 'oid', 'pg_enum_oid_index');
            EXIT WHEN new_id::bigint % 2 = 1;
        END LOOP;
        UPDATE pg_enum SET oid = new_id WHERE oid = old_id;
    END LOOP;
END $$;

-- Returns id_maps for renumber_objects, with ids from next_id on in the order of objects. If the transaction
-- rolls back, they are from the server's counter.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_id_maps(
    objects lazyrep_internal.numbered_objects[], next_id bigint, rolls_back boolean)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    object lazyrep_internal.numbered_objects;
    new_ids bigint[] := '{}';
BEGIN
    FOREACH object IN ARRAY objects LOOP
        IF rolls_back THEN
            next_id := lazyrep_internal.find_unused_id(object.catalog_id, lazyrep_internal.take_oid());
        ELSE
            next_id := lazyrep_internal.take_cluster_id(object.catalog_id, next_id);
        END IF;
        new_ids := new_ids || next_id;
        next_id := next_id + 1;
    END LOOP;
    RETURN '{"pg_class": {}}' || (
        SELECT jsonb_object_agg(catalog_id, id_map) FROM (
            SELECT catalog_id::text, jsonb_object_agg(object_id, new_ids[ordinality]) AS id_map
            FROM unnest(objects) WITH ORDINALITY GROUP BY 1) maps);
END $$;

-- Follows a DDL step with the given settings, during which the server's counter went from first_id to last_id.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_object_ids(
    settings jsonb, is_trial boolean, first_id oid, last_id oid, index_order jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    next_id bigint := settings ->> 'lazyrep_internal.first_object_id';
    rolls_back boolean := is_trial AND current_setting('lazyrep_internal.commits_trial', true) IS DISTINCT FROM 'on';
    new_objects lazyrep_internal.numbered_objects[];
    index_hashes text[] := ARRAY(SELECT jsonb_array_elements_text(index_order -> 'hashes'));
    has_extension_members boolean;
    id_maps jsonb;
BEGIN
    IF next_id IS NULL THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.renumber_added_enum_values(first_id, last_id);
    new_objects := ARRAY(SELECT o FROM lazyrep_internal.list_new_objects(first_id, last_id) o);
    has_extension_members := EXISTS (SELECT FROM unnest(new_objects), LATERAL (
        SELECT FROM pg_depend WHERE classid = catalog_id AND objid = object_id AND deptype = 'e' OFFSET 0) membership);
    new_objects := ARRAY(
        SELECT o FROM unnest(new_objects) o
        -- The script of an extension can have used its other objects in stored expressions, and in the
        -- cache of operator classes, which nothing invalidates.
        WHERE catalog_id IN ('pg_class'::regclass, 'pg_type'::regclass) OR NOT has_extension_members
        ORDER BY CASE WHEN catalog_id = 'pg_class'::regclass AND cardinality(index_hashes) > 1
                THEN array_position(index_hashes, lazyrep_internal.hash_index_definition(object_id)) END,
            catalog_id, (pg_identify_object(catalog_id, object_id, 0)).identity COLLATE "C");
    IF cardinality(new_objects) > 0 THEN
        id_maps := lazyrep_internal.build_id_maps(
            new_objects, greatest(next_id, (index_order ->> 'last_id')::bigint), rolls_back);
        IF NOT lazyrep_internal.may_have_stored_ids(id_maps) THEN
            PERFORM lazyrep_internal.renumber_objects(id_maps, true, '{}');
        END IF;
    END IF;
END $$;
