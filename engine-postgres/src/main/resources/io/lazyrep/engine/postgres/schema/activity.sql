-- Sessions share backends, so the views and functions that describe and signal backends are replaced
-- by ones for the sessions of the whole cluster. The agent's own code and a direct connection to the
-- server keep the originals. See SessionCalls.java.

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_is_client() RETURNS boolean LANGUAGE sql STABLE
RETURN coalesce(current_setting('lazyrep_internal.is_agent', true) = 'on', false)
  AND current_setting('session_replication_role') <> 'replica'
  AND NOT has_schema_privilege('lazyrep_private'::regnamespace, 'USAGE');

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_session_pid() RETURNS int
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(nullif(current_setting('lazyrep_internal.session_pid', true), ''),
    lazyrep_set_config('lazyrep_internal.session_pid', lazyrep_internal.call_agent('session own_id'), true));
END $$;

-- A query calls it for each session, so one reply serves its statement for up to 250 ms.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_list_blockers(pid int) RETURNS int[]
LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  blockers jsonb := nullif(current_setting('lazyrep_internal.blockers', true), '');
BEGIN
  IF blockers IS NULL OR (blockers -> 'time')::numeric
    NOT BETWEEN extract(epoch FROM greatest(statement_timestamp(), clock_timestamp() - interval '250 ms'))
    AND extract(epoch FROM clock_timestamp())
  THEN
    blockers := lazyrep_internal.call_agent('session blockers');
    blockers := blockers || jsonb_build_object('time', extract(epoch FROM clock_timestamp()));
    PERFORM lazyrep_set_config('lazyrep_internal.blockers', blockers::text, true);
  END IF;
  RETURN ARRAY(SELECT jsonb_array_elements(blockers -> pid::text)::int);
END $$;

-- The executor would call the built-in code of these object ids, but the planner inlines their bodies
-- first. Unlike a renaming, this also covers the views and defaults of earlier releases.
CREATE OR REPLACE FUNCTION pg_catalog.pg_backend_pid() RETURNS int LANGUAGE sql STABLE
RETURN CASE WHEN lazyrep_is_client() THEN lazyrep_get_session_pid() ELSE lazyrep_pg_backend_pid() END;

-- The planner does not inline a costly argument that the body uses twice.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_blocking_pids(pid int) RETURNS int[]
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN lazyrep_is_client() THEN lazyrep_list_blockers(pid) ELSE lazyrep_pg_blocking_pids(pid) END;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_blocking_pids(int) RETURNS int[] LANGUAGE sql STRICT
RETURN lazyrep_get_blocking_pids($1);

-- A SECURITY DEFINER function cannot tell who called it, and a view can. The functions below accept
-- only this key, which a view reads with its owner's rights.
CREATE TABLE IF NOT EXISTS lazyrep_internal.view_key AS SELECT gen_random_uuid() AS key;

CREATE OR REPLACE FUNCTION lazyrep_internal.call_dispatchers(view_key uuid, request text) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reply jsonb;
BEGIN
  IF view_key IS DISTINCT FROM (SELECT key FROM lazyrep_internal.view_key) THEN
    RAISE insufficient_privilege USING MESSAGE = 'only the system views can call this function';
  END IF;
  reply := lazyrep_internal.call_agent('session ' || request);
  IF reply ->> 'missing' IS NOT NULL THEN
    RAISE WARNING 'the % of % are unknown, because no reply has arrived',
      CASE WHEN starts_with(request, 'statements') THEN 'statements' ELSE 'sessions' END, reply ->> 'missing';
  END IF;
  RETURN reply;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.convert_micros(micros bigint) RETURNS timestamptz
LANGUAGE sql STABLE
RETURN timestamptz 'epoch' + nullif(micros, 0) * interval '1 microsecond';

