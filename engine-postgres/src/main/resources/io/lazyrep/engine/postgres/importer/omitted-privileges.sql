-- For each member of the omitted extensions, the schema and tag under which pg_restore --list shows its
-- privileges. All privileges in pg_catalog and on languages are omitted too: the agent's SQL relies on the
-- default ones, and no client could restore them.
WITH members AS (
  SELECT classid, objid, object.*
  FROM pg_depend JOIN pg_extension e ON (e.tableoid, e.oid) = (refclassid, refobjid),
    pg_identify_object(classid, objid, 0) object
  WHERE deptype = 'e' AND extname = ANY (@EXTENSIONS@))
SELECT format('%s %s %s', coalesce((parse_ident(schema))[1], '-'),
    CASE WHEN classid = 'pg_class'::regclass AND type <> 'sequence' THEN 'TABLE'
      WHEN type = 'aggregate' THEN 'FUNCTION' WHEN type = 'server' THEN 'FOREIGN SERVER'
      ELSE upper(replace(type, '-', ' ') COLLATE "C") END,
    CASE WHEN classid = 'pg_proc'::regclass
      THEN (SELECT format('%I(%s)', proname, pg_get_function_identity_arguments(oid)) FROM pg_proc WHERE oid = objid)
      ELSE name END)
FROM members
UNION ALL
SELECT format('%s COLUMN %s.%I', (parse_ident(schema))[1], name, attname)
FROM members JOIN pg_attribute ON classid = 'pg_class'::regclass AND attrelid = objid WHERE attacl IS NOT NULL
UNION ALL
SELECT unnest(ARRAY['pg_catalog', '- LANGUAGE'])
