-- Reverts pin-search-path.sql.
UPDATE pg_proc SET proconfig = nullif(trim_array(proconfig, 2), '{}') WHERE 'lazyrep_import.is_pinned=on' = ANY (proconfig);