-- Shows what pg_stat_activity would show to the current user, with the dispatcher and the replica.
CREATE OR REPLACE VIEW lazyrep_internal.sessions AS
SELECT pid, u.oid AS usesysid, rolname COLLATE "default" AS usename, application_name, dispatcher, replica,
  advisory_locks,
  CASE WHEN is_visible THEN client_addr END AS client_addr,
  CASE WHEN is_visible THEN client_port END AS client_port,
  CASE WHEN is_visible THEN tls_version IS NOT NULL END AS ssl,
  CASE WHEN is_visible THEN tls_version END AS tls_version,
  CASE WHEN is_visible THEN tls_cipher END AS tls_cipher,
  CASE WHEN is_visible THEN lazyrep_internal.convert_micros(backend_start) END AS backend_start,
  CASE WHEN is_visible THEN lazyrep_internal.convert_micros(xact_start) END AS xact_start,
  CASE WHEN is_visible THEN lazyrep_internal.convert_micros(query_start) END AS query_start,
  CASE WHEN is_visible THEN lazyrep_internal.convert_micros(state_change) END AS state_change,
  CASE WHEN is_visible THEN wait_event_type END AS wait_event_type,
  CASE WHEN is_visible THEN wait_event END AS wait_event,
  CASE WHEN is_visible THEN state END AS state,
  CASE WHEN is_visible THEN query ELSE '<insufficient privilege>' END AS query,
  CASE WHEN is_visible THEN 'client backend' END AS backend_type
FROM jsonb_to_recordset(
    lazyrep_internal.call_dispatchers((SELECT key FROM lazyrep_internal.view_key), 'list') -> 'sessions')
  AS s (pid int, login text, application_name text, client_addr inet, client_port int, tls_version text,
    tls_cipher text, dispatcher text, replica text, backend_start bigint, xact_start bigint, query_start bigint,
    state_change bigint, state text, query text, wait_event_type text, wait_event text, advisory_locks jsonb)
  LEFT JOIN (pg_authid JOIN lazyrep_internal.role_keys USING (oid)) u ON role_key = login,
  LATERAL (SELECT pg_has_role('pg_read_all_stats', 'USAGE') OR pg_has_role(u.oid, 'USAGE')) AS access (is_visible)
WHERE lazyrep_is_client();
GRANT SELECT ON lazyrep_internal.sessions TO PUBLIC;

CREATE OR REPLACE VIEW pg_catalog.pg_stat_activity AS
SELECT datid, datname, pid, leader_pid, usesysid, rolname AS usename, application_name, client_addr,
  client_hostname, client_port, backend_start, xact_start, query_start, state_change, wait_event_type,
  wait_event, state, backend_xid, backend_xmin, query_id, query, backend_type
FROM pg_stat_get_activity(NULL)
  LEFT JOIN pg_database d ON d.oid = datid LEFT JOIN pg_authid u ON u.oid = usesysid
WHERE NOT lazyrep_is_client()
UNION ALL
SELECT d.oid, datname, pid, NULL, usesysid, usename, application_name, client_addr,
  NULL, client_port, backend_start, xact_start, query_start, state_change, wait_event_type,
  wait_event, state, NULL, NULL, NULL, query, backend_type
FROM lazyrep_internal.sessions LEFT JOIN pg_database d ON datname = current_database();

CREATE OR REPLACE VIEW pg_catalog.pg_stat_ssl AS
SELECT pid, ssl, sslversion AS version, sslcipher AS cipher, sslbits AS bits, ssl_client_dn AS client_dn,
  ssl_client_serial AS client_serial, ssl_issuer_dn AS issuer_dn
FROM pg_stat_get_activity(NULL) WHERE client_port IS NOT NULL AND NOT lazyrep_is_client()
UNION ALL
SELECT pid, ssl, tls_version, tls_cipher, NULL, NULL, NULL, NULL
FROM lazyrep_internal.sessions WHERE ssl IS NOT NULL;

-- The locks of this replica under the ids of their sessions, and the advisory locks of the cluster.
CREATE OR REPLACE VIEW pg_catalog.pg_locks AS
SELECT locktype, database, relation, page, tuple, virtualxid, transactionid, classid, objid, objsubid,
  virtualtransaction,
  coalesce(((SELECT lazyrep_internal.call_dispatchers(key, 'backends') FROM lazyrep_internal.view_key
             WHERE lazyrep_is_client()) ->> pid::text)::int, pid) AS pid,
  mode, granted, fastpath, waitstart
FROM pg_lock_status()
UNION ALL
SELECT 'advisory', (SELECT oid FROM pg_database WHERE datname = current_database()), NULL, NULL, NULL, NULL,
  NULL, ((key >> 32) & 4294967295)::oid, (key & 4294967295)::oid, (1 + is_pair::int)::smallint, NULL, pid,
  CASE WHEN is_shared THEN 'ShareLock' ELSE 'ExclusiveLock' END, granted, false, NULL
