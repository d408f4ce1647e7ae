# A routine got 0A000 for a ctid that it had selected

**Found** by a model that tested the [fix for stored `ctid` values](stored-ctid-in-routine.md), which introduced it.

**Cause.** An analysis of the routine's text followed the values of `tid` variables. It refused the forms that it could not
parse, and missed fields and domains.

**Fix.** The analysis is deleted. A stored address is either a text or a column that contains the type `tid`.

- PL/pgSQL prefers an assignment cast to a type's input function. `row-addresses.sql` adds such casts from the text types, which
  give `0A000` inside a routine. So the server finds each conversion, whatever its syntax, and also in triggers.
- The check of columns now looks inside domains and composite types.

**Cost (reasoned).** A routine cannot keep a selected `ctid` in a text variable and convert it back. A top-level cast calls a
PL/pgSQL function, and a top-level `INSERT` of a text into a `tid` column no longer needs a cast.

Dynamic SQL has [its own fix](stored-ctid-in-other-types.md).

**Tests.** `isolation_selected_ctid_refused_in_routine.py`, and `IndirectValuesTest.acceptsOnlyValuesOfCtidInEachFormOfAssignment`,
which runs the forms of the deleted analysis's unit test on a cluster.
