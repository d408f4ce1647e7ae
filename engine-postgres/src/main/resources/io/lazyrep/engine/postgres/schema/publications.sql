-- Publications are PostgreSQL's own objects, and replicate like other DDL. The change stream decodes the rows
-- of a past version, so the applier keeps the past definitions of tables. See journal/change-stream.md.

-- The definitions since the first publication. One is valid from the point where the schema change with version
-- has run ddl_count commands. The version is null until its commit, and the definition after a drop.
-- SchemaHistory.java reads the definitions. The row with the key 'horizon' has the first version that is complete.
CREATE TABLE IF NOT EXISTS lazyrep_internal.definition_history (
    version     bigint,
    ddl_count   integer NOT NULL,
    object_key  text NOT NULL,
    definition  text[],
    record_time timestamptz NOT NULL DEFAULT clock_timestamp()
);
CREATE INDEX IF NOT EXISTS definition_history_key ON lazyrep_internal.definition_history (object_key, version, ddl_count);
CREATE INDEX IF NOT EXISTS definition_history_version ON lazyrep_internal.definition_history (version);

-- The key of a table whose updates the log has without their old rows, as in TableBuilder.identifiesRows, or null.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_row_key(table_id oid) RETURNS smallint[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT indkey[0:indnkeyatts - 1] FROM pg_index
        WHERE indrelid = table_id AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL
            AND indnkeyatts = (SELECT count(*) FROM unnest(indkey[0:indnkeyatts - 1]) number
                JOIN pg_attribute ON attrelid = table_id AND attnum = number WHERE attnotnull)
        ORDER BY indisprimary DESC, indkey::text LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.find_base_type(type_id oid) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT CASE WHEN typtype = 'd' THEN lazyrep_internal.find_base_type(typbasetype) ELSE oid END
        FROM pg_type WHERE oid = type_id);
END $$;

-- It locks no table. A materialized view is a table with a rule while its rows are applied.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_tables(table_ids oid[])
RETURNS TABLE (object_key text, definition text[]) LANGUAGE sql STABLE AS $$
    WITH types AS MATERIALIZED (
        SELECT type_id, lazyrep_internal.has_portable_binary_form(type_id) AS is_binary,
            ARRAY[format_type(type_id, -1), nspname, typname] AS names
        FROM (SELECT DISTINCT atttypid FROM pg_attribute
            WHERE attrelid = ANY (table_ids) AND attnum > 0 AND NOT attisdropped) used (type_id),
            LATERAL (SELECT nspname::text, typname::text FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace
                WHERE pg_type.oid = (SELECT lazyrep_internal.find_base_type(type_id))) base)
    SELECT 'table ' || c.oid,
        ARRAY[c.oid::text, nspname, relname,
            CASE WHEN EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND rulename = '_RETURN') THEN 'm'
                ELSE relkind::text END,
            coalesce((SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid AND relispartition), 0)::text,
            CASE WHEN relreplident = 'f' AND key_numbers IS NOT NULL THEN 'i' ELSE relreplident::text END,
            (SELECT count(*) > 1 FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
                AND indisvalid)::text,
            has_text_images::text, column_count::text]
        || ARRAY(SELECT unnest(column_fields))
        || ARRAY(SELECT unnest(ARRAY[pubname::text, coalesce(array_to_string(prattrs, ' '), '')])
            FROM (SELECT * FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                WHERE prrelid = c.oid ORDER BY pubname) listings)
    FROM pg_class c JOIN lazyrep_internal.user_schemas n ON n.oid = relnamespace,
        LATERAL (SELECT CASE WHEN relreplident = 'f' THEN lazyrep_internal.find_row_key(c.oid)
            ELSE (SELECT indkey[0:indnkeyatts - 1] FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indimmediate
                AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END) END
            OFFSET 0) identity (key_numbers),
        LATERAL (SELECT count(*), bool_or(NOT is_binary) IS TRUE, array_agg(
                ARRAY[attnum::text, attname, atttypid::text, atttypmod::text, attgenerated::text,
                    coalesce(attnum = ANY (key_numbers), relreplident = 'f')::text] || names ORDER BY attnum)
            FROM pg_attribute JOIN types ON type_id = atttypid
            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) columns (column_count, has_text_images, column_fields)
    WHERE c.oid = ANY (table_ids) AND c.oid >= 16384 AND relkind IN ('r', 'p', 'm')
$$;

-- Runs in the applier's transaction before the rows that follow DDL, and after the last step.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_definitions(command_count integer, is_confined boolean)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = on SET plan_cache_mode = force_custom_plan AS $$
DECLARE
    has_publications boolean := EXISTS (SELECT FROM pg_publication);
    table_ids oid[];
