# `renumber_relations` changed equal ids and left different ones

**Status.** This page describes format 4. [Object ids from the log](../object-ids.md) has replaced its design, and lists what is still open.

**Found** by a model that tested the operator's tools. Both faults came with [that procedure](object-ids-differ.md), which takes
the objects whose id is not in `assigned_ids` on its own replica.

**Imported ids.** The call locked every imported table and changed its id, so an advisory lock on `'tickets'::regclass` had two
holders. An import gives all replicas the same files, but recorded no ids. It now adds them to `assigned_ids`. The test is
`ImportTest.listsWhatCannotBeReplicatedAndThenImportsTheRest`.

**Open.** `REINDEX CONCURRENTLY` is not logged. If the call's replica has missed one, the call succeeds and that index keeps different
ids: `apps_renumbering_skips_other_replica.py` is an expected failure.

**Attempt.** The call also logged the origin's id of every other index, and a replica with another id took that one again. The script
passed. In two runs with 240 calls beside repeated `REINDEX CONCURRENTLY`, a replica restarted its engine once, for an unknown reason.
A lead: the applier resolves the indexes before it locks their tables, so a rebuild can replace one in between.
