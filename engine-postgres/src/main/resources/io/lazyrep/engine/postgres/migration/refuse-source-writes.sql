-- A superuser can still connect to a closed source, and some drivers start each transaction as READ
-- WRITE. Each step can be repeated.
BEGIN;
SELECT lazyrep_import.update_state('reopening_sql',
  (lazyrep_import.get_state() ->> 'reopening_sql') || ' DROP SCHEMA lazyrep_cutover CASCADE;')
WHERE to_regnamespace('lazyrep_cutover') IS NULL;
CREATE SCHEMA IF NOT EXISTS lazyrep_cutover;
CREATE OR REPLACE FUNCTION lazyrep_cutover.refuse_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to a lazyrep cluster';
END $$;
COMMIT;

SELECT format('CREATE OR REPLACE TRIGGER lazyrep_cutover BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s '
  'EXECUTE FUNCTION lazyrep_cutover.refuse_write()', table_id)
FROM (
  SELECT DISTINCT coalesce(ancestor, prrelid::regclass) AS table_id
  FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
  LEFT JOIN pg_partition_ancestors(prrelid) ancestor ON true
  WHERE pubname = 'lazyrep_import') tables \gexec
