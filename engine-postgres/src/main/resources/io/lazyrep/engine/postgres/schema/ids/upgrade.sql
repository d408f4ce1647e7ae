-- Gives equal ids to the objects that formats 1 to 4 have left with those of each server. Until the first DDL of
-- format 5, such an object has an id from 2^29 to 2^30 that is derived from its current name. So replicas agree
-- whatever their versions were at the upgrade, and no log entry is needed. Enum values and most types
-- keep their ids, because stored values hold them, or caches that nothing invalidates.

-- Has a row from the first DDL, or renaming of a role, of format 5 on.
CREATE TABLE IF NOT EXISTS lazyrep_internal.completed_id_upgrades ();

CREATE OR REPLACE FUNCTION lazyrep_internal.complete_id_upgrade() RETURNS void LANGUAGE sql AS $$
    INSERT INTO lazyrep_internal.completed_id_upgrades
    SELECT WHERE NOT EXISTS (SELECT FROM lazyrep_internal.completed_id_upgrades)
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.derive_id(identity text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN (1 << 29) + ('x' || left(md5(identity), 8))::bit(32)::bigint % (1 << 29);

CREATE OR REPLACE FUNCTION lazyrep_internal.is_derived_id(id oid) RETURNS boolean
LANGUAGE sql IMMUTABLE RETURN id::bigint >> 29 = 1;

-- Returns the types among type_ids whose values can hold one of the id_types.
CREATE OR REPLACE FUNCTION lazyrep_internal.filter_types_holding(type_ids oid[], id_types regtype[]) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT type_id FROM unnest(type_ids) type_id WHERE EXISTS (
        SELECT FROM lazyrep_internal.expand_type(type_id) WHERE oid = ANY (id_types)));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.list_stored_types() RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT DISTINCT atttypid FROM pg_attribute
        WHERE attnum > 0 AND attrelid IN (SELECT oid FROM lazyrep_internal.user_relations WHERE relkind IN ('r', 'm', 'i')));
END $$;

