# Two `SHARE` table locks exclude each other (open)

Seen once by a model, and confirmed by another.

**Symptom.** At snapshot isolation, a second `LOCK TABLE ... IN SHARE MODE NOWAIT` gets `55P03`. Without `NOWAIT` it waits for 2 s behind
an idle holder, and the later commit gets `40001`. At `READ COMMITTED` both commit, unless the sessions have `lazyrep.replica`.

**Cause.** `FenceRequest` gives `SHARE` the exclusive fence of the stronger modes, and the lock counts as a write of the table at commit.

**No fix was built.** It needs a shared mode in the fence and in certification, which must still exclude every writer. These checks prevent
double sales, and the bug causes only waits and errors.

**Test.** `isolation_share_locks_exclude_each_other.py`, an expected failure.

**Under the lease.** Both holders share the native lock at home. A leased table whose `LOCK TABLE` precedes the snapshot is recorded, but
not certified. Treating `SHARE` as a weak lock was rejected, because a lock after the snapshot would then miss rows.
