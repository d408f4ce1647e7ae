-- Formats 1 to 4 replaced the native value of an identity column in a trigger. This removes their objects,
-- and must precede the scripts that define functions of the same names.
DO $$
DECLARE
  obsolete record;
BEGIN
  IF to_regproc('lazyrep_internal.replace_identity') IS NULL THEN
    RETURN;
  END IF;
  FOR obsolete IN
    SELECT oid, tgname, tgrelid FROM pg_trigger WHERE tgfoid = to_regproc('lazyrep_internal.refresh_identity_states')
  LOOP
    DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = obsolete.oid;
    EXECUTE format('DROP TRIGGER %I ON %s', obsolete.tgname, obsolete.tgrelid::regclass);
  END LOOP;
  -- The other triggers stay, and identity.sql replaces the body of their function.
  ALTER FUNCTION lazyrep_internal.replace_identity RENAME TO lease_identity_values;
  -- The statement triggers now fire for TRUNCATE too.
  UPDATE pg_trigger SET tgtype = tgtype | 32
  WHERE tgfoid = to_regproc('lazyrep_internal.lease_identity_values') AND tgtype & 1 = 0;
  FOR obsolete IN
    SELECT oid::regprocedure AS signature FROM pg_proc
    WHERE pronamespace = 'lazyrep_internal'::regnamespace AND proname IN (
      'list_identity_columns', 'get_identity_states', 'store_identity_state', 'are_identity_states_current',
      'exchange_value', 'assign_deferred_values', 'assign_pending_identities', 'skip_native_value',
      'find_unobserved_draws', 'is_in_key_expression', 'draw_matching_value', 'fit_partition', 'align_hash_key',
      'align_exhausted_storage', 'align_storage_after_row', 'get_call_depth', 'get_statement_key',
      'begin_identity_statement', 'is_value_repeated', 'resolve_identity', 'refresh_identity_states', 'has_value',
      'refresh_storage')
  LOOP
    EXECUTE format('ALTER EXTENSION plpgsql DROP FUNCTION %1$s; DROP FUNCTION %1$s', obsolete.signature);
  END LOOP;
  IF to_regclass('lazyrep_internal.identity_tickets') IS NOT NULL THEN
    ALTER EXTENSION plpgsql DROP SEQUENCE lazyrep_internal.identity_tickets;
    DROP SEQUENCE lazyrep_internal.identity_tickets;
  END IF;
END $$;
