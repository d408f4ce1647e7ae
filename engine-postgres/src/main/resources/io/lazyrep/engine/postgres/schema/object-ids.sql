-- Gives each type, and each relation other than an index, the same object id on all replicas. Clients
-- cache these ids and use them as lock keys, but a server takes them from a counter that its temporary
-- objects, rollbacks and TOAST values advance too. The ids are from 2^30 to about 2^31, far from that counter.

-- Has a row once the log, or an import, has assigned ids. Until then they are derived from names.
CREATE TABLE IF NOT EXISTS lazyrep_internal.id_assignment_marker ();

-- Identifies a type on all replicas. A backend never refreshes the base type of a domain or a range, nor
-- the type of an operator class. So a key starts with that of the base type, and a derived id changes
-- with the base type's. The key of an extension's own type omits the schema, and never changes.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_type_key(type_id oid) RETURNS text[]
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN (
        SELECT CASE WHEN typsubscript = 'array_subscript_handler'::regproc
                THEN lazyrep_internal.get_type_key(typelem) || '[]'::text
            WHEN typtype = 'b' THEN ARRAY[format('%L %L', typname, (SELECT prosrc FROM pg_proc WHERE oid = typinput))]
            ELSE lazyrep_internal.get_type_key(CASE typtype WHEN 'd' THEN typbasetype
                    WHEN 'r' THEN (SELECT rngsubtype FROM pg_range WHERE rngtypid = type_id)
                    WHEN 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = type_id) END)
                || format('type %L.%L', (SELECT nspname FROM pg_namespace WHERE oid = typnamespace), typname) END
        FROM pg_type WHERE oid = type_id);
END $$;

CREATE OR REPLACE VIEW lazyrep_internal.numbered_objects AS
    SELECT c.oid AS object_id, true AS is_relation, c.xmin AS row_xmin,
        ARRAY[format('relation %L.%L', nspname, relname)] COLLATE "C" AS object_key
    FROM pg_class c JOIN lazyrep_internal.user_schemas n ON n.oid = relnamespace WHERE relkind NOT IN ('i', 'I')
    UNION ALL
    SELECT t.oid, false, t.xmin, lazyrep_internal.get_type_key(t.oid) COLLATE "C"
    FROM pg_type t JOIN lazyrep_internal.user_schemas n ON n.oid = typnamespace;

-- Maps any number into the range of ids, with a margin for the ids that follow it.
CREATE OR REPLACE FUNCTION lazyrep_internal.compute_object_id(number bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN (1 << 30) + number % 1000000000;

-- The setting of a DDL step from which replicas number its objects. Any value gives equal ids. With
-- the time, ids usually rise, and that of a dropped object is not used again.
CREATE OR REPLACE FUNCTION lazyrep_internal.propose_object_ids() RETURNS jsonb LANGUAGE sql
RETURN jsonb_build_object('lazyrep_internal.first_object_id',
    lazyrep_internal.compute_object_id((extract(epoch FROM clock_timestamp()) * 1000)::bigint)::text);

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
    WHILE EXISTS (SELECT FROM pg_class WHERE oid = minimum_id::oid)
        OR EXISTS (SELECT FROM pg_type WHERE oid = minimum_id::oid)
    LOOP
        minimum_id := minimum_id + 1;
    END LOOP;
    RETURN minimum_id;
END $$;

-- Formats 1 to 3 logged no ids. Their objects get ids that depend only on the current names, so that
-- replicas agree whichever version they were upgraded or restored at. Each call renumbers as many objects
-- as the lock table allows, and returns whether it has found any. new_ids are those of the last statement.
CREATE OR REPLACE FUNCTION lazyrep_internal.derive_object_ids(new_ids oid[]) RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    batch_size integer :=
        current_setting('max_locks_per_transaction')::integer * current_setting('max_connections')::integer / 8;
    batch record;
BEGIN
    IF EXISTS (SELECT FROM lazyrep_internal.id_assignment_marker) THEN
        RETURN false;
    END IF;
    WITH hashed AS (
        SELECT *, row_number() OVER (ORDER BY hash, object_key) AS rank
        FROM lazyrep_internal.numbered_objects, lazyrep_internal.compute_object_id(
            ('x' || encode(sha256(convert_to(object_key::text, 'UTF8')), 'hex'))::bit(60)::bigint) hash
    ), targets AS (
        -- Objects with equal hashes get consecutive ids.
        SELECT *, rank + max(hash - rank) OVER (ORDER BY rank) AS target_id FROM hashed
    ), moves AS (
        SELECT *, lazyrep_internal.find_unused_id(target_id) = target_id AS is_unused
        FROM targets WHERE object_id::bigint <> target_id)
    SELECT coalesce(jsonb_object_agg(object_id, target_id) FILTER (WHERE is_relation), '{}') AS relation_map,
        coalesce(jsonb_object_agg(object_id, target_id) FILTER (WHERE NOT is_relation), '{}') AS type_map,
        bool_and(object_id = ANY (new_ids)) AS are_new
    INTO batch
    FROM (SELECT * FROM moves WHERE is_unused ORDER BY object_key[1] FETCH FIRST (batch_size) ROWS WITH TIES) possible_moves;
    IF batch.are_new IS NOT NULL THEN
        PERFORM lazyrep_internal.renumber_objects(batch.relation_map, batch.type_map, batch.are_new);
    END IF;
    RETURN batch.are_new IS NOT NULL;
END $$;

-- Follows a start of the engine. An interrupted call can be repeated.
CREATE OR REPLACE PROCEDURE lazyrep_internal.upgrade_object_ids() LANGUAGE plpgsql AS $$
BEGIN
    WHILE lazyrep_internal.derive_object_ids('{}') LOOP
        COMMIT;
    END LOOP;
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
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_object_ids(settings jsonb, first_id oid, last_id oid)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    next_id bigint := settings ->> 'lazyrep_internal.first_object_id';
    object record;
    relation_map jsonb := '{}';
    type_map jsonb := '{}';
BEGIN
    PERFORM lazyrep_internal.renumber_added_enum_values(first_id, last_id);
    IF next_id IS NULL THEN
        WHILE lazyrep_internal.derive_object_ids(
            ARRAY(SELECT object_id FROM lazyrep_internal.list_new_objects(first_id, last_id)))
        LOOP
        END LOOP;
        RETURN;
    END IF;
    INSERT INTO lazyrep_internal.id_assignment_marker
    SELECT WHERE NOT EXISTS (SELECT FROM lazyrep_internal.id_assignment_marker);
    FOR object IN SELECT * FROM lazyrep_internal.list_new_objects(first_id, last_id) ORDER BY object_key LOOP
        next_id := lazyrep_internal.find_unused_id(next_id);
        IF object.is_relation THEN
            relation_map := relation_map || jsonb_build_object(object.object_id, next_id);
        ELSE
            type_map := type_map || jsonb_build_object(object.object_id, next_id);
        END IF;
        next_id := next_id + 1;
    END LOOP;
    IF FOUND THEN
        PERFORM lazyrep_internal.renumber_objects(relation_map, type_map, true);
    END IF;
END $$;
