-- The triggers that keep a native lease for each identity column that a statement can draw for. See
-- native-leases.sql.

-- The identity columns of a table and of its ancestors.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_identity_columns(table_id oid)
RETURNS TABLE (sequence oid, column_name name) LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tables (id) AS (
    SELECT table_id UNION SELECT pg_catalog.pg_partition_ancestors(table_id)::oid
    UNION SELECT pg_catalog.unnest(ARRAY(SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = id)) FROM tables)
  SELECT objid, attname
  FROM pg_catalog.unnest(ARRAY(TABLE tables)) id
  JOIN pg_catalog.pg_attribute ON attrelid = id AND attidentity <> ''
  JOIN pg_catalog.pg_depend ON refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = id
    AND refobjsubid = attnum AND classid = refclassid AND deptype = 'i'
$$;

-- The identity columns that the caller could also insert explicitly. See IdentityInsertion.java.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_insertable_identities(table_id bigint)
RETURNS TABLE (sequence_id bigint, column_name bytea) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT objid::bigint, convert_to(attname, 'UTF8') FROM pg_attribute
  JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum
    AND classid = refclassid AND deptype = 'i'
  WHERE attrelid = table_id::oid AND attidentity <> '' AND has_column_privilege(attrelid, attnum, 'INSERT')
$$;

