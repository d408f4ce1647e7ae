-- The import's state is the comment of its schema, because a table would enter every publication
-- FOR ALL TABLES.
BEGIN;
CREATE SCHEMA lazyrep_import;

CREATE FUNCTION lazyrep_import.get_state() RETURNS jsonb LANGUAGE sql AS $$
  SELECT coalesce(obj_description('lazyrep_import'::regnamespace, 'pg_namespace'), '{}')::jsonb
$$;

-- Like get_state. Other callers wait until this transaction ends.
CREATE FUNCTION lazyrep_import.lock_state() RETURNS jsonb LANGUAGE sql AS $$
  SELECT FROM pg_namespace WHERE nspname = 'lazyrep_import' FOR UPDATE;
  SELECT lazyrep_import.get_state()
$$;

-- A null value removes the key.
CREATE FUNCTION lazyrep_import.update_state(key text, value text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('COMMENT ON SCHEMA lazyrep_import IS %L',
    jsonb_strip_nulls(lazyrep_import.get_state() || jsonb_build_object(key, value)));
END $$;

CREATE FUNCTION lazyrep_import.reopen_database() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF lazyrep_import.lock_state() ? 'reopening_sql' THEN
    EXECUTE lazyrep_import.get_state() ->> 'reopening_sql';
    PERFORM lazyrep_import.update_state(key, NULL) FROM unnest('{reopening_sql,is_cut_over}'::text[]) key;
  END IF;
END $$;

-- The table's queries queue behind the request for its exclusive lock, so that request is brief.
-- PostgreSQL cancels an autovacuum only for a request that has waited for deadlock_timeout.
CREATE FUNCTION lazyrep_import.run_table_ddl(statement text) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '100ms' SET deadlock_timeout = '20ms' AS $$
BEGIN
  FOR attempt IN 1..120 LOOP
    BEGIN
      EXECUTE statement;
      RETURN;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      PERFORM pg_sleep(0.4);
    END;
  END LOOP;
  RAISE 'cannot run %: another transaction has used the table for 60 s', statement;
END $$;

CREATE FUNCTION lazyrep_import.set_identity(table_id regclass, identity text) RETURNS void LANGUAGE sql AS $$
  SELECT lazyrep_import.run_table_ddl(format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', table_id, identity))
$$;

-- Updates of a published table fail if it has no usable replica identity, so DDL that causes this
-- also removes the table from the publication. The import then stops.
CREATE FUNCTION lazyrep_import.unpublish_tables() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $function$
DECLARE
  tables text;
BEGIN
  IF TG_TAG ~ '^(ALTER|DROP)' AND current_setting('lazyrep_import.keeps_identities', true) IS DISTINCT FROM 'on' THEN
    SELECT string_agg('ONLY ' || t.oid::regclass, ', ') INTO tables
    FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN (@SOURCE_TABLES@) t ON t.oid = prrelid
    WHERE pubname = 'lazyrep_import'
      AND CASE relreplident WHEN 'f' THEN has_virtual_column ELSE key_numbers IS NULL END;
    IF tables IS NOT NULL THEN
      EXECUTE 'ALTER PUBLICATION lazyrep_import DROP TABLE ' || tables;
    END IF;
  END IF;
END $function$;

CREATE EVENT TRIGGER lazyrep_import ON ddl_command_end EXECUTE FUNCTION lazyrep_import.unpublish_tables();
ALTER EVENT TRIGGER lazyrep_import ENABLE ALWAYS;
SELECT lazyrep_import.update_state('owner', @OWNER@);

SELECT format('CREATE PUBLICATION lazyrep_import%s', CASE WHEN current_setting('server_version_num')::int >= 180000
  THEN ' WITH (publish_generated_columns = stored)' END) \gexec
COMMIT;

-- One transaction for each table, so that no two exclusive locks are held at once.
SELECT format('SELECT lazyrep_import.set_identity(%1$L, ''FULL''), lazyrep_import.update_state(%1$L, %2$L)', oid,
  CASE WHEN relreplident = 'd' THEN 'DEFAULT' WHEN key_index_id IS NULL THEN 'NOTHING'
    ELSE format('USING INDEX %I', (SELECT relname FROM pg_class i WHERE i.oid = key_index_id)) END)
FROM (@SOURCE_TABLES@) t WHERE oid = ANY (@TABLES@) AND needs_full_identity \gexec

SELECT 'ALTER PUBLICATION lazyrep_import ADD TABLE ' || string_agg('ONLY ' || table_id::regclass, ', ')
FROM unnest(@TABLES@) WITH ORDINALITY tables (table_id, number) GROUP BY number / 20 \gexec
