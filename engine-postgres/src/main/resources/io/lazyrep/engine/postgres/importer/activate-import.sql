-- Gives the restored objects what they would have received if a client had created them.
BEGIN;
SET LOCAL session_replication_role = replica;
UPDATE pg_extension SET extowner = (SELECT datdba FROM pg_database WHERE datname = current_database())
WHERE extname <> 'plpgsql';
COMMIT;

SET session_replication_role = replica;

-- One transaction for each object, because the lock table is too small for a large schema.
SELECT format('SELECT lazyrep_internal.install_capture_triggers(%L)', ARRAY[oid])
FROM lazyrep_internal.user_relations WHERE relkind IN ('r', 'p') \gexec

-- As for a client's rows. A stored reference to a missing object would prevent every DROP.
SELECT format('SELECT lazyrep_internal.check_object_references(%s, NULL::integer)', oid)
FROM pg_class WHERE oid IN (SELECT lazyrep_internal.list_referencing_relations()) AND relispopulated \gexec

SELECT format('SELECT lazyrep_internal.register_sequence(%1$L, gen_random_uuid()::text, '
  'last_value, is_called) FROM %1$s', oid::regclass)
FROM lazyrep_internal.user_relations WHERE relkind = 'S' \gexec

-- Every replica copies these files, so the ids are equal.
SELECT lazyrep_internal.complete_id_upgrade();
INSERT INTO lazyrep_internal.assigned_ids
SELECT object_id FROM lazyrep_internal.replicated_objects WHERE object_id >= 16384 ON CONFLICT DO NOTHING;

SELECT format('ALTER EVENT TRIGGER %I ENABLE', evtname)
FROM pg_event_trigger WHERE evtenabled = 'D' \gexec

-- The owner takes over from the source's superuser, which could act as every role. An imported
-- membership keeps its INHERIT option, which determines the policies that apply to the owner.
SELECT format('GRANT %I TO %s WITH ADMIN OPTION%s', rolname, datdba::regrole,
  CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN ', SET TRUE' END)
FROM pg_roles r, pg_database
WHERE datname = current_database() AND r.oid >= 16384 AND NOT pg_has_role(r.oid, datdba, 'MEMBER') \gexec

-- The checksums cover only roles with an assigned key.
SELECT lazyrep_internal.assign_role_key(rolname, NULL) FROM pg_authid
WHERE oid >= 16384 AND oid NOT IN (SELECT datdba FROM pg_database);

-- Nothing that the import has created is local.
DELETE FROM lazyrep_internal.role_origins;
SELECT lazyrep_internal.record_origins();

VACUUM FREEZE;

-- The expression of an index or a statistics object can fail. One transaction for each table.
DO $$
DECLARE
  table_id regclass;
BEGIN
  FOR table_id IN SELECT oid FROM pg_class WHERE relkind IN ('r', 'm', 'p') LOOP
    BEGIN
      EXECUTE format('ANALYZE %s', table_id);
    EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation OR plpgsql_error THEN
      RAISE WARNING 'could not analyze %: %', table_id, SQLERRM;
    END;
    COMMIT;
  END LOOP;
END $$;
