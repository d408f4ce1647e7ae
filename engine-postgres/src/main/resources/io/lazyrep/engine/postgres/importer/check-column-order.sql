-- Checks the result of keep-column-order.sql, and removes its objects. Composite values are copied by position.
DO $$
DECLARE
  table_id regclass;
BEGIN
  FOR table_id IN
    SELECT c.oid FROM lazyrep_internal.source_column_orders
    JOIN pg_class c ON relname = table_name AND relnamespace = to_regnamespace(quote_ident(schema_name))
    WHERE column_names <> ARRAY(
      SELECT attname::text COLLATE "default" FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
  LOOP
    RAISE 'table % would get other columns, or another column order, than in the source', table_id;
  END LOOP;
END $$;
DROP FUNCTION lazyrep_internal.keep_column_order, lazyrep_internal.renumber_columns CASCADE;
DROP TABLE lazyrep_internal.source_column_orders;
