-- The certifiers hold the replication slots, so a client's view and functions for them call the agent. The agent's
-- own code and a direct connection to the server keep the originals. See SlotCalls.java.

CREATE OR REPLACE FUNCTION lazyrep_internal.require_replication_role(role_name name) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT rolreplication FROM pg_roles WHERE rolname = role_name) IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied to use replication slots',
            DETAIL = 'Only roles with the REPLICATION attribute may use them.',
            HINT = format('The owner of the database can run ALTER ROLE %I REPLICATION.', role_name);
    END IF;
END $$;

-- The check of a replication connection.
CREATE OR REPLACE FUNCTION lazyrep_internal.require_replication_role() RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM lazyrep_internal.require_replication_role(session_user);
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_call_slots(command text, VARIADIC arguments text[] DEFAULT '{}')
RETURNS text LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (command, cardinality(arguments)) NOT IN (('list', 0), ('end', 0)) THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for slot command %s', command);
    END IF;
    RETURN lazyrep_internal.call_agent('slot ' || command);
END $$;

-- request is the command and its arguments. As in activity.sql, only a view can tell the caller.
CREATE OR REPLACE FUNCTION lazyrep_internal.change_slot(view_key uuid, caller name, request text[])
RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF view_key IS DISTINCT FROM (SELECT key FROM lazyrep_internal.view_key) THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the system views can call this function';
    ELSIF ((request[1], cardinality(request)) IN (('create', 3), ('drop', 2)) AND array_lower(request, 1) = 1) IS NOT TRUE THEN
        RAISE invalid_parameter_value USING MESSAGE = format('invalid slot command %s', request[1]);
    END IF;
    PERFORM lazyrep_internal.require_replication_role(caller);
    RETURN lazyrep_internal.call_agent(concat_ws(' ', 'slot', request[1], (
        SELECT string_agg(encode(convert_to(coalesce(argument, ''), 'UTF8'), 'hex'), ' ' ORDER BY ordinal)
        FROM unnest(request[2:]) WITH ORDINALITY a (argument, ordinal))));
END $$;

CREATE OR REPLACE VIEW lazyrep_internal.slot_change AS
SELECT lazyrep_internal.change_slot(key, current_user, current_setting('lazyrep_internal.slot_request')::text[]) AS result
FROM lazyrep_internal.view_key;
GRANT SELECT ON lazyrep_internal.slot_change TO PUBLIC;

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
    PERFORM lazyrep_set_config('lazyrep_internal.slot_request', ARRAY['create', slot_name, plugin]::text, true);
    lsn := (TABLE lazyrep_internal.slot_change);
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_drop_replication_slot(name) RETURNS void
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF lazyrep_is_client() THEN
        PERFORM lazyrep_set_config('lazyrep_internal.slot_request', ARRAY['drop', $1]::text, true);
        PERFORM result FROM lazyrep_internal.slot_change;
    ELSE
        PERFORM lazyrep_pg_drop_replication_slot($1);
    END IF;
END $$;
