-- Each replica counts its own transaction ids, so clients get theirs from a counter in the certifier
-- log. The agent's own code keeps the native ids: only a superuser has USAGE on lazyrep_private.

SELECT lazyrep_internal.rename_built_in(name) FROM unnest(ARRAY[
  'pg_current_xact_id', 'pg_current_xact_id_if_assigned', 'pg_xact_status', 'pg_current_snapshot',
  'txid_current', 'txid_current_if_assigned', 'txid_status', 'txid_current_snapshot']) name;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_transaction_id(assigns boolean) RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  id text := nullif(current_setting('lazyrep_internal.transaction_id', true), '');
BEGIN
  -- The applier evaluates the default of a new column, and then replaces the value.
  IF current_setting('session_replication_role') = 'replica' THEN
    RETURN lazyrep_txid_current();
  ELSIF id IS NULL AND (assigns OR lazyrep_txid_current_if_assigned() IS NOT NULL) THEN
    id := lazyrep_set_config(
      'lazyrep_internal.transaction_id', lazyrep_internal.call_agent('transaction_id'), true);
  END IF;
  RETURN id;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.txid_current() RETURNS bigint LANGUAGE sql STABLE
RETURN lazyrep_get_transaction_id(true);

CREATE OR REPLACE FUNCTION pg_catalog.txid_current_if_assigned() RETURNS bigint LANGUAGE sql STABLE
RETURN lazyrep_get_transaction_id(false);

CREATE OR REPLACE FUNCTION pg_catalog.pg_current_xact_id() RETURNS xid8 LANGUAGE sql STABLE
RETURN CASE WHEN has_schema_privilege('lazyrep_private'::regnamespace, 'USAGE')
  THEN lazyrep_pg_current_xact_id() ELSE lazyrep_get_transaction_id(true)::text::xid8 END;

CREATE OR REPLACE FUNCTION pg_catalog.pg_current_xact_id_if_assigned() RETURNS xid8
LANGUAGE sql STABLE
RETURN CASE WHEN has_schema_privilege('lazyrep_private'::regnamespace, 'USAGE')
  THEN lazyrep_pg_current_xact_id_if_assigned()
  ELSE lazyrep_get_transaction_id(false)::text::xid8 END;

-- These would compare a client's id with the native ids of one replica.
DO $$
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT substr(proname, length('lazyrep_') + 1) AS name, proname,
           pg_get_function_arguments(oid) AS arguments, pg_get_function_result(oid) AS result,
           CASE WHEN pronargs = 1 THEN '$1' END AS parameters
    FROM pg_proc WHERE oid < 10000 AND proname IN ('lazyrep_pg_xact_status', 'lazyrep_txid_status',
      'lazyrep_pg_current_snapshot', 'lazyrep_txid_current_snapshot')
  LOOP
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE plpgsql STRICT AS %L',
      target.name, target.arguments, target.result,
      format($body$BEGIN
               IF NOT pg_catalog.has_schema_privilege('lazyrep_private', 'USAGE') THEN
                 RAISE feature_not_supported USING
                   MESSAGE = '%s knows only the transactions of one replica',
                   HINT = 'Use lazyrep.transaction_id and lazyrep.transaction_status.';
               END IF;
               RETURN pg_catalog.%I(%s);
             END$body$, target.name, target.proname, target.parameters));
  END LOOP;
END $$;