FROM lazyrep_internal.sessions,
  jsonb_to_recordset(advisory_locks) AS l (key bigint, is_pair boolean, is_shared boolean, granted boolean);

-- Signals ---------------------------------------------------------------------------------------

-- request is the process id, and for a termination also the milliseconds to wait for it.
CREATE OR REPLACE FUNCTION lazyrep_internal.signal_session(view_key uuid, caller name, request bigint[])
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  pid int := request[1];
  timeout_ms bigint := request[2];
  start_time timestamptz := clock_timestamp();
  login text;
BEGIN
  IF timeout_ms < 0 THEN
    RAISE numeric_value_out_of_range USING MESSAGE = '"timeout" must not be negative';
  END IF;
  login := lazyrep_internal.call_dispatchers(view_key, 'find ' || coalesce(pid, 0)) ->> 'user';
  IF login IS NOT NULL THEN
    IF NOT pg_has_role(caller, 'pg_signal_backend', 'USAGE') AND NOT EXISTS (
      SELECT FROM lazyrep_internal.role_keys WHERE role_key = login AND pg_has_role(caller, oid, 'USAGE'))
    THEN
      RAISE insufficient_privilege USING
        MESSAGE = 'permission denied to ' || CASE WHEN timeout_ms IS NULL THEN 'cancel query' ELSE 'terminate process' END,
        DETAIL = 'Only a role with the privileges of the session''s role may signal it.';
    END IF;
    login := lazyrep_internal.call_dispatchers(view_key, concat_ws(
      ' ', 'signal', pid, encode(convert_to(login, 'UTF8'), 'hex'), timeout_ms IS NOT NULL)) ->> 'user';
  END IF;
  IF login IS NULL THEN
    RAISE WARNING 'PID % is not a PostgreSQL backend process', pid;
    RETURN false;
  END IF;
  WHILE timeout_ms > 0 AND lazyrep_internal.call_dispatchers(view_key, 'find ' || pid) ->> 'user' IS NOT NULL LOOP
    IF extract(epoch FROM clock_timestamp() - start_time) * 1000 > timeout_ms THEN
      RAISE WARNING 'backend with PID % did not terminate within % milliseconds', pid, timeout_ms;
      RETURN false;
    END IF;
    PERFORM lazyrep_sleep(0.01);
  END LOOP;
  RETURN true;
END $$;

CREATE OR REPLACE VIEW lazyrep_internal.session_signal AS
SELECT lazyrep_internal.signal_session(
  key, current_user, current_setting('lazyrep_internal.signal_request')::bigint[]) AS is_sent
FROM lazyrep_internal.view_key;
GRANT SELECT ON lazyrep_internal.session_signal TO PUBLIC;

SELECT lazyrep_internal.rename_built_in('pg_cancel_backend');
SELECT lazyrep_internal.rename_built_in('pg_terminate_backend');
REVOKE ALL ON FUNCTION pg_catalog.lazyrep_pg_cancel_backend, pg_catalog.lazyrep_pg_terminate_backend FROM PUBLIC;

CREATE OR REPLACE FUNCTION pg_catalog.pg_cancel_backend(integer) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT lazyrep_is_client() THEN
    RETURN lazyrep_pg_cancel_backend($1);
  END IF;
  PERFORM lazyrep_set_config('lazyrep_internal.signal_request', ARRAY[$1]::text, true);
  RETURN (TABLE lazyrep_internal.session_signal);
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_terminate_backend(pid integer, timeout bigint DEFAULT 0) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT lazyrep_is_client() THEN
    RETURN lazyrep_pg_terminate_backend(pid, timeout);
  END IF;
  PERFORM lazyrep_set_config('lazyrep_internal.signal_request', ARRAY[pid, timeout]::text, true);
  RETURN (TABLE lazyrep_internal.session_signal);
END $$;

-- pg_dump reports the privileges in pg_catalog that differ from the initial ones.
INSERT INTO pg_catalog.pg_init_privs
SELECT oid, 'pg_proc'::regclass, 0, 'i', proacl FROM pg_proc
WHERE pronamespace = 'pg_catalog'::regnamespace AND proacl IS NOT NULL
  AND (starts_with(proname, 'lazyrep_') OR proname = 'pg_prepared_statement')
  AND oid NOT IN (SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass);
