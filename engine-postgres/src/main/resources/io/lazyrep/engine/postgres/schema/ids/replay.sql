-- Replicas give new objects the ids that their origin has logged.

-- Returns id, or null if an object of this server already has it. verify then reports the difference.
CREATE OR REPLACE FUNCTION lazyrep_internal.claim_id(catalog_id regclass, id bigint) RETURNS bigint
LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF lazyrep_internal.has_object(catalog_id, id) THEN
        RAISE WARNING 'a new object keeps a local id, because % already has the id %', catalog_id, id;
        RETURN NULL;
    END IF;
    INSERT INTO lazyrep_internal.assigned_ids VALUES (id) ON CONFLICT DO NOTHING;
    RETURN id;
END $$;

-- Since PostgreSQL 17, the transaction that has created an enum may use the values that it adds. The
-- server has not registered that type, so it would refuse them. It does not know their new ids, which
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
            AND lazyrep_internal.is_own_row(e.tableoid, e.ctid, e.xmin)
            AND lazyrep_internal.is_own_row(t.tableoid, t.ctid, t.xmin)
    LOOP
        LOOP
            new_id := pg_nextoid('pg_enum', 'oid', 'pg_enum_oid_index');
            EXIT WHEN new_id::bigint % 2 = 1;
        END LOOP;
        UPDATE pg_enum SET oid = new_id WHERE oid = old_id;
    END LOOP;
END $$;

-- Follows a DDL step with the given settings, during which the server's counter went from first_id to last_id.
-- A trial that rolls back keeps the server's ids, because its origin has already renumbered the same objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_object_ids(
    settings jsonb, is_trial boolean, first_id oid, last_id oid, index_order jsonb)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    ids_by_key jsonb := settings -> 'lazyrep_internal.object_ids';
    id_maps jsonb;
BEGIN
    IF ids_by_key IS NOT NULL THEN
        PERFORM lazyrep_internal.complete_id_upgrade();
    END IF;
    IF settings ? 'lazyrep_internal.first_object_id' THEN
        PERFORM lazyrep_internal.assign_legacy_ids(
            (settings ->> 'lazyrep_internal.first_object_id')::bigint, first_id, last_id, index_order);
    ELSIF ids_by_key <> '{}' AND (NOT is_trial OR current_setting('lazyrep_internal.commits_trial', true) = 'on') THEN
        SELECT lazyrep_internal.build_id_maps(array_agg(catalog_id), array_agg(object_id), array_agg(new_id)) INTO id_maps
        FROM lazyrep_internal.list_object_keys(lazyrep_internal.list_created_objects(first_id, last_id, true)),
            lazyrep_internal.claim_id(catalog_id, (ids_by_key ->> object_key)::bigint) new_id;
        IF id_maps IS NOT NULL THEN
            PERFORM lazyrep_internal.renumber_objects(id_maps, true, '{}');
        END IF;
    ELSIF ids_by_key <> '{}' THEN
        PERFORM lazyrep_internal.renumber_added_enum_values(first_id, last_id);
    END IF;
END $$;

-- Directly follows the superuser's CREATE ROLE, so no other row has the role's id.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_role_id(role_name name, first_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    new_id oid := lazyrep_internal.take_cluster_id('pg_authid', first_id);
BEGIN
    UPDATE pg_authid SET oid = new_id WHERE rolname = role_name;
END $$;