-- Whether a row or a constant can hold a value of one of id_types, which replace_ids does not change.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_hold_ids(id_types regtype[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN lazyrep_internal.has_id_constant(id_types, false) OR lazyrep_internal.filter_types_holding(
        lazyrep_internal.list_stored_types() || ARRAY(
            SELECT oid FROM pg_type WHERE typnamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)
                AND (typtype IN ('d', 'r') OR (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')),
        id_types) <> '{}';
END $$;

-- The roles of the log. On an attached server, an old role can be a local one, with sessions and objects in other databases.
CREATE OR REPLACE VIEW lazyrep_internal.old_roles AS
    SELECT tableoid::regclass AS catalog_id, oid AS object_id, rolname FROM pg_authid
    WHERE oid >= 16384 AND EXISTS (TABLE lazyrep_internal.adopts_old_roles)
        AND (oid IN (SELECT role_id FROM lazyrep_internal.assigned_role_keys) OR lazyrep_internal.is_own_row(tableoid, ctid, xmin))
        AND oid NOT IN (SELECT id FROM lazyrep_internal.assigned_ids UNION ALL SELECT datdba FROM pg_database
            UNION ALL SELECT role_id FROM lazyrep_internal.role_origins WHERE is_local
            UNION ALL SELECT refobjid FROM pg_shdepend JOIN pg_database d ON d.oid = dbid WHERE datname <> current_database());

-- The enums and their array types that no stored array, domain or range uses. Their rows hold only the ids of values.
CREATE OR REPLACE VIEW lazyrep_internal.scalar_enum_types AS
    SELECT unnest(ARRAY[oid, typarray]) AS type_id FROM pg_type t
    WHERE typtype = 'e' AND NOT EXISTS (
            SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[t.oid, typarray])
                AND objid <> typarray
                AND (classid = 'pg_type'::regclass OR (classid = 'pg_class'::regclass AND refobjid = typarray)) OFFSET 0)
        -- The statistics of an expression store its values.
        AND NOT EXISTS (
            SELECT FROM (SELECT indexprs FROM pg_index UNION ALL SELECT stxexprs FROM pg_statistic_ext) trees (tree)
            WHERE tree::text ~ format('\m%s\M', typarray));

-- The routines and operators whose ids the server can keep in the caches of operator classes and types.
CREATE OR REPLACE VIEW lazyrep_internal.cached_code AS
    SELECT amproc::oid AS object_id FROM pg_amproc
    UNION SELECT unnest(ARRAY[amopopr, oprcode::oid]) FROM pg_amop JOIN pg_operator o ON o.oid = amopopr
    UNION SELECT unnest(ARRAY[rngcanonical, rngsubdiff]::oid[]) FROM pg_range;

-- The objects without an id from the log whose ids no stored value can hold, each with its derived id.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_derived_ids()
RETURNS TABLE (catalog_id regclass, object_id oid, derived_id bigint) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    stored_type_ids oid[] := lazyrep_internal.list_stored_types();
    stores_relations boolean := lazyrep_internal.filter_types_holding(stored_type_ids, '{regclass, regnamespace}') <> '{}';
    stores_types boolean := lazyrep_internal.filter_types_holding(stored_type_ids, '{regtype}') <> '{}';
    stores_oids boolean := lazyrep_internal.filter_types_holding(stored_type_ids, '{oid}') <> '{}';
    stores_code boolean := stores_oids OR lazyrep_internal.may_hold_ids('{regproc, regprocedure, regoper, regoperator}');
    stores_roles boolean := stores_oids OR lazyrep_internal.may_hold_ids('{regrole, aclitem}');
    enum_type_ids oid[] := ARRAY(SELECT type_id FROM lazyrep_internal.scalar_enum_types WHERE NOT (stores_oids OR stores_types));
BEGIN
    RETURN QUERY
    WITH unused_row_types AS MATERIALIZED (
        SELECT unnest(ARRAY[oid, typarray]) AS type_id FROM pg_type t
        WHERE oid >= 16384 AND typrelid <> 0 AND NOT stores_types AND NOT EXISTS (
            SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[t.oid, typarray])
                AND deptype <> 'i' AND classid <> 'pg_rewrite'::regclass AND classid <> 'pg_proc'::regclass OFFSET 0)
    ), objects AS MATERIALIZED (
        SELECT catalog_id, object_id, CASE WHEN catalog_id = 'pg_trigger'::regclass
            THEN lazyrep_internal.identify_object(catalog_id, object_id)
            -- A backend keeps the operators of a dropped type, so an enum must not get the id of a row type.
            ELSE concat_ws(' ', catalog_id, CASE WHEN object_id = ANY (enum_type_ids) THEN 'enum' END,
                (pg_identify_object(catalog_id, object_id, 0)).identity) END AS identity
        FROM lazyrep_internal.replicated_objects
        WHERE object_id >= 16384 AND NOT EXISTS (SELECT FROM lazyrep_internal.assigned_ids WHERE id = object_id::bigint)
            AND CASE catalog_id
                WHEN 'pg_class'::regclass THEN NOT stores_relations AND NOT lazyrep_internal.is_pending_index(object_id)
                WHEN 'pg_namespace'::regclass THEN NOT stores_relations
                WHEN 'pg_type'::regclass THEN object_id IN (TABLE unused_row_types) OR object_id = ANY (enum_type_ids)
                WHEN 'pg_proc'::regclass THEN NOT stores_code AND object_id NOT IN (TABLE lazyrep_internal.cached_code)
                WHEN 'pg_operator'::regclass THEN NOT stores_code AND object_id NOT IN (TABLE lazyrep_internal.cached_code)
                ELSE catalog_id = ANY ('{pg_constraint, pg_trigger, pg_rewrite, pg_policy, pg_statistic_ext}'::regclass[]) END
        UNION ALL SELECT catalog_id, object_id, 'pg_authid ' || rolname FROM lazyrep_internal.old_roles WHERE NOT stores_roles)
    -- The rank separates the names whose hashes collide.
    SELECT catalog_id, object_id, lazyrep_internal.derive_id(concat(identity, nullif(row_number() OVER (
        PARTITION BY lazyrep_internal.derive_id(identity) ORDER BY identity COLLATE "C"), 1)))
    FROM objects;
END $$;

-- Moves each object that lacks its derived id. With to_local_ids, only those that occupy another derived id move,
-- to an id from the server's counter.
CREATE OR REPLACE FUNCTION lazyrep_internal.move_old_objects(to_local_ids boolean, has_clients boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    id_maps jsonb;
    changed_ids oid[];
BEGIN
    WITH moves AS MATERIALIZED (
        SELECT DISTINCT ON (derived_id) catalog_id, object_id,
            CASE WHEN to_local_ids THEN lazyrep_internal.take_oid() ELSE derived_id END AS new_id
        FROM lazyrep_internal.list_derived_ids()
        WHERE object_id::bigint <> derived_id AND (lazyrep_internal.is_derived_id(object_id) OR NOT to_local_ids))
    SELECT lazyrep_internal.build_id_maps(array_agg(catalog_id), array_agg(object_id), array_agg(new_id)) INTO id_maps
    FROM moves WHERE NOT lazyrep_internal.has_object(catalog_id, new_id);
    IF id_maps IS NULL THEN
        RETURN;
    ELSIF has_clients THEN
        PERFORM lazyrep_internal.lock_renumbered_relations(lazyrep_internal.list_old_ids(id_maps -> 'pg_class'));
    END IF;
    changed_ids := lazyrep_internal.replace_ids(id_maps, false, lazyrep_internal.filter_types_holding(
        ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384), '{regclass, regnamespace, regtype}'));
    IF has_clients THEN
        PERFORM lazyrep_internal.lock_renumbered_relations(changed_ids);
    END IF;
    PERFORM lazyrep_internal.renumber_element_types(id_maps -> 'pg_type');
    PERFORM lazyrep_internal.renumber_role_references(id_maps -> 'pg_authid');
END $$;

-- Follows a start of the engine, where it needs no locks, and each schema change. A failure changes no id.
CREATE OR REPLACE FUNCTION lazyrep_internal.derive_old_ids(has_clients boolean) RETURNS void
LANGUAGE plpgsql @OUTPUT_SETTINGS@ SET enable_seqscan = on SET enable_bitmapscan = on AS $$
DECLARE
    context text;
BEGIN
    IF EXISTS (SELECT FROM lazyrep_internal.completed_id_upgrades) THEN
        RETURN;
    END IF;
    BEGIN
        PERFORM lazyrep_internal.move_old_objects(true, has_clients);
        PERFORM lazyrep_internal.move_old_objects(false, has_clients);
    EXCEPTION WHEN OTHERS THEN
        GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
        IF SQLSTATE <> '53200' AND lazyrep_internal.is_server_error(SQLSTATE, context) THEN
            RAISE;
        END IF;
        RAISE WARNING 'the objects of an earlier release keep the ids of this server: %', SQLERRM;
    END;
END $$;

-- Follows the commit of a start's renumbering, which locks nothing. Autovacuum can still work on a table under
-- its old id, where the locks of clients would not exclude it, and can have stored statistics for that id.
CREATE OR REPLACE FUNCTION lazyrep_internal.stop_outdated_vacuums() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM lazyrep_internal.completed_id_upgrades)
        AND EXISTS (SELECT FROM lazyrep_internal.numbered_objects WHERE lazyrep_internal.is_derived_id(object_id))
    THEN
        PERFORM lazyrep_pg_terminate_backend(pid, 10000) FROM pg_stat_get_activity(NULL)
        WHERE backend_type = 'autovacuum worker';
        DELETE FROM pg_statistic WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = starelid)
            OR substr(lazyrep_internal.get_datum_bytes(stavalues1), 9, 4) NOT IN (SELECT lazyrep_internal.encode_id(oid) FROM pg_type);
        DELETE FROM pg_statistic_ext_data WHERE NOT EXISTS (SELECT FROM pg_statistic_ext WHERE oid = stxoid);
    END IF;
