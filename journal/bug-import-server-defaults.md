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
