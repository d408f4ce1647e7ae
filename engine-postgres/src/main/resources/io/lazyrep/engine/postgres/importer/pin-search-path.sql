-- pg_restore loads rows with an empty search_path, so a function of a generated column, an index or a CHECK
-- would miss its unqualified names. Each routine gets the database's path, and a marker, until the load ends.
RESET search_path;
SELECT pg_catalog.current_setting('search_path') AS default_path \gset
SET search_path = pg_catalog;
UPDATE pg_proc SET proconfig = proconfig || ARRAY['search_path=' || :'default_path', 'lazyrep_import.is_pinned=on']
WHERE oid IN (SELECT oid FROM lazyrep_internal.user_functions) AND prokind = 'f' AND prosqlbody IS NULL
  AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
  AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE starts_with(setting, 'search_path='));