END $$;

-- The committed form of renumber_relations.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_old_objects(
    relation_ids regclass[], schema_ids regnamespace[], first_id bigint)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    table_ids oid[] := ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = ANY (relation_ids));
    objects lazyrep_internal.numbered_objects[] := ARRAY(
        SELECT o FROM lazyrep_internal.numbered_objects o JOIN (
            SELECT 'pg_class'::regclass, * FROM unnest(relation_ids::oid[]) WITH ORDINALITY
            UNION ALL SELECT 'pg_namespace', * FROM unnest(schema_ids::oid[]) WITH ORDINALITY
        ) requested (catalog_id, object_id, ordinal) USING (catalog_id, object_id)
        ORDER BY catalog_id, ordinal);
BEGIN
    PERFORM lazyrep_internal.drop_affected_indexes(ARRAY(SELECT indexrelid FROM lazyrep_internal.list_pending_indexes()));
    PERFORM lazyrep_internal.lock_renumbered_relations(relation_ids::oid[] || table_ids);
    DELETE FROM pg_depend WHERE ctid IN (SELECT row_id FROM lazyrep_internal.index_marks WHERE index_id = ANY (relation_ids));
    PERFORM lazyrep_internal.renumber_objects(lazyrep_internal.take_consecutive_ids(objects, first_id), false,
        lazyrep_internal.filter_types_holding(ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384), '{regclass, regnamespace}'));
