-- The untrusted extensions that the operator has listed. The server trusts them (ExtensionControlFiles.java), so they
-- replicate like PostgreSQL's trusted ones, after the checks here. See journal/listed-extensions.md.

CREATE TABLE IF NOT EXISTS lazyrep_internal.listed_extensions (name text NOT NULL);

-- Completes a sentence about this replica, or is null if a client can create the extension in expected_version.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_extension_problem(extension_name text, expected_version text)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    local_version text := (SELECT default_version FROM pg_available_extensions WHERE name = extension_name LIMIT 1);
BEGIN
    RETURN CASE WHEN local_version IS NULL THEN format('lacks the files of extension %s', extension_name)
        WHEN local_version <> expected_version THEN format('has version %s of extension %s', local_version, extension_name)
        WHEN extension_name NOT IN (TABLE lazyrep_internal.listed_extensions)
            THEN format('was started without %s in postgres.extensions', extension_name) END;
END $$;

-- Runs at each start. Returns why the replica cannot serve.
CREATE OR REPLACE FUNCTION lazyrep_internal.configure_extensions(names text[]) RETURNS SETOF text
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM lazyrep_internal.listed_extensions;
    INSERT INTO lazyrep_internal.listed_extensions SELECT unnest(names);
    IF names = '{}' AND NOT EXISTS (SELECT FROM pg_extension WHERE oid >= 16384) THEN
        RETURN;
    END IF;
    -- With extension_control_path, the views list the original control file after its copy.
    RETURN QUERY
    WITH available AS MATERIALIZED (SELECT DISTINCT name::text, default_version FROM pg_available_extensions),
        required (name) AS (SELECT unnest(names) UNION SELECT extname FROM pg_extension)
    SELECT format('the server lacks the files of extension %s', name) FROM required WHERE name NOT IN (SELECT name FROM available)
    UNION ALL
    SELECT format('the server does not trust extension %s: add "trusted = true" to its control file', name)
    FROM available WHERE name = ANY (names) AND name NOT IN (
        SELECT v.name FROM pg_available_extension_versions v WHERE names <> '{}' AND (trusted OR NOT superuser))
    UNION ALL
    SELECT format('the database has version %s of extension %s, and the server only %s', extversion, name, default_version)
    FROM pg_extension JOIN available ON name = extname
    WHERE CASE WHEN extversion = default_version THEN false ELSE NOT EXISTS (
        SELECT FROM pg_extension_update_paths(extname) WHERE (source, target) = (extversion, default_version) AND path IS NOT NULL) END;
END $$;

