-- Applies the steps of formats 1 to 4. Those of format 4 have one id for each statement, from the origin's
-- clock, and give the next unused ids to its numbered_objects. The older ones keep the ids of each server.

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

-- Applies Step.AlignOids. Uses up the OIDs below next_oid, unless that would take more than about a second.
CREATE OR REPLACE FUNCTION lazyrep_internal.advance_oid_counter(next_oid bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF next_oid - lazyrep_internal.take_oid() BETWEEN 2 AND 500000 THEN
        WHILE lazyrep_internal.take_oid() < next_oid - 1 LOOP
        END LOOP;
    END IF;
END $$;

-- Returns id_maps with ids from next_id on, in the order of objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.take_consecutive_ids(objects lazyrep_internal.numbered_objects[], next_id bigint)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    object lazyrep_internal.numbered_objects;
    new_ids bigint[] := '{}';
BEGIN
    FOREACH object IN ARRAY objects LOOP
        next_id := lazyrep_internal.take_cluster_id(object.catalog_id, next_id);
        new_ids := new_ids || next_id;
        next_id := next_id + 1;
    END LOOP;
    RETURN (SELECT lazyrep_internal.build_id_maps(array_agg(catalog_id), array_agg(object_id), array_agg(new_ids[ordinality]))
        FROM unnest(objects) WITH ORDINALITY);
END $$;

-- Follows a DDL step during which the server's counter went from first_id to last_id. index_order has the hashes
-- of its indexes in the order of their creation, and the id that they must exceed.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_legacy_ids(next_id bigint, first_id oid, last_id oid, index_order jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    new_objects lazyrep_internal.numbered_objects[];
    index_hashes text[] := ARRAY(SELECT jsonb_array_elements_text(index_order -> 'hashes'));
    id_maps jsonb;
BEGIN
    PERFORM lazyrep_internal.renumber_added_enum_values(first_id, last_id);
    new_objects := ARRAY(
        SELECT o FROM unnest(lazyrep_internal.list_created_objects(first_id, last_id, false)) o
        WHERE catalog_id = ANY ('{pg_class, pg_type, pg_namespace, pg_proc, pg_operator, pg_collation, pg_ts_config,
            pg_ts_dict}'::regclass[])
        ORDER BY CASE WHEN catalog_id = 'pg_class'::regclass AND cardinality(index_hashes) > 1
                THEN array_position(index_hashes, lazyrep_internal.hash_index_definition(object_id)) END,
            catalog_id, (pg_identify_object(catalog_id, object_id, 0)).identity COLLATE "C");
    IF cardinality(new_objects) > 0 THEN
        id_maps := lazyrep_internal.take_consecutive_ids(new_objects, greatest(next_id, (index_order ->> 'last_id')::bigint));
        IF NOT lazyrep_internal.may_have_stored_ids(id_maps) THEN
            PERFORM lazyrep_internal.renumber_objects(id_maps, true, '{}');
        END IF;
    END IF;
END $$;
