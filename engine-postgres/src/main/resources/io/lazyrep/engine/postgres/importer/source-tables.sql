-- The replica identity of each table. key_numbers is null unless that is an index. Before PostgreSQL
-- 18, pgoutput omits generated columns, so a key with one is of no use.
SELECT c.oid, relreplident, indexrelid AS key_index_id, key_numbers,
  relreplident <> 'f' AND (key_numbers IS NULL OR EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (key_numbers) AND attgenerated <> ''))
    AS needs_full_identity,
  EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
    AS has_virtual_column
FROM pg_class c LEFT JOIN LATERAL (
  SELECT indexrelid, (indkey::int2[])[0:indnkeyatts - 1] AS key_numbers FROM pg_index
  WHERE indrelid = c.oid AND indisvalid AND indimmediate
    AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END) key_index ON true