BEGIN
    IF NOT has_publications AND (is_confined OR NOT EXISTS (SELECT FROM lazyrep_internal.definition_history)) THEN
        RETURN;
    END IF;
    table_ids := CASE WHEN is_confined THEN lazyrep_internal.list_own_changed_relations()
        ELSE ARRAY(SELECT oid FROM pg_class WHERE has_publications AND oid >= 16384 AND relkind IN ('r', 'p', 'm')) END;
    DELETE FROM lazyrep_internal.definition_history WHERE version IS NULL AND ddl_count = command_count;
    INSERT INTO lazyrep_internal.definition_history (ddl_count, object_key, definition)
    SELECT command_count, object_key, later.definition
    FROM (
        SELECT DISTINCT ON (object_key) object_key, definition FROM lazyrep_internal.definition_history
        WHERE NOT is_confined OR object_key = ANY (ARRAY(SELECT 'table ' || id FROM unnest(table_ids) id))
        ORDER BY object_key DESC, version DESC, ddl_count DESC) earlier
    FULL JOIN (
        SELECT * FROM lazyrep_internal.describe_tables(table_ids)
        UNION ALL SELECT 'publication ' || pubname, ARRAY[pubname::text, puballtables::text, pubviaroot::text,
            pubtruncate::text, coalesce(to_jsonb(p) ->> 'pubgencols' = 's', false)::text]
        FROM pg_publication p WHERE NOT is_confined) later USING (object_key)
    WHERE later.definition IS DISTINCT FROM earlier.definition;
END $$;

-- Precedes the commit of a schema change. It deletes what was replaced 30 days ago, which exceeds the highest
-- value of dispatcher.slot_retention_ms.
CREATE OR REPLACE FUNCTION lazyrep_internal.commit_definitions(new_version bigint) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    horizon bigint;
BEGIN
    UPDATE lazyrep_internal.definition_history SET version = new_version WHERE version IS NULL;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    horizon := (SELECT version FROM lazyrep_internal.definition_history
        WHERE record_time < clock_timestamp() - interval '30 days' ORDER BY version DESC LIMIT 1);
    IF horizon IS NOT NULL THEN
        DELETE FROM lazyrep_internal.definition_history h
        WHERE version <= horizon AND (definition IS NULL OR EXISTS (
            SELECT FROM lazyrep_internal.definition_history later
            WHERE later.object_key = h.object_key AND later.version <= horizon
                AND (later.version, later.ddl_count) > (h.version, h.ddl_count)));
        INSERT INTO lazyrep_internal.definition_history (version, ddl_count, object_key, record_time)
        VALUES (horizon, 0, 'horizon', '-infinity');
    END IF;
END $$;

-- Refuses what the change stream cannot deliver as PostgreSQL would.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_publications() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_publication) THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('publication %I must publish insert, update and delete, because an update can be logged as a deletion and an insertion', pubname),
        'Filter the operations in the consumer.')
    FROM pg_publication WHERE NOT (pubinsert AND pubupdate AND pubdelete);

    PERFORM lazyrep_internal.refuse(format('the row filter of table %s is not supported', prrelid::regclass),
        'Filter the rows in the consumer, or publish single partitions.')
    FROM pg_publication_rel WHERE prqual IS NOT NULL;

    PERFORM lazyrep_internal.refuse(
        format('the published table %s has a key and REPLICA IDENTITY FULL, but the log lacks the old rows of its updates', oid::regclass),
        'Use REPLICA IDENTITY DEFAULT or USING INDEX.')
    FROM (SELECT oid FROM pg_class JOIN lazyrep_internal.user_relations USING (oid)
        WHERE relreplident = 'f' AND pg_class.relkind = 'r' OFFSET 0) full_tables
    WHERE lazyrep_internal.find_row_key(oid) IS NOT NULL
        AND (EXISTS (SELECT FROM pg_publication WHERE puballtables) OR EXISTS (SELECT FROM pg_publication_rel
            WHERE prrelid = full_tables.oid OR prrelid IN (SELECT pg_partition_ancestors(full_tables.oid))));
END $$;

-- The tables without a replica identity that this transaction has published. The stream could not name the rows that an
-- older transaction updates or deletes in them.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_published_keyless_tables() RETURNS SETOF oid
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    has_all_tables boolean := EXISTS (
        SELECT FROM pg_publication WHERE puballtables AND lazyrep_internal.is_own_row(tableoid, ctid, xmin));
    listed_ids oid[] := ARRAY(SELECT prrelid FROM pg_publication_rel WHERE lazyrep_internal.is_own_row(tableoid, ctid, xmin));
