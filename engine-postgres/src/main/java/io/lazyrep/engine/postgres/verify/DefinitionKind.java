package io.lazyrep.engine.postgres.verify;

/**
 * The queries that describe each kind of object. They have only the OIDs that the log has assigned,
 * and omit what one replica may have alone: temporary objects, pending indexes, a table's
 * fillfactor, whose default comes from the configuration at the time of the apply, and the
 * parameters of a TOAST table, which VACUUM FULL and CLUSTER can drop without a schema change.
 */
enum DefinitionKind {
  /**
   * REINDEX CONCURRENTLY replaces an index without a schema change, so indexes are described from
   * the snapshot's rows, and not by functions that read the current catalog.
   */
  RELATION(
      """
      SELECT oid::int8, concat(nspname, '.', relname) FROM lazyrep_internal.user_relations
      WHERE relkind IN ('r', 'p', 'm', 'v', 'S', 'c') ORDER BY nspname, relname""",
      """
      SELECT 'columns', concat(ROW(rank() OVER (ORDER BY attnum), attname, format_type(atttypid, atttypmod),
        attcollation::regcollation, attnotnull, attidentity, attgenerated, pg_get_expr(adbin, adrelid),
        attislocal, attstorage, attcompression, attstattarget, attoptions))
      FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
      WHERE attrelid = $1::oid AND attnum > 0 AND NOT attisdropped
      UNION ALL
      SELECT 'constraints', concat(ROW(conname, contype, condeferrable, condeferred,
        (SELECT relname FROM pg_class i WHERE i.oid = conindid), conexclop::regoperator[],
        CASE WHEN contype IN ('c', 'f', 'n') THEN pg_get_constraintdef(oid) END))
      FROM pg_constraint WHERE conrelid = $1::oid
      UNION ALL
      SELECT 'indexes', concat(ROW(relname, amname, indisunique, indnullsnotdistinct, indnkeyatts, indoption,
        indisreplident, indisclustered, reloptions, obj_description(indexrelid, 'pg_class'),
        ARRAY(SELECT ROW(attstattarget, attoptions) FROM pg_attribute WHERE attrelid = indexrelid ORDER BY attnum),
        pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid), ARRAY(
          SELECT ROW((SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[field]),
            (SELECT opcname FROM pg_opclass o WHERE o.oid = indclass[field]), indcollation[field]::regcollation)
          FROM generate_series(0, indnatts - 1) field)))
      FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = relam
      WHERE indrelid = $1::oid AND NOT lazyrep_internal.is_pending_index(indexrelid)
      UNION ALL
      SELECT 'privileges', concat(ROW(relowner::regrole, relrowsecurity, relforcerowsecurity))
      FROM pg_class WHERE oid = $1::oid
      UNION ALL
      SELECT 'privileges', concat(unnest(
        coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's'::"char" ELSE 'r' END, relowner))))
      FROM pg_class WHERE oid = $1::oid
      UNION ALL
      SELECT 'privileges', concat(ROW(attname, item)) FROM pg_attribute, unnest(attacl) item
      WHERE attrelid = $1::oid AND NOT attisdropped
      UNION ALL
      SELECT 'privileges', concat(ROW(polname, polcmd, polpermissive, polroles::regrole[],
        pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)))
      FROM pg_policy WHERE polrelid = $1::oid
      UNION ALL
      SELECT 'triggers', concat(ROW(tgenabled, pg_get_triggerdef(oid)))
      FROM pg_trigger WHERE tgrelid = $1::oid AND NOT tgisinternal
      UNION ALL
      SELECT 'rules', concat(ROW(ev_enabled, pg_get_ruledef(oid))) FROM pg_rewrite WHERE ev_class = $1::oid
      UNION ALL
      SELECT 'options', concat(ROW(relkind, reloftype::regtype, relreplident, relispopulated,
        (SELECT amname FROM pg_am a WHERE a.oid = relam),
        pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid),
        ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = oid ORDER BY inhseqno)))
      FROM pg_class WHERE oid = $1::oid
      UNION ALL
      SELECT 'options', concat(ROW(seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcache, seqcycle))
      FROM pg_sequence WHERE seqrelid = $1::oid
      UNION ALL
      SELECT 'lost counter', '' FROM pg_class c WHERE oid = $1::oid AND relkind = 'S' AND NOT EXISTS (
        SELECT FROM lazyrep_internal.sequences WHERE sequence_id = c.oid AND filenode = relfilenode)
      UNION ALL
      SELECT 'options', concat(ROW(refobjid::regclass, attname))
      FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
      WHERE classid = 'pg_class'::regclass AND objid = $1::oid AND refclassid = classid AND deptype = 'a'
      UNION ALL
      SELECT 'object ids', concat(ROW(object_name, id)) FROM (
        SELECT 'relation'::name, oid FROM pg_class WHERE oid = $1::oid
        UNION ALL SELECT 'type', reltype FROM pg_class WHERE oid = $1::oid
        UNION ALL SELECT relname, lazyrep_internal.get_lasting_id(indexrelid)
          FROM pg_index JOIN pg_class i ON i.oid = indexrelid
          WHERE indrelid = $1::oid AND NOT lazyrep_internal.is_pending_index(indexrelid)
        UNION ALL SELECT conname, oid FROM pg_constraint WHERE conrelid = $1::oid
        UNION ALL SELECT CASE WHEN NOT tgisinternal THEN tgname END, oid FROM pg_trigger WHERE tgrelid = $1::oid
        UNION ALL SELECT rulename, oid FROM pg_rewrite WHERE ev_class = $1::oid
        UNION ALL SELECT polname, oid FROM pg_policy WHERE polrelid = $1::oid
        UNION ALL SELECT stxname, oid FROM pg_statistic_ext WHERE stxrelid = $1::oid
      ) objects (object_name, object_id) JOIN lazyrep_internal.assigned_ids ON id = object_id::int8
      UNION ALL
      SELECT 'storage parameters', concat(ROW(relkind, parameter)) FROM pg_class, unnest(reloptions) parameter
      WHERE oid = $1::oid AND NOT (relkind = 'r' AND starts_with(parameter, 'fillfactor='))
      UNION ALL
      SELECT 'statistics', concat(ROW(pg_get_statisticsobjdef(oid), stxstattarget, stxowner::regrole))
      FROM pg_statistic_ext
      WHERE stxrelid = $1::oid AND stxnamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)"""),