END $$;

-- For the relations and schemas that the upgrade has omitted, because a column could hold their ids.
CREATE OR REPLACE PROCEDURE lazyrep_internal.renumber_relations()
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ SET session_replication_role = replica AS $$
DECLARE
    stored_relation_ids oid[] := ARRAY(SELECT oid FROM lazyrep_internal.user_relations WHERE relkind IN ('r', 'm', 'i'));
    referencing_type_ids oid[] :=
        lazyrep_internal.filter_types_holding(lazyrep_internal.list_stored_types(), '{regclass, regnamespace}');
    -- Each takes up to two locks.
    max_object_count CONSTANT integer := 500;
    object_count bigint;
    statement text;
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    IF NOT (SELECT pg_has_role(session_user, datdba, 'MEMBER') FROM pg_database WHERE datname = current_database()) THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of database %s', current_database());
    END IF;
    SELECT format('SELECT lazyrep_internal.renumber_old_objects(%L, %L, %L)',
        array_agg(object_id::regclass ORDER BY object_id) FILTER (WHERE catalog_id = 'pg_class'::regclass),
        array_agg(object_id::regnamespace ORDER BY object_id) FILTER (WHERE catalog_id = 'pg_namespace'::regclass),
        lazyrep_internal.reserve_object_ids(count(*))), max(total_count)
    INTO statement, object_count
    FROM (
        SELECT catalog_id, object_id, count(*) OVER () AS total_count FROM lazyrep_internal.numbered_objects
        WHERE object_id >= 16384 AND NOT EXISTS (SELECT FROM lazyrep_internal.assigned_ids WHERE id = object_id::bigint)
            AND NOT lazyrep_internal.is_derived_id(object_id)
            AND CASE catalog_id WHEN 'pg_class'::regclass THEN NOT lazyrep_internal.is_pending_index(object_id)
                ELSE catalog_id = 'pg_namespace'::regclass END
        ORDER BY object_id LIMIT max_object_count) objects
    HAVING count(*) > 0;
    IF statement IS NULL THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('column %I of %s can hold the ids that would change', attname, attrelid::regclass),
        'Change its type to text before the call, and back afterwards.')
    FROM pg_attribute WHERE attrelid = ANY (stored_relation_ids) AND atttypid = ANY (referencing_type_ids);
    PERFORM lazyrep_internal.record_table_names();
    PERFORM lazyrep_internal.record_agent_statement(statement);
    INSERT INTO lazyrep_internal.events (kind) VALUES ('G');
    -- The trial compares the stored expressions that each side has written.
    EXECUTE statement;
    IF object_count > max_object_count THEN
        RAISE WARNING '% relations and schemas remain', object_count - max_object_count USING HINT = 'Repeat the call.';
    END IF;
END $$;
