-- A client transaction runs its deferred triggers with SET CONSTRAINTS ALL IMMEDIATE. Unlike COMMIT,
-- that would make the triggers and checks that they cause fire at the end of each inner statement.
-- So a marker event is queued before the client's. The server selects the events of a round before it
-- fires any, and the marker's trigger then defers the constraints again.

CREATE UNLOGGED TABLE IF NOT EXISTS lazyrep_internal.trigger_markers (is_probe boolean);

CREATE OR REPLACE VIEW lazyrep_internal.deferrable_triggers AS
SELECT tgrelid, tgtype FROM pg_trigger
WHERE tgdeferrable AND NOT tgisinternal AND tgrelid <> 'lazyrep_internal.trigger_markers'::regclass;

-- Grows with each row write that can queue a client's deferrable trigger.
CREATE OR REPLACE FUNCTION lazyrep_internal.count_triggering_writes() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT coalesce(sum((tgtype & 4) * pg_stat_get_xact_tuples_inserted(tgrelid)
      + (tgtype & 8) * pg_stat_get_xact_tuples_deleted(tgrelid)
      + (tgtype & 16) * pg_stat_get_xact_tuples_updated(tgrelid)), 0)
    FROM lazyrep_internal.deferrable_triggers);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.insert_marker(is_probe boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  address tid;
BEGIN
  PERFORM lazyrep_set_config(
    CASE WHEN is_probe THEN 'lazyrep_internal.has_probe' ELSE 'lazyrep_internal.has_marker' END, 'on', true);
  INSERT INTO lazyrep_internal.trigger_markers VALUES (is_probe) RETURNING ctid INTO address;
  DELETE FROM lazyrep_internal.trigger_markers WHERE ctid = address;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.queue_marker() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('lazyrep_internal.has_marker', true) IS DISTINCT FROM 'on'
    AND NOT current_setting('transaction_read_only')::boolean
  THEN
    PERFORM lazyrep_internal.insert_marker(false);
  END IF;
END $$;

-- The setting constraint_modes has the result of ConstraintModes.java:
--   known                                  whether the client has deferred each name, since its last command for all
--   possibly_deferred, possibly_immediate  the names in commands that can have run, with * for any name
CREATE OR REPLACE FUNCTION lazyrep_internal.get_constraint_modes() RETURNS jsonb LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('lazyrep_internal.constraint_modes', true), ''), '{}')::jsonb;

-- The mode of a constraint at the start of the round, unless one of the possible commands has changed it.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_deferred(target pg_constraint, modes jsonb) RETURNS boolean
LANGUAGE sql STABLE
RETURN (target).condeferrable AND coalesce((modes -> 'known' -> (target).conname::text)::boolean,
  (target).condeferred OR current_setting('lazyrep_internal.has_probe') = 'on');

-- The names of the deferred constraints, or null if SET CONSTRAINTS cannot select just them.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_deferred_constraints() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  modes jsonb := lazyrep_internal.get_constraint_modes();
BEGIN
  IF current_setting('lazyrep_internal.has_probe') = 'on' AND NOT modes @? '$.known.* ? (@ == false)' THEN
    RETURN 'ALL';
  END IF;
  RETURN (
    SELECT CASE WHEN bool_and(is_unambiguous) THEN string_agg(name, ',') END
    FROM (
      SELECT format('%s.%I', connamespace::regnamespace, conname) AS name, bool_and(is_deferred) AS is_unambiguous
      FROM pg_constraint c, lazyrep_internal.is_deferred(c, modes) WHERE NOT pg_is_other_temp_schema(connamespace)
      GROUP BY connamespace, conname HAVING bool_or(is_deferred)) AS constraints);
END $$;

