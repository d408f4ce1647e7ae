-- Gives the ids of the cluster to the relations and schemas that still have those of each server: the ones
-- from before format 4, and the indexes that were built concurrently. That needs exclusive locks, so a client
-- asks for it. Types keep their ids, because stored arrays and composite values hold them.

-- Returns the types among type_ids whose values can hold the id of a relation or a schema.
CREATE OR REPLACE FUNCTION lazyrep_internal.filter_referencing_types(type_ids oid[]) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT type_id FROM unnest(type_ids) type_id WHERE EXISTS (
        SELECT FROM lazyrep_internal.expand_type(type_id) WHERE oid IN ('regclass'::regtype, 'regnamespace'::regtype)));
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
    PERFORM lazyrep_internal.renumber_objects(lazyrep_internal.take_consecutive_ids(objects, first_id), false,
        lazyrep_internal.filter_referencing_types(ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384)));
END $$;

CREATE OR REPLACE PROCEDURE lazyrep_internal.renumber_relations()
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ SET session_replication_role = replica AS $$
DECLARE
    stored_relation_ids oid[] := ARRAY(SELECT oid FROM lazyrep_internal.user_relations WHERE relkind IN ('r', 'm', 'i'));
    referencing_type_ids oid[] := lazyrep_internal.filter_referencing_types(ARRAY(
        SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = ANY (stored_relation_ids)));
    statement text;
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    IF NOT (SELECT pg_has_role(session_user, datdba, 'MEMBER') FROM pg_database WHERE datname = current_database()) THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of database %s', current_database());
    END IF;
    SELECT format('SELECT lazyrep_internal.renumber_old_objects(%L, %L, %L)',
        array_agg(object_id::regclass ORDER BY object_id) FILTER (WHERE catalog_id = 'pg_class'::regclass),
        array_agg(object_id::regnamespace ORDER BY object_id) FILTER (WHERE catalog_id = 'pg_namespace'::regclass),
        lazyrep_internal.reserve_object_ids(count(*)))
    INTO statement
    FROM lazyrep_internal.numbered_objects
    WHERE object_id >= 16384 AND NOT EXISTS (SELECT FROM lazyrep_internal.assigned_ids WHERE id = object_id::bigint)
        AND CASE catalog_id WHEN 'pg_class'::regclass THEN NOT lazyrep_internal.is_pending_index(object_id)
            ELSE catalog_id = 'pg_namespace'::regclass END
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
END $$;
