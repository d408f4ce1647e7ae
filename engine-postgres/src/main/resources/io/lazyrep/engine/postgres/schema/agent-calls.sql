-- Built-in functions whose effect must reach the whole cluster are replaced by functions that call
-- the agent. The request is a notice, which the agent accepts only if its context names
-- send_to_agent. The reply is a file in the private socket directory, because a snapshot would hide
-- a row.

CREATE OR REPLACE FUNCTION lazyrep_internal.send_to_agent(request text, reply_token text DEFAULT '')
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- The context can quote characters that client_encoding lacks, such as a line of a COPY.
  IF pg_client_encoding() <> 'UTF8' THEN
    PERFORM lazyrep_internal.send_to_agent_as_utf8(request, reply_token);
    RETURN;
  END IF;
  RAISE INFO USING ERRCODE = 'LZ100', MESSAGE = request, DETAIL = reply_token;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.send_to_agent_as_utf8(request text, reply_token text)
RETURNS void LANGUAGE plpgsql SET client_encoding = 'UTF8' AS $$
BEGIN
  PERFORM lazyrep_internal.send_to_agent(request, reply_token);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.call_agent(request text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  token text := gen_random_uuid();
  path text := current_setting('unix_socket_directories') || '/reply.' || lazyrep_pg_backend_pid();
  reply text;
  poll_count int := 0;
  delay_seconds float8;
  may_be_parallel boolean;
BEGIN
  IF current_setting('lazyrep_internal.is_agent', true) IS DISTINCT FROM 'on' THEN
    PERFORM lazyrep_internal.refuse('sequences and advisory locks need a session of the cluster',
      'Connect to a dispatcher.');
  ELSIF current_setting('lazyrep_internal.is_planning_index', true) = 'on' THEN
    -- CREATE INDEX evaluates constant expressions before check_side_effects, and IndexPlanner answers no call.
    PERFORM lazyrep_internal.refuse('an index cannot use sequences or advisory locks',
      'Use them in a trigger.');
  END IF;
  PERFORM lazyrep_internal.send_to_agent(request, token);
  LOOP
    reply := pg_read_file(path, 0, 200, true);
    EXIT WHEN starts_with(reply, token);
    poll_count := poll_count + 1;
    -- The shortest sleep is 1 ms, and the agent often answers sooner.
    IF poll_count > 20 THEN
      -- Every caller is PARALLEL UNSAFE, so only a client's routine with another label leads to that mode.
      IF may_be_parallel IS NULL THEN
        may_be_parallel := current_setting('max_parallel_workers_per_gather') <> '0' AND EXISTS (
          SELECT FROM pg_proc WHERE oid >= 16384 AND proparallel <> 'u' AND provolatile <> 'i'
            AND proowner NOT IN (SELECT oid FROM pg_authid WHERE rolsuper));
      END IF;
      delay_seconds := CASE WHEN poll_count < 200 THEN 0.001 ELSE 0.01 END;
      PERFORM CASE WHEN may_be_parallel THEN pg_sleep(delay_seconds) ELSE lazyrep_sleep(delay_seconds) END;
    END IF;
    -- The certifier does not see that the holder of the awaited lock may wait for a lock here.
    IF poll_count >= 300 AND poll_count % 100 = 0 AND request ~ '^lock ' THEN
      IF EXISTS (SELECT FROM pg_lock_status()
                 WHERE NOT granted AND lazyrep_pg_backend_pid() = ANY (lazyrep_pg_blocking_pids(pid))) THEN
        PERFORM lazyrep_internal.send_to_agent('check_deadlock');
      END IF;
    END IF;
  END LOOP;
  IF length(reply) = 200 THEN
    reply := pg_read_file(path);
  END IF;
  RETURN substr(reply, length(token) + 1);
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.send_to_agent, lazyrep_internal.send_to_agent_as_utf8,
  lazyrep_internal.call_agent FROM PUBLIC;

-- Advisory locks --------------------------------------------------------------------------------

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_call_lock(
  is_release boolean, is_shared boolean, is_transaction_level boolean, waits boolean,
  is_pair boolean, key bigint)
RETURNS boolean LANGUAGE plpgsql STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reply text := lazyrep_internal.call_agent(concat_ws(
    ' ', CASE WHEN is_release THEN 'unlock' ELSE 'lock' END,
    key, is_pair, is_shared, is_transaction_level, waits, current_setting('lock_timeout'),
    current_setting('statement_timeout'), coalesce(current_setting('transaction_timeout', true), '0')));
BEGIN
  IF reply = 'deadlock' THEN
    RAISE deadlock_detected USING MESSAGE = 'deadlock detected',
      DETAIL = 'The session waits for an advisory lock whose holder waits for a lock of this session.';
  ELSIF reply = 'false' AND waits AND NOT is_release THEN
    RAISE lock_not_available USING MESSAGE = 'canceling statement due to lock timeout';
  END IF;
  RETURN reply = 'true';
END $$;

DO $$
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT regexp_replace(proname, '^lazyrep_', '') AS proname, pronargs = 2 AS is_pair,
           pg_get_function_arguments(oid) AS arguments, pg_get_function_result(oid) AS result
    FROM pg_proc
    WHERE proname ~ '^(lazyrep_)?pg_(try_)?advisory_' AND pronargs > 0 AND oid < 10000
  LOOP
    PERFORM lazyrep_internal.rename_built_in(target.proname);
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE plpgsql STRICT'
      ' SET search_path = pg_catalog, pg_temp AS %L',
      target.proname, target.arguments, target.result,
      format('BEGIN %s lazyrep_call_lock(%L, %L, %L, %L, %L, %s); END',
             CASE WHEN target.result = 'void' THEN 'PERFORM' ELSE 'RETURN' END,
             target.proname ~ 'unlock', target.proname ~ 'shared', target.proname ~ 'xact',
             target.proname !~ 'try', target.is_pair,
             CASE WHEN target.is_pair THEN '($1::bigint << 32) | ($2 & 4294967295)' ELSE '$1' END));
  END LOOP;
