-- pg_dump creates an inheritance child with its inherited columns first. This event trigger gives it the source's
-- order at once, while it has no rows, and only its own defaults and constraints refer to its columns.
CREATE FUNCTION lazyrep_internal.keep_column_order() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  table_id oid := (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'CREATE TABLE');
  names text[] := (SELECT column_names FROM lazyrep_internal.source_column_orders o JOIN pg_class c
    ON c.oid = table_id AND relname = table_name AND relnamespace = to_regnamespace(quote_ident(schema_name)));
  -- By the current number.
  new_numbers smallint[] := ARRAY(
    SELECT array_position(names, attname::text) FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 ORDER BY attnum);
  other_columns text := (
    SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
    WHERE attrelid = 'pg_attribute'::regclass AND attnum > 0 AND attname NOT IN ('attnum', 'attmissingval'));
BEGIN
  IF names IS NULL OR cardinality(names) <> cardinality(new_numbers) OR array_position(new_numbers, NULL) IS NOT NULL
    OR new_numbers = ARRAY(SELECT generate_series(1, cardinality(names))::smallint)
  THEN
    RETURN;
  END IF;
  -- The relation cache reads the rows after each statement, and a unique index permits no exchange.
  EXECUTE format($sql$
    WITH deleted_defaults AS (DELETE FROM pg_attrdef WHERE adrelid = $1 RETURNING *),
    defaults AS (
      INSERT INTO pg_attrdef
      SELECT oid, adrelid, $2[adnum], lazyrep_internal.renumber_columns(adbin, $2) FROM deleted_defaults ORDER BY 3),
    checks AS (
      UPDATE pg_constraint SET conbin = lazyrep_internal.renumber_columns(conbin, $2),
        conkey = (SELECT array_agg(coalesce($2[number], number)) FROM unnest(conkey) number)
      WHERE conrelid = $1),
    dependencies AS (
      UPDATE pg_depend SET
        objsubid = coalesce(CASE WHEN (classid, objid) = ($3, $1) THEN $2[objsubid] END, objsubid),
        refobjsubid = coalesce(CASE WHEN (refclassid, refobjid) = ($3, $1) THEN $2[refobjsubid] END, refobjsubid)
      WHERE (classid, objid) = ($3, $1) OR (refclassid, refobjid) = ($3, $1)),
    deleted AS (DELETE FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 RETURNING attnum, %1$s)
    INSERT INTO pg_attribute (attnum, %1$s) SELECT $2[attnum], %1$s FROM deleted ORDER BY 1$sql$, other_columns)
  USING table_id, new_numbers, 'pg_class'::regclass::oid;
END $$;

CREATE FUNCTION lazyrep_internal.renumber_columns(tree pg_node_tree, new_numbers smallint[]) RETURNS pg_node_tree
LANGUAGE plpgsql STRICT AS $$
DECLARE
  result text := tree;
BEGIN
  FOR number IN 1 .. cardinality(new_numbers) LOOP
    result := regexp_replace(result, format('(:varattno(?:syn)?) %s ', number), format('\1@%s ', new_numbers[number]), 'g');
  END LOOP;
  RETURN lazyrep_internal.cast_to_tree(regexp_replace(result, '(:varattno(?:syn)?)@', '\1 ', 'g'));
END $$;

CREATE TABLE lazyrep_internal.source_column_orders AS
SELECT * FROM jsonb_to_recordset(@ORDERS@::jsonb) orders (schema_name name, table_name name, column_names text[]);
CREATE INDEX ON lazyrep_internal.source_column_orders (table_name);
CREATE EVENT TRIGGER lazyrep_keep_column_order ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
EXECUTE FUNCTION lazyrep_internal.keep_column_order();
