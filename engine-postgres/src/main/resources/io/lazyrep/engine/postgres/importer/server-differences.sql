-- What the import leaves out of a source that is no cluster. pg_dump omits the schema pg_catalog.
SELECT format('%s is left out, because it is in pg_catalog', pg_describe_object(class_id, object_id, 0))
FROM (
  SELECT tableoid, oid, pronamespace FROM pg_proc
  UNION ALL SELECT tableoid, oid, oprnamespace FROM pg_operator
  UNION ALL SELECT tableoid, oid, opcnamespace FROM pg_opclass
  UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type
  UNION ALL SELECT tableoid, oid, relnamespace FROM pg_class
  UNION ALL SELECT tableoid, oid, connamespace FROM pg_conversion
  UNION ALL SELECT tableoid, oid, cfgnamespace FROM pg_ts_config
  UNION ALL SELECT tableoid, oid, dictnamespace FROM pg_ts_dict
) objects (class_id, object_id, schema_id)
WHERE object_id >= 16384 AND schema_id = 'pg_catalog'::regnamespace AND NOT EXISTS (
  SELECT FROM pg_depend WHERE classid = class_id AND objid = object_id AND deptype IN ('e', 'i'))
UNION ALL
SELECT 'any custom setting in the server''s configuration is left out, because this user cannot read pg_file_settings'
WHERE NOT :'can_read_files'
