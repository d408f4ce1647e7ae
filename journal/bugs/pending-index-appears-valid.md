# pg_dump could include a pending index

**Found** by a model that ran dumps beside concurrent index builds: 2 of 22 had one.

**Cause.** The local build committed `indisvalid`, and the applier cleared it in a later transaction.

**Fix.** The event trigger `on_index_build_end` clears it instead. `ddl_command_end` fires in the last transaction of
`CREATE INDEX CONCURRENTLY`, which has set the flag, so no snapshot has a valid pending index.

**Cost.** One more event trigger, which returns at once for other commands. The engine installs it at its start.

**Test.** `clients_pending_index_appears_valid.py`, which failed in its first build before.