  ROUTINE(
      """
      SELECT p.oid::int8, concat('routine ', nspname, '.', proname)
      FROM pg_proc p JOIN lazyrep_internal.user_schemas n ON n.oid = pronamespace
      ORDER BY nspname, proname, oidvectortypes(proargtypes) COLLATE "C"
      """,
      """
      SELECT 'signature', concat(ROW(pg_get_function_arguments(oid), pg_get_function_result(oid), prokind,
        prosecdef, proleakproof, proisstrict, provolatile, proparallel, proconfig, procost, prorows, prosupport))
      FROM pg_proc WHERE oid = $1::oid
      UNION ALL
      SELECT 'body', concat(ROW(lanname, prosrc, probin, pg_get_function_sqlbody(p.oid)))
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = $1::oid
      UNION ALL
      SELECT 'body', concat(ROW(to_jsonb(a) - '{aggsortop,aggtranstype,aggmtranstype}'::text[],
        aggsortop::regoperator, aggtranstype::regtype, aggmtranstype::regtype))
      FROM pg_aggregate a WHERE aggfnoid::oid = $1::oid
      UNION ALL
      SELECT 'object ids', concat(id) FROM lazyrep_internal.assigned_ids WHERE id = $1::oid::int8
      UNION ALL
      SELECT 'privileges', concat(ROW(proowner::regrole, item))
      FROM pg_proc LEFT JOIN unnest(coalesce(proacl, acldefault('f', proowner))) item ON true WHERE oid = $1::oid"""),

