# Orphaned temporary objects stopped replay

Found by a model that tested durability. A session had a temporary view during a base backup. Each replica that
restored the backup then failed at a later `ALTER TABLE` of the view's table. A crash left the same objects.

PostgreSQL removes them only when a backend reuses their schema, and the applier could only terminate live sessions.
Every start of the engine now drops the contents of all temporary schemas, before the applier opens. Each object has a
transaction of its own, so that their locks cannot exhaust the lock table. A model that retested the fix found that
an aggregate without arguments then prevented the start. It is now dropped, and a drop that fails is only logged.

The cost is one query at each start, and one drop for each orphan (reasoned). The tests are
`durability_orphaned_temporary_object.py` and `EngineFailureTest`.