-- Whether is_deferred is certain. The known names lack their schemas.
CREATE OR REPLACE FUNCTION lazyrep_internal.are_modes_certain() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  modes jsonb := lazyrep_internal.get_constraint_modes();
BEGIN
  RETURN modes = '{"known": {}, "possibly_deferred": [], "possibly_immediate": []}' OR NOT EXISTS (
    SELECT FROM pg_constraint c
    WHERE condeferrable AND conrelid <> 'lazyrep_internal.trigger_markers'::regclass AND (
      modes -> CASE WHEN lazyrep_internal.is_deferred(c, modes) THEN 'possibly_immediate' ELSE 'possibly_deferred' END
        ?| ARRAY[conname::text, '*']
      OR (modes -> 'known' ? conname::text AND EXISTS (
        SELECT FROM pg_constraint other WHERE other.conname = c.conname AND other.connamespace <> c.connamespace))));
END $$;

-- round_start is the write count at the start of a round, until the marker has served that round.
CREATE OR REPLACE FUNCTION lazyrep_internal.on_marker() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  round_start text := current_setting('lazyrep_internal.round_start', true);
  names text;
BEGIN
  PERFORM lazyrep_set_config(
    CASE WHEN NEW.is_probe THEN 'lazyrep_internal.has_probe' ELSE 'lazyrep_internal.has_marker' END, '', true);
  IF NEW.is_probe OR round_start = '' OR round_start IS DISTINCT FROM lazyrep_internal.count_triggering_writes() THEN
    RETURN NULL;
  END IF;
  names := lazyrep_internal.list_deferred_constraints();
  IF names IS NOT NULL THEN
    EXECUTE format('SET CONSTRAINTS %s DEFERRED', names);
    PERFORM lazyrep_set_config('lazyrep_internal.round_start', '', true), lazyrep_internal.queue_marker();
  END IF;
  RETURN NULL;
END $$;

-- A probe fires at once unless SET CONSTRAINTS ALL DEFERRED is in effect.
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'lazyrep_internal.trigger_markers'::regclass) THEN
    CREATE CONSTRAINT TRIGGER marker AFTER INSERT ON lazyrep_internal.trigger_markers INITIALLY DEFERRED
    FOR EACH ROW WHEN (NOT NEW.is_probe) EXECUTE FUNCTION lazyrep_internal.on_marker();
    CREATE CONSTRAINT TRIGGER probe AFTER INSERT ON lazyrep_internal.trigger_markers DEFERRABLE
    FOR EACH ROW WHEN (NEW.is_probe) EXECUTE FUNCTION lazyrep_internal.on_marker();
  END IF;
END $$;

-- Runs rounds until one writes nothing. The triggers need the client's role and search_path.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_deferred_triggers(constraint_modes jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  write_count pg_catalog.int8;
  round_start pg_catalog.text;
  can_restore pg_catalog.bool;
  ignored pg_catalog.text;
BEGIN
  ignored := pg_catalog.lazyrep_set_config('lazyrep_internal.constraint_modes', constraint_modes::pg_catalog.text, true);
  WHILE NOT pg_catalog.current_setting('transaction_read_only')::boolean
    AND pg_catalog.lazyrep_pg_current_xact_id_if_assigned() IS NOT NULL
  LOOP
    PERFORM lazyrep_internal.insert_marker(true);
    can_restore := lazyrep_internal.are_modes_certain();
    write_count := lazyrep_internal.count_row_writes();
    round_start := lazyrep_internal.count_triggering_writes();
    ignored := pg_catalog.lazyrep_set_config('lazyrep_internal.round_start', round_start, true);
    SET CONSTRAINTS ALL IMMEDIATE;
    IF (NOT can_restore OR pg_catalog.current_setting('lazyrep_internal.round_start') OPERATOR(pg_catalog.<>) '')
      AND round_start OPERATOR(pg_catalog.<>) lazyrep_internal.count_triggering_writes()
    THEN
      PERFORM lazyrep_internal.refuse(
        'a deferred trigger writes a table with a deferrable trigger, whose mode cannot be restored',
        'Name constraints in SET CONSTRAINTS only outside routines and before no ROLLBACK TO, and make their names unique.');
    END IF;
    ignored := pg_catalog.lazyrep_set_config('lazyrep_internal.round_start', '', true);
    EXIT WHEN write_count OPERATOR(pg_catalog.=) lazyrep_internal.count_row_writes();
  END LOOP;
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.on_marker FROM PUBLIC;
