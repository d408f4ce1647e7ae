-- What the import changes or leaves out, apart from extensions and passwords.
SELECT format('role %I loses the attribute %s', rolname, attribute)
FROM pg_roles, LATERAL (VALUES (rolsuper, 'SUPERUSER'),
  (rolreplication AND NOT rolsuper, 'REPLICATION'), (rolcreatedb AND NOT rolsuper, 'CREATEDB'))
  attributes (is_set, attribute)
WHERE is_set AND rolname !~ '^pg_' AND rolname <> @AGENT@
UNION ALL
SELECT format('role %s loses its membership in %s', member::regrole, roleid::regrole)
FROM pg_auth_members membership WHERE pg_get_userbyid(roleid) ~ '^pg_' AND pg_get_userbyid(member) !~ '^pg_'
  AND NOT (pg_get_userbyid(member) = @OWNER@ AND to_jsonb(membership) @> '{"inherit_option": false, "set_option": false}')
UNION ALL
SELECT format('role %s no longer owns the database and the objects of pg_database_owner', datdba::regrole)
FROM pg_database WHERE datname = current_database() AND pg_get_userbyid(datdba) <> @OWNER@
UNION ALL
SELECT format('the database''s connection limit of %s is left out', datconnlimit)
FROM pg_database WHERE datname = current_database() AND datconnlimit >= 0
UNION ALL
SELECT format('invalid index %s is left out', oid::regclass)
FROM pg_index JOIN pg_class ON oid = indexrelid
WHERE relkind = 'i' AND NOT indisvalid AND NOT (indisunique AND indisready)
UNION ALL
SELECT format('from PostgreSQL 16 on, the owner cannot alter or drop its own member %s', member::regrole)
FROM pg_auth_members WHERE pg_get_userbyid(roleid) = @OWNER@
UNION ALL
SELECT format('from PostgreSQL 16 on, role %I administers only the roles for which it has ADMIN OPTION', rolname)
FROM pg_roles
WHERE rolcreaterole AND NOT rolsuper AND rolname <> @OWNER@ AND current_setting('server_version_num')::integer < 160000
UNION ALL
SELECT format('role %I loses LOGIN, because it would inherit CONNECT in the cluster', rolname)
FROM pg_roles roles WHERE rolcanlogin AND rolname <> @OWNER@ AND @WOULD_GAIN_CONNECT@
UNION ALL
SELECT format('every role may use language %I', lanname)
FROM pg_language WHERE lanpltrusted AND NOT has_language_privilege('public', oid, 'USAGE')
UNION ALL
SELECT 'every role may create temporary tables'
WHERE NOT has_database_privilege('public', current_database(), 'TEMPORARY')
UNION ALL
SELECT format('the server''s default for %s is left out%s', setting_name,
  CASE WHEN setting_value IS NULL THEN ', because this connection overrides it' END)
FROM @SERVER_DEFAULTS@ WHERE NOT (affects_results AND setting_value IS NOT NULL AND @IS_IMPORTED_SETTING@)
UNION ALL
SELECT format('the stored default for %s of %s is left out', setting_name,
  CASE setrole WHEN 0 THEN 'the database' ELSE 'role ' || setrole::regrole END)
FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) setting_name
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND NOT @IS_IMPORTED_SETTING@
UNION ALL
SELECT DISTINCT format('the changed privileges on pg_catalog.%I are left out', object_name)
FROM (
  SELECT tableoid, oid, relnamespace, relname, relacl, acldefault('r', relowner) FROM pg_class
  UNION ALL SELECT tableoid, oid, pronamespace, proname, proacl, acldefault('f', proowner) FROM pg_proc
) objects (class_id, object_id, schema_id, object_name, acl, default_acl)
LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (class_id, object_id, 0)
WHERE schema_id = 'pg_catalog'::regnamespace AND acl <> coalesce(initprivs, default_acl)
  AND object_name !~ '^lazyrep_'
UNION ALL
SELECT format('publication %I is left out', pubname) FROM pg_publication
UNION ALL
SELECT format('subscription %I is left out', subname) FROM pg_subscription
WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
UNION ALL
SELECT DISTINCT format('the relations of tablespace %I move to the default one', spcname)
FROM pg_class JOIN pg_tablespace t ON t.oid = reltablespace WHERE spcname !~ '^pg_'
UNION ALL
SELECT format('materialized view %s is refreshed, not copied', oid::regclass)
FROM pg_class WHERE relkind = 'm' AND relispopulated