BEGIN
    IF NOT has_all_tables AND listed_ids = '{}' THEN
        RETURN;
    END IF;
    RETURN QUERY SELECT c.oid FROM pg_class c JOIN lazyrep_internal.user_schemas n ON n.oid = relnamespace
    WHERE relkind = 'r' AND relreplident <> 'f'
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisvalid AND indimmediate
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
        AND (has_all_tables OR c.oid = ANY (listed_ids)
            OR (relispartition AND listed_ids && ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid))));
END $$;

-- The server refuses an update or deletion in a published table without a replica identity. The applier needs them
-- for a trial, for a rewrite, and for a logged transaction that is older than the publication.
CREATE OR REPLACE FUNCTION lazyrep_internal.set_identity_checks(are_enabled boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('ALTER PUBLICATION %I SET (publish = %L)', pubname, concat_ws(', ', 'insert',
            CASE WHEN are_enabled THEN 'update, delete' END, CASE WHEN pubtruncate THEN 'truncate' END))
        FROM pg_publication
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- FOR ALL TABLES ---------------------------------------------------------------------------------

-- Such a publication includes the agent's own tables, which then need a replica identity.
CREATE OR REPLACE FUNCTION lazyrep_internal.identify_agent_rows() RETURNS void LANGUAGE sql AS $$
    UPDATE pg_class SET relreplident = 'f'
    WHERE relnamespace = 'lazyrep_internal'::regnamespace AND relkind = 'r' AND relreplident <> 'f'
        AND EXISTS (SELECT FROM pg_publication WHERE puballtables)
$$;

-- An upgrade can have added tables, so this script must follow those that create them.
SELECT lazyrep_internal.identify_agent_rows();

CREATE OR REPLACE FUNCTION lazyrep_internal.store_all_tables(publication_name name) RETURNS void
LANGUAGE plpgsql SET session_replication_role = replica AS $$
BEGIN
    UPDATE pg_publication SET puballtables = true WHERE pubname = publication_name;
    PERFORM lazyrep_internal.identify_agent_rows();
    -- The command invalidates what every backend has cached about the tables.
    EXECUTE (SELECT format('ALTER PUBLICATION %I SET (publish_via_partition_root = %s)', pubname, pubviaroot::text)
        FROM pg_publication WHERE pubname = publication_name);
END $$;

-- For PrivilegedClause.java. It follows the CREATE PUBLICATION from which that has removed the clause.
CREATE OR REPLACE FUNCTION lazyrep_internal.publish_all_tables(publication_name name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    IF NOT EXISTS (SELECT FROM pg_publication p
        WHERE pubname = publication_name AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
            AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid))
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'only a new, empty publication can get all tables';
    END IF;
    PERFORM lazyrep_internal.store_all_tables(publication_name);
    PERFORM lazyrep_internal.check_publications();
    PERFORM lazyrep_internal.record_agent_statement(
        format('SELECT lazyrep_internal.store_all_tables(%L)', publication_name));
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.publish_all_tables, lazyrep_internal.store_all_tables FROM PUBLIC;
GRANT EXECUTE ON FUNCTION lazyrep_internal.publish_all_tables TO pg_database_owner;

-- The function and the view that list the published tables omit the agent's.
DO $$
DECLARE
    original_id oid := (SELECT oid FROM pg_proc WHERE proname ~ '^(lazyrep_)?pg_get_publication_tables$' AND oid < 10000);
BEGIN
    PERFORM lazyrep_internal.rename_built_in('pg_get_publication_tables');
    EXECUTE format($definition$
        CREATE OR REPLACE FUNCTION pg_catalog.pg_get_publication_tables(%s) RETURNS SETOF record
        LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $body$
            SELECT published.* FROM lazyrep_pg_get_publication_tables(%s $1) published
            WHERE relid NOT IN (SELECT oid FROM pg_class WHERE relnamespace = 'lazyrep_internal'::regnamespace)
        $body$ $definition$,
        pg_get_function_arguments(original_id),
        (SELECT 'VARIADIC' FROM pg_proc WHERE oid = original_id AND provariadic <> 0));
    EXECUTE 'CREATE OR REPLACE VIEW pg_catalog.pg_publication_tables AS ' || replace(
        pg_get_viewdef('pg_publication_tables'::regclass), 'lazyrep_pg_get_publication_tables', 'pg_get_publication_tables');
END $$;
