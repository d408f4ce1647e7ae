-- A snapshot exists on one replica, so its id names that replica after "@". The dispatcher sends
-- SET TRANSACTION SNAPSHOT there, with the native id. A direct session gets the native id.

SELECT lazyrep_internal.rename_built_in('pg_export_snapshot');

CREATE OR REPLACE FUNCTION pg_catalog.pg_export_snapshot() RETURNS text LANGUAGE sql
RETURN concat_ws('@', lazyrep_pg_export_snapshot(),
  nullif(current_setting('lazyrep_internal.replica_id', true), ''));
