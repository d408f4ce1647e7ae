-- The origin gives new objects their ids at the end of the command that creates them, so no later statement
-- sees another id.

-- Returns the first of id_count consecutive ids that no other call gets.
CREATE OR REPLACE FUNCTION lazyrep_internal.reserve_object_ids(id_count bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    -- Concurrent callers skip the same gap, so each skips only a part of it.
    max_skipped_count CONSTANT bigint := 100000;
    last_assigned_id bigint := (SELECT max(id) FROM lazyrep_internal.assigned_ids);
    first_id bigint;
BEGIN
    LOOP
        first_id := lazyrep_internal.call_agent(concat('object_ids ', id_count));
        EXIT WHEN first_id > coalesce(last_assigned_id, 0);
        -- The certifiers have lost draws, as after an accepted data loss.
        PERFORM lazyrep_internal.call_agent(
            concat('object_ids ', least(last_assigned_id - first_id + 1, max_skipped_count)));
    END LOOP;
    IF first_id + id_count > 4294967295 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'the cluster has used all object ids',
            HINT = 'Import the database into a new cluster.';
    END IF;
    RETURN first_id;
END $$;

-- The server compares even ids of enum values directly. So only a value of a new type gets one, and only if the
-- server has given it one: an extension's script can create a type, and then add a value before another.
CREATE OR REPLACE FUNCTION lazyrep_internal.needs_odd_id(value_id oid, objects lazyrep_internal.numbered_objects[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN value_id::bigint % 2 = 1 OR NOT EXISTS (
        SELECT FROM pg_enum JOIN unnest(objects) ON catalog_id = 'pg_type'::regclass AND object_id = enumtypid
        WHERE oid = value_id);
END $$;

DO $$
DECLARE
    obsolete regprocedure := to_regprocedure('lazyrep_internal.reserve_ids_for(lazyrep_internal.numbered_objects[], boolean)');
BEGIN
    IF obsolete IS NOT NULL THEN
        EXECUTE format('ALTER EXTENSION plpgsql DROP FUNCTION %1$s; DROP FUNCTION %1$s', obsolete);
    END IF;
END $$;

-- Reserves an id for each of objects, in their order.
CREATE OR REPLACE FUNCTION lazyrep_internal.reserve_ids_for(objects lazyrep_internal.numbered_objects[])
RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
    object lazyrep_internal.numbered_objects;
    next_id bigint;
    new_ids bigint[];
BEGIN
    LOOP
        next_id := lazyrep_internal.reserve_object_ids(
            (SELECT count(*) + count(*) FILTER (WHERE catalog_id = 'pg_enum'::regclass) FROM unnest(objects)));
        new_ids := '{}';
        FOREACH object IN ARRAY objects LOOP
            IF object.catalog_id = 'pg_enum'::regclass THEN
                next_id := next_id + ((next_id % 2 = 1) <> lazyrep_internal.needs_odd_id(object.object_id, objects))::integer;
            END IF;
            EXIT WHEN lazyrep_internal.has_object(object.catalog_id, next_id);
            new_ids := new_ids || next_id;
            next_id := next_id + 1;
        END LOOP;
        EXIT WHEN cardinality(new_ids) = cardinality(objects);
    END LOOP;
    RETURN new_ids;
END $$;

-- Returns id_maps without the tables that have only names and small numbers, such as PostGIS's spatial_ref_sys. An
-- integer could hold an id of this server's counter, but a script has no reason to store one there.
CREATE OR REPLACE FUNCTION lazyrep_internal.omit_plain_tables(id_maps jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_set(id_maps, '{pg_class}', (id_maps -> 'pg_class') - ARRAY(
        SELECT attrelid::text FROM pg_attribute
        WHERE attrelid = ANY (lazyrep_internal.list_old_ids(id_maps -> 'pg_class')) AND attnum > 0
        GROUP BY attrelid HAVING bool_and(atttypid = ANY ('{bool, int2, int4, text, varchar}'::regtype[]::oid[]))));
END $$;

-- Chooses the ids of the objects that the current command has created since the server's counter was at first_id.
-- Returns them by key for the replicas, and as id_maps for this transaction. Each is null if it would be empty.
CREATE OR REPLACE FUNCTION lazyrep_internal.choose_object_ids(
    command_tag text, first_id oid, OUT ids_by_key jsonb, OUT id_maps jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    objects lazyrep_internal.numbered_objects[] :=
        lazyrep_internal.list_created_objects(first_id, lazyrep_internal.take_oid(), true);
    new_ids bigint[];
BEGIN
    -- IndexPlanner rolls its index back.
    IF cardinality(objects) = 0 OR current_setting('lazyrep_internal.is_planning_index', true) = 'on' THEN
        RETURN;
    END IF;
    new_ids := lazyrep_internal.reserve_ids_for(objects);
    SELECT jsonb_object_agg(object_key, new_ids[ordinal]),
        lazyrep_internal.build_id_maps(array_agg(catalog_id), array_agg(object_id), array_agg(new_ids[ordinal]))
    INTO ids_by_key, id_maps FROM lazyrep_internal.list_object_keys(objects);
    IF command_tag ~ 'EXTENSION' AND lazyrep_internal.may_have_stored_ids(lazyrep_internal.omit_plain_tables(id_maps)) THEN
        ids_by_key := NULL;
        id_maps := NULL;
    ELSIF command_tag = 'ALTER TYPE' AND id_maps ? 'pg_enum' AND NOT lazyrep_internal.is_usable_enum_value(objects[1].object_id) THEN
        -- The server refuses any use of the value by its id. An index would keep a rolled-back one.
        id_maps := NULL;
    END IF;
END $$;

-- Since PostgreSQL 17, the transaction that has created an enum may use the values that it adds. The server
-- remembers that type by its old id, so it accepts them only after they have new ids too.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_usable_enum_value(value_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN current_setting('server_version_num')::integer >= 170000 AND EXISTS (
        SELECT FROM pg_enum JOIN pg_type t ON t.oid = enumtypid
        WHERE pg_enum.oid = value_id AND EXISTS (
            SELECT FROM lazyrep_internal.own_events WHERE kind = 'e' AND relation_id = t.oid));
END $$;

-- The updates of a catalog in this transaction, without those of renumber_own_objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.count_client_updates(catalog_id oid) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
DECLARE
    update_count bigint := pg_stat_get_xact_tuples_updated(catalog_id);
BEGIN
    IF update_count = 0 THEN
        RETURN 0;
    END IF;
    RETURN update_count - (SELECT coalesce(sum(convert_from(first_value, 'UTF8')::bigint), 0)
        FROM lazyrep_internal.own_events WHERE kind = 'c' AND relation_id = catalog_id);
END $$;

-- COPY FREEZE needs a table whose file is from the current subtransaction, which the server remembers by the old id.
-- TRUNCATE sets that mark again. It deletes the former files only at a commit, and the origin rolls a new table back,
-- so the table then returns to them. Without relhastriggers, TRUNCATE sees neither triggers nor foreign keys.
CREATE OR REPLACE FUNCTION lazyrep_internal.mark_file_as_new(table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    table_ids oid[] := ARRAY[table_id, (SELECT reltoastrelid FROM pg_class WHERE oid = table_id)];
    originals pg_class[] := ARRAY(SELECT c FROM pg_class c
        WHERE oid = ANY (table_ids || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (table_ids))));
BEGIN
    UPDATE pg_class SET relhastriggers = false WHERE oid = table_id AND relhastriggers;
    EXECUTE format('TRUNCATE ONLY %s', table_id);
    UPDATE pg_class c
    SET (relfilenode, relhastriggers, relpages, reltuples, relfrozenxid, relminmxid) = (original.relfilenode,
        original.relhastriggers, original.relpages, original.reltuples, original.relfrozenxid, original.relminmxid)
    FROM unnest(originals) original WHERE c.oid = original.oid;
END $$;

-- Applies id_maps in a client's transaction, inside a command whose event triggers ignore nested ones.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_own_objects(id_maps jsonb) RETURNS void
LANGUAGE plpgsql SET client_min_messages = error AS $$
DECLARE
    catalog_ids CONSTANT regclass[] := '{pg_namespace, pg_proc, pg_aggregate, pg_operator, pg_collation, pg_enum, pg_range,
        pg_cast, pg_ts_config, pg_ts_config_map, pg_ts_dict, pg_shdepend}';
    update_counts bigint[] := ARRAY(SELECT pg_stat_get_xact_tuples_updated(id) FROM unnest(catalog_ids) id);
    last_command_id bigint := (SELECT max(command_id) FROM lazyrep_internal.own_events WHERE kind = '(');
BEGIN
    PERFORM lazyrep_internal.renumber_objects(id_maps, true, '{}');
    DELETE FROM lazyrep_internal.events
    WHERE transaction_id = pg_current_xact_id() AND kind = 'G' AND cmin::text::bigint > last_command_id;
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
    SELECT 'c'::"char", id::oid, convert_to(difference::text, 'UTF8')
    FROM unnest(catalog_ids, update_counts) counts (id, earlier_count),
        LATERAL (SELECT pg_stat_get_xact_tuples_updated(id) - earlier_count) updates (difference)
    WHERE difference > 0
    UNION ALL SELECT 'e', oid, NULL FROM pg_type
    WHERE oid = ANY (lazyrep_internal.list_new_ids(id_maps -> 'pg_type')) AND typtype = 'e';
    PERFORM lazyrep_internal.mark_file_as_new(oid) FROM pg_class
    WHERE oid = ANY (lazyrep_internal.list_new_ids(id_maps -> 'pg_class')) AND relkind = 'r';
END $$;
