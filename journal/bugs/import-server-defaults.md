# An import dropped the source's time zone and date style

Found by a model that tested the import.

**Symptom.** The same literal meant another instant or date in the cluster, and the import listed nothing.

**Cause.** It read only `pg_db_role_setting`, not the server's configuration.

**Fix.** The server's defaults that affect results become defaults of the database, as do custom settings if the user
can read `pg_file_settings`. Every other server default that a client could set is listed as left out. A locale or time
zone that is not installed is refused. A lost `CREATEDB` and a revoked `TEMPORARY` are now listed too. For a user who
cannot read the files, the server's custom settings remain invisible.

**Cost (reasoned).** Four small queries for each snapshot of the source.

**Tests.** `adoption_server_defaults_not_imported.py`.

## Retest

Found by a model that tested this fix.

| symptom | cause | fix |
|---|---|---|
| `plpgsql.variable_conflict` was dropped and not listed. | Only settings with the context `user` were read. | Superuser-only defaults other than `log_*` are listed as left out. |
| A stored `DateStyle` of `ISO` lost the server's field order. | The stored value was assumed to be complete. | It is completed from the server's. |
| A time zone on the server's command line was lost if the importing role stored another. | The file's value was taken. | The import also reads `postmaster.opts`, if its user may. |
| A reload of the source's configuration stopped an online import, and the message blamed the roles. | The defaults were part of the roles' hash. | The message names the setting. The import still stops until that is reverted, because the copy has the earlier value. |
| An online import of the previous release reported a schema change. | The hashed statements differ between the releases. | The message names the release. Such an import must be aborted. |

**Tests.** `adoption_more_server_defaults_are_lost.py`, `adoption_source_reload_stops_import.py` and
`adoption_upgrade_prevents_resumption.py`.
