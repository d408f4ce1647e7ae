-- The values of postgres.collation and postgres.ctype for the source, its collation version, and
-- whether it has ICU rules. Every cluster uses UTF-8. The columns of pg_database vary by release.
SELECT unnest(ARRAY[
    CASE columns ->> 'datlocprovider'
        WHEN 'i' THEN 'icu:' || coalesce(columns ->> 'datlocale', columns ->> 'daticulocale')
        WHEN 'b' THEN 'builtin:' || (columns ->> 'datlocale')
        ELSE CASE WHEN is_portable OR datcollate IN ('C', 'POSIX') THEN datcollate::text
            ELSE split_part(split_part(datcollate, '.', 1), '@', 1) || '.UTF-8' END END,
    CASE WHEN is_portable OR datctype IN ('C', 'POSIX') THEN datctype::text
        ELSE split_part(split_part(datctype, '.', 1), '@', 1) || '.UTF-8' END,
    coalesce(columns ->> 'datcollversion', 'none'),
    (columns ->> 'daticurules' IS NOT NULL)::text])
FROM pg_database d, to_jsonb(d) columns,
    LATERAL (SELECT encoding = pg_char_to_encoding('UTF8')) utf8 (is_portable)
WHERE datname = current_database()
