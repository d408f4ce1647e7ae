-- For each table and sequence, its name, a tab, and a query that summarizes its content. The summary
-- depends on no row order, column order or object id. RowHash.java has the values of the placeholders.
SELECT to_json(format('%s %s', CASE relkind WHEN 'S' THEN 'sequence' ELSE 'table' END,
  c.oid::regclass))::text || E'\t' || CASE relkind
  WHEN 'S' THEN format($$SELECT concat('next value ', CASE WHEN is_called THEN 'after ' END, last_value)
    FROM %s$$, c.oid::regclass)
  ELSE format($$SELECT format('%%s rows, @HASH_NAME@ %%s, %s constraints, %s indexes', count(*), left(md5(coalesce(
      sum(@ROW_HASH@), 0)::text), 16))
    FROM ONLY %s$$,
    (SELECT count(*) FROM pg_constraint WHERE conrelid = c.oid AND contype <> 'n' AND conparentid = 0),
    (SELECT count(*) FROM pg_index WHERE indrelid = c.oid AND (indisvalid OR relkind = 'p')),
    (SELECT string_agg(quote_ident(attname), ', ' ORDER BY convert_to(attname, 'UTF8'))
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    c.oid::regclass) END
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'S')
  AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'lazyrep_internal')