  /** The attributes of a composite type are those of a {@link #RELATION}. */
  TYPE(
      """
      SELECT t.oid::int8, concat('type ', nspname, '.', typname)
      FROM pg_type t JOIN lazyrep_internal.user_schemas n ON n.oid = typnamespace
      WHERE typtype IN ('d', 'e', 'r', 'm') OR typtype = 'b' AND typelem = '0'
        OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')
      ORDER BY nspname, typname""",
      """
      SELECT 'options', concat(ROW(typtype, format_type(typbasetype, typtypmod), typnotnull,
        typcollation::regcollation, pg_get_expr(typdefaultbin, '0'), typinput, typoutput, typreceive, typsend, typstorage))
      FROM pg_type WHERE oid = $1::oid
      UNION ALL
      SELECT 'options', concat(ROW(rngsubtype::regtype, rngcollation::regcollation, opcname, rngcanonical, rngsubdiff))
      FROM pg_range JOIN pg_opclass o ON o.oid = rngsubopc WHERE rngtypid = $1::oid
      UNION ALL
      SELECT 'labels', concat(ROW(rank() OVER (ORDER BY enumsortorder), enumlabel))
      FROM pg_enum WHERE enumtypid = $1::oid
      UNION ALL
      SELECT 'constraints', concat(ROW(conname, pg_get_constraintdef(oid))) FROM pg_constraint WHERE contypid = $1::oid
      UNION ALL
      SELECT 'object ids', concat(ROW(object_name, id)) FROM (
        SELECT 'type'::name, oid FROM pg_type WHERE oid = $1::oid
        UNION ALL SELECT 'array', typarray FROM pg_type WHERE oid = $1::oid
        UNION ALL SELECT enumlabel, oid FROM pg_enum WHERE enumtypid = $1::oid
        UNION ALL SELECT conname, oid FROM pg_constraint WHERE contypid = $1::oid
      ) objects (object_name, object_id) JOIN lazyrep_internal.assigned_ids ON id = object_id::int8
      UNION ALL
      SELECT 'privileges', concat(ROW(typowner::regrole, item))
      FROM pg_type LEFT JOIN unnest(coalesce(typacl, acldefault('T', typowner))) item ON true WHERE oid = $1::oid"""),

  /** A schema, with those of its objects that are of no other kind. */
  SCHEMA(
      "SELECT oid::int8, concat('schema ', nspname) FROM lazyrep_internal.user_schemas",
      """
      SELECT 'operators', concat(ROW(oid::regoperator, oprcode::oid::regprocedure, oprcom::regoperator,
        oprnegate::regoperator, oprcanmerge, oprcanhash, oprowner::regrole))
      FROM pg_operator WHERE oprnamespace = $1::oid
      UNION ALL
      SELECT 'operator classes', concat(ROW(opcname, (pg_identify_object('pg_opfamily'::regclass, opcfamily, '0')).identity,
        opcintype::regtype, opcdefault, opckeytype::regtype, opcowner::regrole))
      FROM pg_opclass WHERE opcnamespace = $1::oid
      UNION ALL
      SELECT 'operator classes', concat(ROW(opfname, amname, opfowner::regrole, member))
      FROM pg_opfamily f JOIN pg_am a ON a.oid = opfmethod LEFT JOIN LATERAL (
        SELECT concat(ROW(amopstrategy, amoppurpose, amopopr::regoperator)) FROM pg_amop WHERE amopfamily = f.oid
        UNION ALL SELECT concat(ROW(amprocnum, amproclefttype::regtype, amprocrighttype::regtype, amproc::oid::regprocedure))
        FROM pg_amproc WHERE amprocfamily = f.oid) members (member) ON true
      WHERE opfnamespace = $1::oid
      UNION ALL
      SELECT 'conversions', concat(ROW(conname, conforencoding, contoencoding, conproc, condefault, conowner::regrole))
      FROM pg_conversion WHERE connamespace = $1::oid
      UNION ALL
      SELECT 'collations', concat(ROW(to_jsonb(c) - '{oid,collnamespace,collowner,collversion}'::text[],
        collowner::regrole))
      FROM pg_collation c WHERE collnamespace = $1::oid
      UNION ALL
      SELECT 'text search', concat(ROW(dictname, tmplname, dictinitoption, dictowner::regrole))
      FROM pg_ts_dict JOIN pg_ts_template t ON t.oid = dicttemplate WHERE dictnamespace = $1::oid
      UNION ALL
      SELECT 'text search', concat(ROW(cfgname, cfgowner::regrole, maptokentype, mapseqno, mapdict::regdictionary))
      FROM pg_ts_config c LEFT JOIN pg_ts_config_map ON mapcfg = c.oid WHERE cfgnamespace = $1::oid
      UNION ALL
      SELECT 'object ids', concat(ROW(object_name, id)) FROM (
        SELECT nspname, oid FROM pg_namespace WHERE oid = $1::oid
        UNION ALL SELECT oprname, oid FROM pg_operator WHERE oprnamespace = $1::oid
        UNION ALL SELECT collname, oid FROM pg_collation WHERE collnamespace = $1::oid
        UNION ALL SELECT cfgname, oid FROM pg_ts_config WHERE cfgnamespace = $1::oid
        UNION ALL SELECT dictname, oid FROM pg_ts_dict WHERE dictnamespace = $1::oid
      ) objects (object_name, object_id) JOIN lazyrep_internal.assigned_ids ON id = object_id::int8
      UNION ALL
      SELECT 'privileges', concat(ROW(nspowner::regrole, item))
      FROM pg_namespace LEFT JOIN unnest(coalesce(nspacl, acldefault('n', nspowner))) item ON true WHERE oid = $1::oid"""),

