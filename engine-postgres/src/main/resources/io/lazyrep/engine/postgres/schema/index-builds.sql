-- The settings under which the agent evaluates the expressions of a client's index. A write and a schema
-- change carry their own time zone. Everything else gets the defaults that this file selects, and never
-- the agent's UTC and pg_catalog.

-- What ALTER ROLE, or for role_id 0 ALTER DATABASE, has stored for a setting, or NULL.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_stored_setting(role_id oid, setting_name text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT nullif(substring(setting FROM '=(.*)'), '') FROM pg_db_role_setting, unnest(setconfig) setting
        WHERE setrole = role_id AND starts_with(lower(setting), lower(setting_name) || '=')
            AND setdatabase IN ('0', (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setdatabase DESC LIMIT 1);
END $$;

-- The database's TimeZone and timezone_abbreviations, in the form of a writeset's index settings.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_default_time_zone() RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_build_object(
        'TimeZone', coalesce(lazyrep_internal.find_stored_setting('0', 'TimeZone'), 'UTC'),
        'timezone_abbreviations',
        coalesce(lazyrep_internal.find_stored_setting('0', 'timezone_abbreviations'), 'Default'));
END $$;

-- The search_path for the functions of a table's expressions. They run as its owner, so no other role's
-- default may select their code. If no default names the table's schema, its writers probably put that first.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_search_path(table_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT concat_ws(', ', 'pg_catalog',
            CASE WHEN NOT EXISTS (
                SELECT FROM regexp_matches(stored_path, '"((?:[^"]|"")*)"|([^[:space:],]+)', 'g') entry,
                    coalesce(replace(entry[1], '""', '"'), lower(entry[2])) name
                WHERE name = nspname::text OR (name = '$user' AND nspname = pg_get_userbyid(relowner)))
            THEN quote_ident(nspname) END,
            coalesce(nullif(stored_path, ''), 'public'), 'pg_temp')
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
            concat_ws(', ', lazyrep_internal.find_stored_setting(relowner, 'search_path'),
                lazyrep_internal.find_stored_setting('0', 'search_path')) stored_path
        WHERE c.oid = table_id);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.get_default_index_settings(table_id oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN lazyrep_internal.get_default_time_zone()
        || jsonb_build_object('search_path', lazyrep_internal.build_search_path(table_id));
END $$;

-- The time zone of the CREATE INDEX CONCURRENTLY that adds the table's first index whose keys can depend
-- on it, or NULL. Writes carry their own only once such an index has committed.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_pending_time_zone(indexed_id oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT time_zone FROM lazyrep_internal.index_changes
        WHERE table_id = indexed_id AND time_zone IS NOT NULL AND state <> 'committed' AND NOT EXISTS (
            SELECT FROM pg_index WHERE indrelid = indexed_id AND NOT lazyrep_internal.is_pending_index(indexrelid)
                AND (lazyrep_internal.may_use_time_zone(indexprs) OR lazyrep_internal.may_use_time_zone(indpred)))
        ORDER BY state = 'abandoned', change_id LIMIT 1);
END $$;

-- Runs a statement that builds indexes of the table, under the default settings with `overrides`. It must
-- qualify every name. The server evaluates the expressions as the table's owner.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_index_build(table_id oid, statement text, overrides jsonb)
RETURNS void LANGUAGE plpgsql
    SET search_path = pg_catalog, pg_temp SET timezone = 'UTC' SET timezone_abbreviations = 'Default' AS $$
DECLARE
    settings jsonb := lazyrep_internal.get_default_index_settings(table_id) || coalesce(overrides, '{}');
BEGIN
    BEGIN
        PERFORM lazyrep_set_config(name, settings ->> name, true)
        FROM unnest(ARRAY['TimeZone', 'timezone_abbreviations']) name;
    EXCEPTION WHEN invalid_parameter_value THEN
        RAISE WARNING 'building an index of % in UTC: %', table_id::regclass, SQLERRM;
    END;
    PERFORM lazyrep_set_config('search_path', settings ->> 'search_path', true);
    EXECUTE statement;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.rebuild_index(index_id oid, overrides jsonb DEFAULT NULL)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- A subquery of the call would keep the indexes of pg_index in use.
    table_id oid := (SELECT indrelid FROM pg_index WHERE indexrelid = index_id);
BEGIN
    PERFORM lazyrep_internal.run_index_build(table_id, format('REINDEX INDEX %s', index_id::regclass), overrides);
END $$;

-- Whether a checksum of `fields`, over the table's rows that meet each of `conditions`, differs between
-- any two of the settings in `variants`. Of the table's indexes, the planner sees only index_id.
CREATE OR REPLACE FUNCTION lazyrep_internal.do_scans_differ(
    index_id oid, fields text, conditions text[], variants jsonb[])
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    table_id oid := (SELECT indrelid FROM pg_index WHERE indexrelid = index_id);
    settings jsonb := lazyrep_internal.get_default_index_settings(table_id)
        || '{"enable_indexscan": "off", "enable_bitmapscan": "off"}';
    query text := format(
        'SELECT textsend(concat(sum(hashtextextended(md5(record_send(fields)), ''0'')))) FROM (%s) t',
        (SELECT string_agg(format('SELECT ROW(%s) AS fields FROM ONLY %s WHERE %s',
            fields, table_id::regclass, condition), ' UNION ALL ') FROM unnest(conditions) condition));
    owner_id oid;
    schema_id oid;
    variant jsonb;
    checksums bytea[] := '{}';
    has_difference boolean;
BEGIN
    UPDATE pg_index SET indisvalid = false WHERE indrelid = table_id AND indexrelid <> index_id;
    UPDATE pg_class SET relacl = NULL, relforcerowsecurity = false WHERE oid = table_id
    RETURNING relowner, relnamespace INTO owner_id, schema_id;
    PERFORM lazyrep_internal.grant_schema_usage(owner_id, ARRAY[schema_id]);
    FOREACH variant IN ARRAY variants LOOP
        checksums := array_append(checksums, lazyrep_internal.run_as(owner_id, settings || variant, query, 0, true));
        EXIT WHEN checksums[1] <> ANY (checksums);
    END LOOP;
    has_difference := checksums[1] <> ANY (checksums);
    RAISE SQLSTATE 'LZ002';
EXCEPTION WHEN SQLSTATE 'LZ002' THEN
    IF has_difference IS NULL THEN
        RAISE;
    END IF;
    RETURN has_difference;
END $$;

-- An expression with one value under all of these is assumed to depend on no setting. They have the extreme
-- offsets, the common rules for daylight saving time, and every stored default zone.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_probe_settings() RETURNS jsonb[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY[
        '{"TimeZone": "Etc/GMT-14", "timezone_abbreviations": "India", "bytea_output": "escape"}',
        '{"TimeZone": "Etc/GMT+12", "timezone_abbreviations": "Australia", "extra_float_digits": "0"}']::jsonb[]
    || ARRAY(
        SELECT jsonb_build_object('TimeZone', name) FROM (
            SELECT unnest(ARRAY['Europe/Berlin', 'America/New_York', 'Australia/Adelaide'])
            UNION SELECT lazyrep_internal.find_stored_setting(setrole, 'TimeZone') FROM pg_db_role_setting
        ) zones (name) WHERE name IS NOT NULL);
END $$;

-- Whether the key of a stored row depends on the time zone of its write.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_time_zone_keys(index_id oid) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    definition pg_index := (SELECT i FROM pg_index i WHERE indexrelid = index_id);
BEGIN
    IF (lazyrep_internal.may_use_time_zone(definition.indexprs)
        OR lazyrep_internal.may_use_time_zone(definition.indpred)) IS NOT TRUE
    THEN
        RETURN false;
    END IF;
    RETURN lazyrep_internal.do_scans_differ(index_id,
        concat_ws(', ', 'ctid', pg_get_expr(definition.indexprs, definition.indrelid)),
        ARRAY[coalesce(pg_get_expr(definition.indpred, definition.indrelid), 'true')],
        lazyrep_internal.list_probe_settings());
END $$;

-- Whether the index lacks an entry for a row or has a wrong one, whatever its keys are. It is false for a
-- predicate that can depend on the time zone, and for an access method that cannot search for NULL.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_wrong_entries(index_id oid) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    definition pg_index := (SELECT i FROM pg_index i WHERE indexrelid = index_id);
BEGIN
    RETURN lazyrep_internal.may_use_time_zone(definition.indpred) IS NOT TRUE
        AND lazyrep_internal.do_scans_differ(index_id, 'ctid',
            ARRAY(SELECT format('(%s) %s AND %s', pg_get_indexdef(index_id, 1, false), test,
                    coalesce(pg_get_expr(definition.indpred, definition.indrelid), 'true'))
                FROM unnest(ARRAY['IS NULL', 'IS NOT NULL']) test),
            ARRAY['{}', '{"enable_indexscan": "on", "enable_seqscan": "off"}']::jsonb[]);
EXCEPTION WHEN data_corrupted OR index_corrupted THEN
    RETURN true;
END $$;

-- Rebuilds an index of a base backup, unless that would change its keys. Each has the time zone of its own
-- write, which nothing records. No session may write meanwhile.
CREATE OR REPLACE FUNCTION lazyrep_internal.restore_index(index_id oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF lazyrep_internal.has_time_zone_keys(index_id) THEN
        IF NOT lazyrep_internal.has_wrong_entries(index_id) THEN
            RETURN;
        END IF;
        RAISE WARNING 'index % is damaged, and gets the keys of the default time zone', index_id::regclass;
    END IF;
    PERFORM lazyrep_internal.rebuild_index(index_id);
END $$;
