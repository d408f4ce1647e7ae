-- What prevents an online import, beyond what prevents every import.
SELECT message FROM (VALUES
  (current_setting('is_superuser') <> 'on', 'an online import needs a superuser. Connect as one.'),
  (pg_is_in_recovery(), 'the source is a standby. Connect to its primary.'),
  (current_setting('wal_level') <> 'logical',
    format('wal_level is %s in the source. Set it to logical, and restart the source.', current_setting('wal_level'))),
  ((SELECT count(*) FROM pg_replication_slots WHERE slot_name <> @SLOT@) >= current_setting('max_replication_slots')::int,
    'the source has no free replication slot. Raise max_replication_slots.'),
  ((SELECT count(*) FROM pg_stat_replication) + 2 > current_setting('max_wal_senders')::int,
    'the source has fewer than 2 free WAL senders. Raise max_wal_senders.'),
  (current_setting('synchronous_standby_names') ~ '\*',
    'the import would count as a synchronous standby of the source. Replace * in synchronous_standby_names with names.')
) checks (has_failed, message)
WHERE has_failed
UNION ALL
SELECT format('table %s has a virtual column and no key as its replica identity, so its updates would fail while it '
  'is published. Give it a primary key and REPLICA IDENTITY DEFAULT.', oid::regclass)
FROM (@SOURCE_TABLES@) t
WHERE oid = ANY (@TABLES@) AND has_virtual_column AND (needs_full_identity OR relreplident = 'f')
UNION ALL
SELECT format('a generated column of table %s uses tableoid, which differs in the copy. Drop it.', adrelid::regclass)
FROM pg_attrdef WHERE adrelid = ANY (@TABLES@) AND adbin::text ~ ':varattno -'
