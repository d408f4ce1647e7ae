-- A snapshot exists on one replica, so its id names that replica after "@". The dispatcher sends
-- SET TRANSACTION SNAPSHOT there, with the native id. A direct session gets the native id.

SELECT lazyrep_internal.rename_built_in('pg_export_snapshot');

-- The agent ends the importers if it aborts the exporter beside a schema change. See SnapshotExports.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_report_export(native_id text, replica_id text) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
  IF replica_id IS NOT NULL THEN
    RAISE INFO USING ERRCODE = 'LZ103', MESSAGE = native_id;
  END IF;
  RETURN pg_catalog.concat_ws('@', native_id, replica_id);
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.pg_export_snapshot() RETURNS text LANGUAGE sql
RETURN lazyrep_report_export(lazyrep_pg_export_snapshot(),
  nullif(current_setting('lazyrep_internal.replica_id', true), ''));
