-- These built-in functions would describe the agent's socket and the agent's statement. They are
-- replaced in the same way as pg_backend_pid in activity.sql.

-- The value is not cached in a setting, because a client could overwrite that.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_socket_field(field_name text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN nullif(split_part(lazyrep_internal.call_agent('socket_addresses'), ' ', array_position(
    ARRAY['inet_client_addr', 'inet_client_port', 'inet_server_addr', 'inet_server_port'], field_name)), '');
END $$;

DO $$
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT * FROM (VALUES ('inet_client_addr', 'inet'), ('inet_client_port', 'int'),
      ('inet_server_addr', 'inet'), ('inet_server_port', 'int')) functions (name, result_type)
  LOOP
    EXECUTE format($sql$
      CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_%1$s() RETURNS %2$s LANGUAGE internal STABLE AS %1$L;
      CREATE OR REPLACE FUNCTION pg_catalog.%1$s() RETURNS %2$s LANGUAGE sql STABLE
      RETURN CASE WHEN lazyrep_is_client() THEN lazyrep_get_socket_field(%1$L)::%2$s ELSE lazyrep_%1$s() END
      $sql$, target.name, target.result_type);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_current_query() RETURNS text
LANGUAGE internal AS 'current_query';

-- The agent sets commit_query before it runs the deferred triggers. See ReachableCode.java.
CREATE OR REPLACE FUNCTION pg_catalog.current_query() RETURNS text LANGUAGE sql
RETURN CASE
  WHEN starts_with(lazyrep_current_query(), 'SELECT lazyrep_internal.run_deferred_') AND lazyrep_is_client()
  THEN nullif(current_setting('lazyrep_internal.commit_query', true), '')
  ELSE lazyrep_current_query() END;
