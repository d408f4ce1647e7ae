-- Runs the checks that refuse a client's DDL on the whole schema, and collects their messages in a
-- table. The caller rolls the transaction back.
BEGIN;
SET LOCAL session_replication_role = replica;
CREATE TEMPORARY TABLE refusals (message text);

CREATE OR REPLACE FUNCTION lazyrep_internal.refuse(cause text, alternative text) RETURNS void
LANGUAGE sql AS $$ INSERT INTO pg_temp.refusals VALUES (cause || '. ' || alternative) $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.is_own_row(table_id oid, row_id tid, row_xmin xid) RETURNS boolean
LANGUAGE sql STABLE AS 'SELECT true';

SELECT lazyrep_internal.check_definitions('', ARRAY(SELECT oid FROM lazyrep_internal.user_relations));
SELECT lazyrep_internal.check_final_definitions(ARRAY(SELECT oid FROM lazyrep_internal.user_relations));
SELECT lazyrep_internal.check_side_effects('');
SELECT lazyrep_internal.check_stored_defaults(NULL);

-- Only a superuser can create the following objects, so no check of a client's DDL covers them.
SELECT lazyrep_internal.refuse(format('event trigger %I cannot be replicated', evtname), 'Drop it.')
FROM pg_event_trigger WHERE evtname !~ '^lazyrep_';

SELECT lazyrep_internal.refuse(
  format('function %s is written in the untrusted language %s', p.oid::regprocedure, lanname),
  'Rewrite it in SQL or PL/pgSQL.')
FROM pg_proc p
JOIN pg_language l ON l.oid = prolang
JOIN lazyrep_internal.user_schemas n ON n.oid = pronamespace
WHERE NOT lanpltrusted AND prokind <> 'a' AND NOT EXISTS (
  SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'));

-- Conflict keys follow the equality of built-in and extensions' operator classes, and the agent's own
-- statements call the support functions. Each class has a family, and a default class also applies inside
-- arrays, ranges and composites.
SELECT lazyrep_internal.refuse(
  format('%s is user-defined, and cannot be replicated', pg_describe_object(tableoid, oid, 0)),
  'Drop it, and index an expression instead.')
FROM (
  SELECT tableoid, oid, tableoid AS code_class_id, oid AS code_id FROM pg_opclass
  UNION ALL SELECT tableoid, oid, tableoid, oid FROM pg_opfamily
  UNION ALL SELECT tableoid, oid, 'pg_proc'::regclass, amproc::oid FROM pg_amproc
    WHERE amprocfamily IN (SELECT objid FROM pg_depend WHERE classid = 'pg_opfamily'::regclass AND deptype = 'e')
  UNION ALL SELECT tableoid, oid, 'pg_operator'::regclass, amopopr FROM pg_amop
    WHERE amopfamily IN (SELECT objid FROM pg_depend WHERE classid = 'pg_opfamily'::regclass AND deptype = 'e')) objects
WHERE code_id >= 16384
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = code_class_id AND objid = code_id AND deptype = 'e');

-- Such a cast would also apply to the agent's SQL, and no client could drop it.
SELECT lazyrep_internal.refuse(
  format('the cast from %s to %s changes built-in types', castsource::regtype, casttarget::regtype),
  'Drop it, and convert the values in the statements that rely on it.')
FROM pg_cast WHERE oid >= 16384 AND castsource < 16384 AND casttarget < 16384
  AND (castcontext = 'i' OR castmethod = 'f');

-- monitoring.sql makes most predefined roles superusers before PostgreSQL 16. pg_shdepend omits their objects.
SELECT format($$
  SELECT lazyrep_internal.refuse(
    format('%%s belongs to %%I, which is a superuser in the cluster', pg_describe_object(o.tableoid, o.oid, 0), rolname),
    'Give it an ordinary owner.')
  FROM %s o JOIN pg_authid r ON r.oid = o.%I
  WHERE rolsuper AND rolname ~ '^pg_'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = o.tableoid AND objid = o.oid AND objsubid = 0 AND deptype = 'i')$$,
  c.oid::regclass, attname)
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND attname ~ 'owner$' AND atttypid = 'oid'::regtype \gexec

-- The owner can have relied on SUPERUSER or a predefined role, which it loses.
SELECT lazyrep_internal.refuse(
  format('the owner %s of %s has no privilege on %s in the cluster', v.relowner::regrole,
    pg_describe_object(v.tableoid, v.oid, 0), t.oid::regclass),
  'Grant it SELECT, or change the owner.')
FROM pg_class v
JOIN pg_rewrite r ON ev_class = v.oid AND ev_type = '1'
JOIN pg_depend ON classid = r.tableoid AND objid = r.oid AND refclassid = v.tableoid
JOIN pg_class t ON t.oid = refobjid AND t.oid <> v.oid AND t.relkind IN ('r', 'p', 'v', 'm')
WHERE v.oid IN (SELECT oid FROM lazyrep_internal.user_relations)
  -- pg_depend also lists a regclass constant, which is not in the range table and needs no privilege.
  AND strpos(ev_action::text, format(' :relid %s ', t.oid)) > 0
  AND NOT has_any_column_privilege(v.relowner, t.oid, CASE v.relkind WHEN 'm' THEN 'SELECT' ELSE 'SELECT, INSERT, UPDATE' END)
  AND (SELECT option_value FROM pg_options_to_table(v.reloptions) WHERE option_name = 'security_invoker')::boolean IS NOT TRUE;

-- From PostgreSQL 16 on, only a member of a role can administer it, and memberships cannot form a cycle.
SELECT lazyrep_internal.refuse(
  format('role %I needs a new password, which %s cannot set for its own member', rolname, datdba::regrole),
  'Revoke that membership, or make the role NOLOGIN.')
FROM pg_authid r JOIN pg_database ON datname = current_database()
WHERE current_setting('server_version_num')::integer >= 160000 AND r.oid >= 16384 AND r.oid <> datdba
  AND rolcanlogin AND rolpassword IS NULL AND pg_has_role(r.oid, datdba, 'MEMBER');

-- A session would start without a default whose locale or time zone is not installed here.
DO $$
DECLARE
  setting text;
BEGIN
  FOR setting IN SELECT DISTINCT item FROM pg_db_role_setting, unnest(setconfig) item WHERE item ~* '^(lc_|timezone)' LOOP
    BEGIN
      PERFORM set_config(split_part(setting, '=', 1), substring(setting FROM '=(.*)'), true);
    EXCEPTION WHEN invalid_parameter_value THEN
      PERFORM lazyrep_internal.refuse(format('the default %s is not installed here', setting),
        'Install it, or store another value with ALTER DATABASE or ALTER ROLE.');
    END;
  END LOOP;
END $$;
