-- Replicas repeat DDL without the session's temporary objects. A name of one would denote the permanent
-- object that it hides, so a trial would succeed with another result.

-- The relations and types of this session's temporary schema.
CREATE OR REPLACE VIEW lazyrep_internal.temporary_objects (class_id, object_id, object_name) AS
    SELECT tableoid, oid, relname FROM pg_class WHERE relnamespace = pg_my_temp_schema()
    UNION ALL SELECT tableoid, oid, typname FROM pg_type WHERE typnamespace = pg_my_temp_schema();

-- Follows GRANT or REVOKE, which report no objects. Returns for each object whose privileges the
-- command after start_id has written whether it is temporary.
CREATE OR REPLACE FUNCTION lazyrep_internal.classify_granted_objects(start_id bigint)
RETURNS SETOF boolean LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    IF pg_my_temp_schema() <> 0 THEN
        RETURN QUERY SELECT schema_id = pg_my_temp_schema() FROM (
            SELECT tableoid, ctid, xmin, cmin, relnamespace FROM pg_class
            UNION ALL SELECT a.tableoid, a.ctid, a.xmin, a.cmin, relnamespace
                FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid
            UNION ALL SELECT tableoid, ctid, xmin, cmin, typnamespace FROM pg_type
            UNION ALL SELECT tableoid, ctid, xmin, cmin, pronamespace FROM pg_proc
        ) objects (table_id, row_id, row_xmin, command_id, schema_id)
        WHERE lazyrep_internal.is_own_row(table_id, row_id, row_xmin) AND command_id::text::bigint > start_id;
    END IF;
    IF NOT FOUND THEN
        RETURN NEXT false;
    END IF;
END $$;

-- Whether the text can contain the name without a schema. The server truncates a long identifier.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_unqualified_name(source text, object_name text)
RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN source ~* 'u&["'']' OR source ~* concat('(?<![\w.])(?<!\.")',
    regexp_replace(replace(object_name, '"', '""'), '\W', '\\\&', 'g'),
    CASE WHEN octet_length(object_name) < 60 THEN '(?!\w)' END);

-- Refuses the command after start_id, which has changed permanent objects, if it can have resolved a
-- name to a temporary object. The listed commands record that in pg_depend, except for LIKE and %TYPE.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_temporary_names(
    command_tag text, start_id bigint, source text)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    IF pg_my_temp_schema() = 0 THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('the statement can refer to the temporary object %I, which hides a permanent one', object_name),
        'Add the schema to the name of the permanent object, or rename the temporary one.')
    FROM lazyrep_internal.temporary_objects
    WHERE CASE
        WHEN NOT EXISTS (SELECT FROM pg_class WHERE relname = object_name AND relpersistence <> 't'
            UNION ALL SELECT FROM pg_type WHERE typname = object_name AND typnamespace <> pg_my_temp_schema()
                AND NOT pg_is_other_temp_schema(typnamespace))
        THEN false
        WHEN command_tag IN ('CREATE TABLE AS', 'SELECT INTO') OR (source !~* '%.*\mtype\M'
            AND (command_tag <> 'CREATE TABLE' OR source !~* '\mlike\M')
            AND command_tag ~ '^(CREATE (TABLE|INDEX|VIEW|SEQUENCE|TRIGGER|FUNCTION|PROCEDURE)|ALTER TABLE|COMMENT)$')
        THEN EXISTS (SELECT FROM pg_depend WHERE refclassid = class_id AND refobjid = object_id
            AND lazyrep_internal.is_own_row(tableoid, ctid, xmin) AND cmin::text::bigint > start_id)
        ELSE lazyrep_internal.has_unqualified_name(source, object_name) END;
END $$;
