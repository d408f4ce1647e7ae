-- Separates the agent's functions from the session of the client that calls them.

-- A function that fixes its search_path also gets the other parameters that change how SQL and
-- PL/pgSQL are read or run. Older minor versions lack the last one.
UPDATE pg_proc SET proconfig = proconfig || ARRAY(
    SELECT name || '=' || value
    FROM (VALUES ('array_nulls', 'on'), ('exit_on_error', 'off'), ('plpgsql.extra_errors', 'none'),
        ('plpgsql.extra_warnings', 'none'), ('quote_all_identifiers', 'off'),
        ('standard_conforming_strings', 'on'), ('transform_null_equals', 'off'),
        ('restrict_nonsystem_relation_kind', '')) settings (name, value)
    WHERE current_setting(name, true) IS NOT NULL AND strpos(proconfig::text, name || '=') = 0)
WHERE 'search_path=pg_catalog, pg_temp' = ANY (proconfig)
    AND pronamespace IN ('pg_catalog'::regnamespace, 'lazyrep_internal'::regnamespace);

-- PL/pgSQL resolves the types of variables once for each backend, under the search_path of the first
-- caller. A client could substitute a domain, whose checks would then run for the superuser's calls.
DO $$
DECLARE
    signature regprocedure;
BEGIN
    FOR signature IN
        SELECT oid FROM pg_proc WHERE pronamespace = 'lazyrep_internal'::regnamespace
            AND concat(proconfig) !~ 'search_path='
            AND prosrc ~ '\mDECLARE\M(?!(\s+\w+ pg_catalog\.[^;]*;)+\s+BEGIN\M)'
            AND has_function_privilege('public', oid, 'EXECUTE')
    LOOP
        EXECUTE format('REVOKE ALL ON ROUTINE %s FROM PUBLIC', signature);
    END LOOP;
END $$;
