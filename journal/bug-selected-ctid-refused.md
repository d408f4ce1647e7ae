# A routine gets 0A000 for a ctid that it has selected

**Found** by a model that tested the fix for stored `ctid` values, which introduced it. **Open,** and no fix was built.

**Cause.** `AddressAssignments` does not follow six forms of assignment, and counts their values as stored. The earlier fix was
kept, because without it a routine can change another row.

**Test.** `isolation_selected_ctid_refused_in_routine.py`, an expected failure, lists the forms.
