-- Gives the role :'source_owner' the policies and granted privileges of pg_database_owner, which cannot
-- have an explicit member. It gets none on the objects of that role, because row security would hide
-- rows from it that an owner sees.
WITH former_member AS (
  SELECT oid::regrole AS role_id, 'pg_database_owner'::regrole::oid AS group_id FROM pg_roles
  WHERE rolname = :'source_owner' AND oid >= 16384 AND NOT pg_has_role(oid, 'pg_database_owner', 'USAGE'))
SELECT format('ALTER POLICY %I ON %s TO %s', polname, polrelid::regclass,
  array_to_string(polroles::regrole[] || role_id, ', '))
FROM former_member JOIN pg_policy ON group_id = ANY (polroles) AND role_id <> ALL (polroles)
UNION ALL
SELECT format('GRANT %s %s TO %s%s', privilege_type, target, role_id, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
FROM former_member, (
  SELECT 'ON TABLE ' || oid::regclass, relowner, relacl FROM pg_class
  WHERE oid >= 16384
  UNION ALL SELECT format('(%I) ON TABLE %s', attname, oid::regclass), relowner, attacl
  FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE oid >= 16384 AND NOT attisdropped
  UNION ALL SELECT 'ON SCHEMA ' || oid::regnamespace, nspowner, nspacl FROM pg_namespace
  UNION ALL SELECT 'ON ROUTINE ' || oid::regprocedure, proowner, proacl FROM pg_proc
  UNION ALL SELECT 'ON TYPE ' || oid::regtype, typowner, typacl FROM pg_type
) objects (target, owner_id, acl), aclexplode(nullif(acl, '{}'))
WHERE grantee = group_id AND owner_id <> group_id \gexec
