-- Replaces the ids of old types and roles where the catalogs have no foreign key for them. renumber.sql describes id maps.

-- Gives the bytes the type of the second argument.
CREATE OR REPLACE FUNCTION lazyrep_internal.cast_to_array(bytea, anyarray) RETURNS anyarray
LANGUAGE internal STRICT AS 'byteasend';
REVOKE ALL ON FUNCTION lazyrep_internal.cast_to_array FROM PUBLIC;

-- Returns id as a stored value has it. The elements of an array with one dimension start at byte 21.
CREATE OR REPLACE FUNCTION lazyrep_internal.encode_id(id oid) RETURNS bytea
LANGUAGE sql IMMUTABLE RETURN substr(lazyrep_internal.get_datum_bytes(ARRAY[id]), 21);

CREATE OR REPLACE FUNCTION lazyrep_internal.encode_id_map(id_map jsonb) RETURNS jsonb
LANGUAGE sql STABLE RETURN (
    SELECT jsonb_object_agg(lazyrep_internal.encode_id(key::oid), lazyrep_internal.encode_id(value::oid))
    FROM jsonb_each_text(id_map));

-- Replaces the id that starts at byte_number. byte_map is a result of encode_id_map.
CREATE OR REPLACE FUNCTION lazyrep_internal.map_id_bytes(bytes bytea, byte_number integer, byte_map jsonb) RETURNS bytea
LANGUAGE sql STABLE
RETURN coalesce(overlay(bytes PLACING (byte_map ->> substr(bytes, byte_number, 4)::text)::bytea FROM byte_number), bytes);

-- A column's statistics and its missing value are arrays, which have the id of the column's type at byte 9.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_element_types(type_map jsonb) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    byte_map jsonb := lazyrep_internal.encode_id_map(type_map);
    catalog_name text;
    column_name text;
BEGIN
    FOR catalog_name, column_name IN
        SELECT 'pg_statistic', 'stavalues' || slot FROM generate_series(1, 5) slot
        UNION ALL SELECT 'pg_attribute', 'attmissingval'
    LOOP
        EXECUTE format($sql$
            UPDATE %1$I SET %2$I = lazyrep_internal.cast_to_array(lazyrep_internal.map_id_bytes(%3$s, 9, $1), %2$I)
            WHERE $1 ? substr(%3$s, 9, 4)::text$sql$,
            catalog_name, column_name, format('lazyrep_internal.get_datum_bytes(%I)', column_name))
        USING byte_map;
    END LOOP;
    DELETE FROM pg_statistic_ext_data WHERE EXISTS (
        SELECT FROM jsonb_object_keys(byte_map) old_bytes
        WHERE position(old_bytes::bytea IN lazyrep_internal.get_datum_bytes(stxdmcv)) > 0
            OR position(old_bytes::bytea IN lazyrep_internal.get_datum_bytes(stxdexpr)) > 0);
END $$;

-- An aclitem starts with the ids of its grantee and its grantor.
CREATE OR REPLACE FUNCTION lazyrep_internal.map_privileges(privileges aclitem[], byte_map jsonb) RETURNS aclitem[]
LANGUAGE sql STABLE AS $$
    SELECT array_agg((lazyrep_internal.cast_to_array(lazyrep_internal.map_id_bytes(
        lazyrep_internal.map_id_bytes(bytes, 21, byte_map), 25, byte_map), privileges))[1] ORDER BY item_number)
    FROM unnest(privileges) WITH ORDINALITY items (item, item_number), lazyrep_internal.get_datum_bytes(ARRAY[item]) bytes
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_role_references(role_map jsonb) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    old_ids oid[] := lazyrep_internal.list_old_ids(role_map);
    catalog_id regclass;
    column_name text;
BEGIN
    FOR catalog_id, column_name IN
        SELECT attrelid, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid = 'aclitem[]'::regtype AND relkind = 'r' AND relnamespace = 'pg_catalog'::regnamespace
    LOOP
        EXECUTE format($sql$
            UPDATE %1$s SET %2$I = lazyrep_internal.map_privileges(%2$I, $1)
            WHERE CASE WHEN cardinality(%2$I) > 0
                THEN EXISTS (SELECT FROM aclexplode(%2$I) WHERE ARRAY[grantee, grantor] && $2) END$sql$,
            catalog_id, column_name)
        USING lazyrep_internal.encode_id_map(role_map), old_ids;
    END LOOP;
    UPDATE pg_shdepend SET refobjid = lazyrep_internal.map_id(refobjid, role_map)
    WHERE refclassid = 'pg_authid'::regclass AND refobjid = ANY (old_ids);
    UPDATE pg_shdescription SET objoid = lazyrep_internal.map_id(objoid, role_map)
    WHERE classoid = 'pg_authid'::regclass AND objoid = ANY (old_ids);
    -- The functions of prepare_runner and prepare_scanner.
    UPDATE pg_proc SET proname = regexp_replace(proname, '_as_\d+', '_as_' || proowner)
    WHERE pronamespace = 'lazyrep_private'::regnamespace AND proowner = ANY (lazyrep_internal.list_new_ids(role_map));
    UPDATE lazyrep_internal.assigned_role_keys SET role_id = lazyrep_internal.map_id(role_id, role_map)
    WHERE role_id = ANY (old_ids);
    -- This transaction has written their catalog rows, so record_origins adds them again, as facts of the log.
    PERFORM lazyrep_internal.record_origins();
    UPDATE lazyrep_internal.applied_shared_objects SET objects = lazyrep_internal.read_shared_objects();
END $$;
