-- The certifiers hold the replication slots, so a client's view and functions for them call the agent. The agent's
-- own code and a direct connection to the server keep the originals. See SlotCalls.java.

CREATE OR REPLACE FUNCTION lazyrep_internal.require_replication_role() RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT (SELECT rolreplication FROM pg_roles WHERE rolname = session_user) THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied to use replication slots',
            DETAIL = 'Only roles with the REPLICATION attribute may use them.',
            HINT = format('The owner of the database can run ALTER ROLE %I REPLICATION.', session_user);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_call_slots(command text, VARIADIC arguments text[] DEFAULT '{}')
RETURNS text LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (command, cardinality(arguments)) NOT IN (('list', 0), ('end', 0), ('create', 2), ('drop', 1)) THEN
        RAISE invalid_parameter_value USING MESSAGE = format('invalid slot command %s', command);
    ELSIF command IN ('create', 'drop') THEN
        PERFORM lazyrep_internal.require_replication_role();
    END IF;
    RETURN lazyrep_internal.call_agent(concat_ws(' ', 'slot', command, (
        SELECT string_agg(encode(convert_to(coalesce(argument, ''), 'UTF8'), 'hex'), ' ' ORDER BY ordinal)
        FROM unnest(arguments) WITH ORDINALITY a (argument, ordinal))));
END $$;

-- The columns depend on the version of PostgreSQL.
DO $$
DECLARE
    original text := pg_get_viewdef('pg_replication_slots'::regclass);
BEGIN
    IF original !~ 'lazyrep_' THEN
        EXECUTE format($definition$
            CREATE OR REPLACE VIEW pg_catalog.pg_replication_slots AS
            SELECT * FROM (%s) local_slots WHERE NOT lazyrep_is_client()
            UNION ALL
            SELECT cluster_slots.* FROM pg_database d, jsonb_array_elements(lazyrep_call_slots('list')::jsonb) slot,
                jsonb_to_record(slot || jsonb_build_object('datoid', d.oid, 'database', datname)) AS cluster_slots (%s)
            WHERE lazyrep_is_client() AND datname = current_database()$definition$,
            rtrim(original, ';'),
            (SELECT string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum)
                FROM pg_attribute WHERE attrelid = 'pg_replication_slots'::regclass AND attnum > 0));
    END IF;
END $$;

SELECT lazyrep_internal.rename_built_in(function_name) FROM unnest(
    '{pg_current_wal_lsn, pg_create_logical_replication_slot, pg_drop_replication_slot}'::name[]) function_name;

CREATE OR REPLACE FUNCTION pg_catalog.pg_current_wal_lsn() RETURNS pg_lsn
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF lazyrep_is_client() THEN
        RETURN lazyrep_call_slots('end');
    END IF;
    RETURN lazyrep_pg_current_wal_lsn();
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_create_logical_replication_slot(
    INOUT slot_name name, plugin name, temporary boolean DEFAULT false, twophase boolean DEFAULT false,
    failover boolean DEFAULT false, OUT lsn pg_lsn)
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF temporary OR twophase THEN
        RAISE feature_not_supported USING MESSAGE = 'the function cannot create a temporary or two-phase slot',
            HINT = 'Create a temporary slot with CREATE_REPLICATION_SLOT on a replication connection.';
    END IF;
    lsn := lazyrep_call_slots('create', slot_name, plugin);
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_drop_replication_slot(name) RETURNS void
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF lazyrep_is_client() THEN
        PERFORM lazyrep_call_slots('drop', $1);
    ELSE
        PERFORM lazyrep_pg_drop_replication_slot($1);
    END IF;
END $$;