  /** The first password of the database's owner comes from each node's configuration. */
  ROLE(
      """
      SELECT oid::int8, concat('role ', rolname) FROM pg_authid
      WHERE oid >= '16384' AND oid NOT IN (%s)"""
          .formatted(DefinitionKind.UNLOGGED_ROLES),
      """
      SELECT 'options', concat(ROW(rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication,
        rolbypassrls, rolconnlimit, rolvaliduntil, shobj_description(oid, 'pg_authid')))
      FROM pg_roles WHERE oid = $1::oid
      UNION ALL
      SELECT 'password', concat(rolpassword) FROM pg_authid
      WHERE oid = $1::oid AND oid NOT IN (SELECT datdba FROM pg_database)
      UNION ALL
      SELECT DISTINCT 'memberships', concat(ROW(roleid::regrole, to_jsonb(m) - '{oid,roleid,member,grantor}'::text[]))
      FROM pg_auth_members m WHERE member = $1::oid AND roleid NOT IN (%s)"""
          .formatted(DefinitionKind.UNLOGGED_ROLES)),

  DATABASE(
      "SELECT oid::int8, concat('database ', datname) FROM pg_database WHERE datname = current_database()",
      """
      SELECT 'settings', concat(ROW(setrole::regrole, setdatabase = $1::oid, setting))
      FROM pg_db_role_setting, unnest(setconfig) setting
      WHERE setdatabase IN ('0', $1::oid) AND (setrole = '0' OR setrole >= '16384') AND setrole NOT IN (%1$s)
      UNION ALL
      SELECT 'extensions', concat(ROW(extname, extnamespace::regnamespace, extversion)) FROM pg_extension
      UNION ALL
      SELECT 'comments', concat(shobj_description($1::oid, 'pg_database'))
      UNION ALL
      SELECT 'comments', concat(ROW(object.type, object.identity, description))
      FROM pg_description, pg_identify_object(classoid, objoid, objsubid) object
      WHERE (objoid >= '16384' OR classoid = 'pg_namespace'::regclass) AND object.identity !~ '[[:<:]]pg_temp(_[0-9]+)?[.]'
        AND NOT (classoid = 'pg_class'::regclass AND objoid IN (SELECT indexrelid FROM pg_index))
      UNION ALL
      SELECT 'casts', concat(ROW(castsource::regtype, casttarget::regtype, castfunc::regprocedure, castcontext, castmethod))
      FROM pg_cast WHERE oid >= '16384' AND NOT EXISTS (
        SELECT FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
        WHERE t.oid IN (castsource, casttarget) AND starts_with(nspname, 'pg_temp_'))
      UNION ALL
      SELECT 'default privileges', concat(ROW(defaclrole::regrole, defaclnamespace::regnamespace, defaclobjtype, item))
      FROM pg_default_acl LEFT JOIN unnest(defaclacl) item ON true
      WHERE defaclnamespace = '0' OR defaclnamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)
      UNION ALL
      SELECT 'privileges', concat(ROW(datdba::regrole, item))
      FROM pg_database LEFT JOIN unnest(coalesce(datacl, acldefault('d', datdba))) item
        ON EXISTS (SELECT FROM aclexplode(ARRAY[item]) WHERE grantee NOT IN (%1$s))
      WHERE oid = $1::oid"""
          .formatted(DefinitionKind.UNLOGGED_ROLES));

  /** Selects the roles without a key from the log, which may exist on only one attached server. */
  private static final String UNLOGGED_ROLES =
      """
      SELECT oid FROM pg_authid WHERE oid >= '16384'
      EXCEPT SELECT role_id FROM lazyrep_internal.assigned_role_keys
      EXCEPT SELECT datdba FROM pg_database WHERE datname = current_database()""";

  /** Returns the OID and the name of each object. Objects with one name have a fixed order. */
  final String listQuery;

  /** Returns distinct rows with a part and a description, for the object whose OID is $1. */
  final String descriptionQuery;

  DefinitionKind(String listQuery, String descriptionQuery) {
    this.listQuery = listQuery;
    this.descriptionQuery = descriptionQuery;
  }
}
