# A rule of an earlier release repeated identity values

**Found** by a model that read the code, and reproduced by another on the release with format 3. An `ON INSERT DO INSTEAD` rule that
stores `NEW.id` gave the id 1 on both replicas.

**Cause.** `NEW` copies the column's default into a statement without the [identity trigger](identity-values.md). `CREATE RULE`
refuses such a rule, but an upgraded database can already have one.

**Fix.** A transaction gets `0A000` at its commit if it has written such a table and holds the lock of its identity sequence.
That also covers `DO INSTEAD`, which fires no trigger of the table, and a rule that an old log creates.

**Cost (reasoned).** One catalog lookup at the commit of a general transaction that has used a sequence. With `DO ALSO`, an insertion
of an explicit id is refused too. An old `ON UPDATE DO INSTEAD` rule is still not checked for `SET id = DEFAULT`, because the locks do not
distinguish that from an `INSERT`.

**Test.** `RowFallbackTest.refusesIdentityDrawThroughRuleOfEarlierFormat`.
