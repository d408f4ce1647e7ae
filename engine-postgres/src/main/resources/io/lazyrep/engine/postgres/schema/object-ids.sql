-- Gives each type, and each relation other than an index, the same object id on all replicas. Clients
-- cache these ids and use them as lock keys, but a server takes them from a counter that its temporary
-- objects, rollbacks and TOAST values advance too. The ids are from 2^30 to about 2^31, far from that counter.
-- The objects that a log of format 1 to 3 has created keep the ids of each server.

-- No id may be used twice on a server, because backends keep cache entries of dropped and rolled-back
-- objects. A domain would get the modifier of the earlier one, for example.
CREATE TABLE IF NOT EXISTS lazyrep_internal.assigned_ids (id bigint PRIMARY KEY);

-- object_key has the same order on all replicas.
CREATE OR REPLACE VIEW lazyrep_internal.numbered_objects AS
    SELECT c.oid AS object_id, true AS is_relation, c.xmin AS row_xmin,
        format('relation %L.%L', nspname, relname) COLLATE "C" AS object_key
    FROM pg_class c JOIN lazyrep_internal.user_schemas n ON n.oid = relnamespace WHERE relkind NOT IN ('i', 'I')
    UNION ALL
    SELECT t.oid, false, t.xmin, format('type %L.%L', nspname, typname) COLLATE "C"
    FROM pg_type t JOIN lazyrep_internal.user_schemas n ON n.oid = typnamespace;

-- The setting of a DDL step from which replicas number its objects. Any value gives equal ids. With
-- the time, ids usually rise, and concurrent transactions seldom want the same one.
CREATE OR REPLACE FUNCTION lazyrep_internal.propose_object_ids() RETURNS jsonb LANGUAGE sql
RETURN jsonb_build_object('lazyrep_internal.first_object_id',
    ((1 << 30) + (extract(epoch FROM clock_timestamp()) * 1000)::bigint % 1000000000)::text);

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

CREATE OR REPLACE FUNCTION lazyrep_internal.find_unused_id(minimum_id bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
BEGIN
    WHILE EXISTS (SELECT FROM lazyrep_internal.assigned_ids WHERE id = minimum_id)
        OR EXISTS (SELECT FROM pg_class WHERE oid = minimum_id::oid)
        OR EXISTS (SELECT FROM pg_type WHERE oid = minimum_id::oid)
    LOOP
        minimum_id := minimum_id + 1;
    END LOOP;
    RETURN minimum_id;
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

-- Follows a DDL step with the given settings, during which the server's counter went from first_id to last_id.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_object_ids(
    settings jsonb, is_trial boolean, first_id oid, last_id oid)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    next_id bigint := settings ->> 'lazyrep_internal.first_object_id';
    rolls_back boolean := is_trial AND current_setting('lazyrep_internal.commits_trial', true) IS DISTINCT FROM 'on';
    object record;
    relation_map jsonb := '{}';
    type_map jsonb := '{}';
BEGIN
    IF next_id IS NULL THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.renumber_added_enum_values(first_id, last_id);
    FOR object IN SELECT * FROM lazyrep_internal.list_new_objects(first_id, last_id) ORDER BY object_key LOOP
        IF rolls_back THEN
            next_id := lazyrep_internal.find_unused_id(lazyrep_internal.take_oid());
        ELSE
            next_id := lazyrep_internal.find_unused_id(next_id);
            INSERT INTO lazyrep_internal.assigned_ids VALUES (next_id);
        END IF;
        IF object.is_relation THEN
            relation_map := relation_map || jsonb_build_object(object.object_id, next_id);
        ELSE
            type_map := type_map || jsonb_build_object(object.object_id, next_id);
        END IF;
        next_id := next_id + 1;
    END LOOP;
    IF FOUND THEN
        PERFORM lazyrep_internal.renumber_objects(relation_map, type_map);
    END IF;
END $$;