-- Precedes a client's CREATE EXTENSION or ALTER EXTENSION. The script of a listed extension runs as the superuser, and was
-- not written for a schema in which others can overload the names that it uses. source is empty if it is unknown.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_extension_command(source text, role_name name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ SET enable_seqscan = on@ALLOW_VIEWS@ AS $$
DECLARE
    identifier CONSTANT text := '("[^"]+"|\w+)';
    statement text := regexp_replace(source, '^(\s|--[^\n\r]*[\n\r])*', '');
    creation text[] := regexp_match(statement, format(
        '^create\s+extension\s+(?:if\s+not\s+exists\s+)?%1$s(?:\s+with)?(?:\s+schema\s+%1$s)?'
            '(?:\s+version\s+[''"]?[\w.]+[''"]?)?\s*;?\s*$', identifier), 'i');
    alteration text[] := regexp_match(statement, format('^alter\s+extension\s+%s\s+(\w+)', identifier), 'i');
    -- Null if the statement has an inner comment, CASCADE or a caller. It can then affect any schema.
    extension_name text := (parse_ident(coalesce(creation[1], alteration[1])))[1];
    schema_ids oid[];
BEGIN
    IF NOT EXISTS (SELECT FROM lazyrep_internal.listed_extensions WHERE name = extension_name OR (extension_name IS NULL
            AND (strpos(lower(source), name) > 0 OR source ~* '\mcascade\M|u&"|^$')))
        OR (creation IS NOT NULL AND EXISTS (SELECT FROM pg_extension WHERE extname = extension_name))
        OR lower(alteration[2]) <> 'update'
    THEN
        RETURN;
    ELSIF NOT pg_has_role(role_name, 'pg_database_owner', 'USAGE') THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the owner of the database can create or update a listed extension';
    ELSIF extension_name = 'pg_stat_statements' THEN
        -- Its script names only its own objects and built-in types, and evaluates no expression.
        RETURN;
    END IF;
    -- Each schema change writes this row. So the snapshot has every routine, and the applier adds none during the script.
    PERFORM FROM lazyrep_internal.applied_shared_objects FOR SHARE;
    IF NOT FOUND THEN
        RAISE serialization_failure USING MESSAGE = 'could not serialize access due to a concurrent schema change';
    END IF;
    IF creation[2] IS NOT NULL OR alteration IS NOT NULL THEN
        schema_ids := ARRAY(
            SELECT oid FROM pg_namespace WHERE nspname = (parse_ident(creation[2]))[1]::name
            UNION SELECT extnamespace FROM pg_extension WHERE extname = extension_name OR extname IN (
                SELECT unnest(requires) FROM pg_available_extension_versions WHERE name = extension_name));
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('the script of the extension could call %s as the superuser', pg_describe_object(catalog_id, object_id, 0)),
        'Give the extension a schema without routines, operators and domains of clients: CREATE EXTENSION name SCHEMA other.')
    FROM (
        SELECT tableoid, oid, pronamespace, proowner FROM pg_proc
        UNION ALL SELECT tableoid, oid, oprnamespace, oprowner FROM pg_operator
        UNION ALL SELECT tableoid, oid, typnamespace, typowner FROM pg_type WHERE typtype = 'd'
    ) objects (catalog_id, object_id, schema_id, owner_id)
    WHERE schema_id IN (SELECT oid FROM lazyrep_internal.user_schemas WHERE schema_ids IS NULL OR oid = ANY (schema_ids))
        AND owner_id NOT IN (SELECT oid FROM pg_authid WHERE rolsuper AND oid < 16384 AND rolcanlogin);
END $$;

-- Follows such a command. Each replica repeats it with its own files.
CREATE OR REPLACE FUNCTION lazyrep_internal.survey_extensions() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ SET enable_seqscan = on@ALLOW_VIEWS@ AS $$
DECLARE
    extension record;
    problems text;
BEGIN
    FOR extension IN
        SELECT DISTINCT extname, default_version FROM pg_extension e JOIN pg_available_extensions ON name = extname
        WHERE extname IN (TABLE lazyrep_internal.listed_extensions) AND lazyrep_internal.is_own_row(e.tableoid, e.ctid, e.xmin)
    LOOP
        problems := lazyrep_internal.call_agent(concat_ws(' ', 'extension', extension.extname, extension.default_version));
        IF problems <> '' THEN
            RAISE object_not_in_prerequisite_state USING
                MESSAGE = format('not every replica has version %s of extension %s', extension.default_version, extension.extname),
                DETAIL = problems || '.', HINT = 'Install the same version on every replica, and restart them.';
        END IF;
    END LOOP;
END $$;

-- It runs with the client's rights. The commands inside an extension's script are the superuser's.
CREATE OR REPLACE FUNCTION lazyrep_internal.on_extension_command() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    context text;
BEGIN
    IF current_user = 'lazyrep_agent' THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_end' THEN
        PERFORM lazyrep_internal.survey_extensions();
        RETURN;
    END IF;
    GET DIAGNOSTICS context = PG_CONTEXT;
    -- The first line is this function. Only PL/pgSQL quotes the statements that it runs.
    context := substr(context, nullif(strpos(context, E'\n'), 0) + 1);
    PERFORM lazyrep_internal.check_extension_command(
        CASE WHEN context IS NULL THEN current_query() WHEN starts_with(context, 'SQL statement "') THEN context ELSE '' END,
        current_user);
END $$;

DO $$
DECLARE
    event text;
BEGIN
    FOREACH event IN ARRAY '{ddl_command_start, ddl_command_end}'::text[] LOOP
        IF 'lazyrep_extension_' || event NOT IN (SELECT evtname FROM pg_event_trigger) THEN
            EXECUTE format('CREATE EVENT TRIGGER %I ON %I WHEN TAG IN (''CREATE EXTENSION'', ''ALTER EXTENSION'')'
                ' EXECUTE FUNCTION lazyrep_internal.on_extension_command()', 'lazyrep_extension_' || event, event);
        END IF;
    END LOOP;
END $$;
