# The renumbering of an upgrade fails for a large schema

**Status.** This page describes format 4. [Object ids from the log](../object-ids.md) has replaced its design, and lists what is still open.

Found by a model that tested upgrades, with 1,000 partitions of 16 indexes each.

**Symptom.** `CALL lazyrep_internal.renumber_relations()` gets `53200`. Nothing changes, so the old ids still differ by replica.

**Cause.** One transaction locks each relation, and the placeholder of each old id.

**Not attempted.** The call could take a limit, and be repeated. Each part must then keep the order of a table's indexes.

**Workaround.** With `max_locks_per_transaction = 1024` in the replica's `postgresql.conf` and a restart, the call renumbered
the test's 10,000 views in 65 s (one run, one replica, on a loaded machine).

**Test.** `operator_renumbering_exhausts_lock_table.py`, an expected failure.