-- Estimates how many values a statement draws before its first row is complete: one for each of its INSERT
-- queries that another one's row can contain. context is a trigger's PG_CONTEXT, which lacks the text of an
-- SQL function. After a low estimate, the agent requests the missing values, and 40001 follows if another
-- session has them.
CREATE OR REPLACE FUNCTION lazyrep_internal.estimate_headroom(context text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  MAX_HEADROOM CONSTANT int := 8;
  UNKNOWN_TEXT_HEADROOM CONSTANT int := 3;
  source text := CASE WHEN strpos(context, E'\n') > 0 THEN substr(context, strpos(context, E'\n'))
    ELSE current_query() END;
BEGIN
  RETURN CASE WHEN source ~* '^(\nSQL function "|\s*execute\M)' THEN UNKNOWN_TEXT_HEADROOM
    WHEN source ~* '\mwith\M' THEN least(greatest(regexp_count(source, '\minsert\M', 1, 'i'), 1), MAX_HEADROOM)
    ELSE 1 END;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.lease_identity_values() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  -- While the capture triggers are suspended, DrawPlanner.java describes each statement other than COPY that
  -- draws, and no code of a client runs that could change the plan.
  plan text := CASE WHEN current_setting('log_replication_commands') = 'on'
    AND coalesce(current_setting('lazyrep_internal.bulk_copy', true), '') = ''
    THEN coalesce(current_setting('lazyrep_internal.planned_draw', true), '') ELSE 'identities' END;
  sequence regclass;
  context text;
BEGIN
  IF TG_OP = 'TRUNCATE' THEN
    PERFORM lazyrep_internal.report_before_new_storage();
  ELSIF plan NOT IN ('identity', 'identities') THEN
    IF TG_LEVEL = 'STATEMENT' THEN
      PERFORM lazyrep_internal.report_temporary_draw(), lazyrep_nextval('lazyrep_internal.draw_tickets');
    ELSIF lazyrep_lastval() <> lazyrep_currval('lazyrep_internal.draw_tickets') THEN
      RAISE serialization_failure USING MESSAGE = format(
        'table %s has got an identity column since the statement was analyzed', TG_RELID::regclass);
    END IF;
  ELSIF TG_LEVEL = 'STATEMENT' THEN
    GET DIAGNOSTICS context = PG_CONTEXT;
    -- An UPDATE gets a new baseline, so that its rows see only its own draws.
    PERFORM lazyrep_internal.begin_native_draws(identity.sequence,
      CASE WHEN plan = 'identity' THEN 0 ELSE lazyrep_internal.estimate_headroom(context) END, TG_OP = 'UPDATE')
    FROM lazyrep_internal.list_identity_columns(TG_RELID) identity
    WHERE (SELECT attidentity <> '' FROM pg_attribute WHERE attrelid = TG_RELID AND attname = column_name);
  ELSE
    FOR sequence IN SELECT identity.sequence FROM lazyrep_internal.list_identity_columns(TG_RELID) identity LOOP
      IF lazyrep_internal.confirm_native_draws(sequence) AND TG_OP = 'UPDATE' THEN
        PERFORM lazyrep_internal.check_identity_rule(oid) FROM pg_rewrite
        WHERE ev_type = '2' AND ev_class = (SELECT refobjid FROM pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = sequence AND deptype = 'i');
      END IF;
    END LOOP;
  END IF;
  RETURN NEW;
END $$;

-- The names sort before those of the client's triggers, which may see only granted values.
CREATE OR REPLACE FUNCTION lazyrep_internal.install_identity_triggers(table_id oid, has_rows boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  firing_clause text := (
    SELECT 'BEFORE INSERT OR UPDATE OF ' || string_agg(DISTINCT quote_ident(column_name), ', ')
    FROM lazyrep_internal.list_identity_columns(table_id));
BEGIN
  IF firing_clause IS NULL THEN
    RETURN;
  END IF;
  -- install_trigger replaces a trigger that is not internal, so it gets the columns that it lacks.
  UPDATE pg_trigger SET tgisinternal = false
  WHERE tgrelid = table_id AND tgname IN ('!lazyrep_identity_statement', '!lazyrep_identity_row') AND EXISTS (
    SELECT FROM lazyrep_internal.list_identity_columns(table_id)
    JOIN pg_attribute ON attrelid = table_id AND attname = column_name WHERE attnum <> ALL (tgattr));
  PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_statement', firing_clause || ' OR TRUNCATE',
    'STATEMENT', 'lazyrep_internal.lease_identity_values');
  IF has_rows THEN
    PERFORM lazyrep_internal.install_trigger(table_id, '!lazyrep_identity_row', firing_clause,
      'ROW', 'lazyrep_internal.lease_identity_values');
  END IF;
  -- The column list must not keep a column from being dropped or changing its type.
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND refobjsubid > 0 AND objid IN (
    SELECT oid FROM pg_trigger
    WHERE tgrelid = table_id AND tgfoid = 'lazyrep_internal.lease_identity_values'::regproc);
END $$;

-- A rule's reference to NEW copies the column's default into a statement that has no such trigger.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_identity_rule(rule_id oid) RETURNS void
LANGUAGE plpgsql SET quote_all_identifiers = off AS $$
BEGIN
  PERFORM lazyrep_internal.refuse(
    format('rule %I would draw values of identity column %I that other replicas repeat', rulename, attname),
    'Use a serial column, or a trigger instead of the rule.')
  FROM pg_rewrite r JOIN pg_attribute ON attrelid = ev_class AND attidentity <> '' AND NOT attisdropped
  WHERE r.oid = rule_id AND EXISTS (
    SELECT FROM regexp_matches(pg_get_ruledef(r.oid), '\mnew\.((?:"[^"]*")+|\w+|\*)', 'g') reference
    WHERE reference[1] IN (quote_ident(attname), '*'));
END $$;

-- lease_identity_values checks the other rules of an UPDATE, if that assigns the default.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_identity_rules(command_tag text, relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF command_tag = 'CREATE RULE' THEN
    relation_ids := ARRAY(SELECT ev_class FROM pg_event_trigger_ddl_commands() JOIN pg_rewrite ON oid = objid);
  END IF;
  PERFORM lazyrep_internal.check_identity_rule(oid) FROM pg_rewrite
  WHERE (ev_type = '3' OR (ev_type = '2' AND is_instead)) AND ev_class = ANY (relation_ids);
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.lease_identity_values FROM PUBLIC;