END $$;

SELECT lazyrep_internal.rename_built_in('pg_advisory_unlock_all');
CREATE OR REPLACE FUNCTION pg_catalog.pg_advisory_unlock_all() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM lazyrep_internal.call_agent('unlock_all');
END $$;

-- Notifications ---------------------------------------------------------------------------------

-- A read-only transaction cannot insert events, so it keeps its notifications in settings, as lists of
-- hexadecimal values, and later ones follow them there. The setting with the suffix n is empty or has 2^n
-- values, which are older than those of lower suffixes. So each value is copied at most 31 times. After
-- seal_transaction the insertion fails instead.
SELECT lazyrep_internal.rename_built_in('pg_notify');
CREATE OR REPLACE FUNCTION pg_catalog.pg_notify(text, text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  state text := coalesce(current_setting('lazyrep_internal.notifications', true), '');
  merged_list text;
  older_list text;
  list_name text;
BEGIN
  -- The original validates the arguments. No backend listens.
  PERFORM lazyrep_pg_notify($1, $2);
  IF state = 'pending' OR (state = '' AND current_setting('transaction_read_only')::boolean) THEN
    merged_list := encode(lazyrep_internal.encode_fields($1, $2), 'hex');
    FOR suffix IN 0..30 LOOP
      list_name := concat('lazyrep_internal.notifications_', suffix);
      older_list := coalesce(current_setting(list_name, true), '');
      EXIT WHEN older_list = '';
      merged_list := concat(older_list, ' ', merged_list);
      PERFORM lazyrep_set_config(list_name, '', true);
    END LOOP;
    PERFORM lazyrep_set_config(list_name, merged_list, true),
            lazyrep_set_config('lazyrep_internal.notifications', 'pending', true);
  ELSE
    INSERT INTO lazyrep_internal.events (kind, first_value)
    VALUES ('n', lazyrep_internal.encode_fields($1, $2));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.check_reset_all() RETURNS void LANGUAGE sql
RETURN CASE WHEN current_setting('lazyrep_internal.notifications', true) <> '' THEN lazyrep_internal.refuse(
  'RESET ALL would discard the notifications of a read-only transaction', 'Send it after COMMIT.') END;
