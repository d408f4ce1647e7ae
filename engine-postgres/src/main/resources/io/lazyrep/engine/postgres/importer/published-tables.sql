-- For each published table: its OID, schema, name, definition version and column count, and then the
-- columns that pgoutput sends. A column has the prefix k in the key, g if it is generated, or else -.
SELECT value FROM (
  SELECT c.oid, relpages, ARRAY[c.oid::text, nspname::text, relname::text,
      concat_ws(' ', r.oid, c.relreplident, versions), cardinality(columns)::text] || columns AS fields
  FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
  JOIN pg_class c ON c.oid = prrelid JOIN pg_namespace n ON n.oid = relnamespace
  JOIN (@SOURCE_TABLES@) t ON t.oid = c.oid,
  LATERAL (
    SELECT md5(string_agg(xmin::text, ' ' ORDER BY attnum)) AS versions,
      coalesce(array_agg(
          CASE WHEN attnum = ANY (key_numbers) THEN 'k' WHEN attgenerated <> '' THEN 'g' ELSE '-' END || attname::text
          ORDER BY attnum)
        FILTER (WHERE NOT attisdropped AND (attgenerated = ''
          OR (attgenerated = 's' AND current_setting('server_version_num')::int >= 180000))), '{}') AS columns
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) attributes
  WHERE pubname = 'lazyrep_import'
) tables, unnest(fields) WITH ORDINALITY field (value, number)
ORDER BY relpages DESC, oid, number
