# A `ctid` that was stored as `jsonb` made a routine delete another row

**Found** by a model that tested clients. A routine assigned the stored value to a `tid` variable, on another replica.

**Cause.** The [refusing casts](bug-selected-ctid-refused.md) covered only `text`, `varchar` and `bpchar`. PL/pgSQL converts every
other type through its text.

**Fix.** The casts also cover `name`, `json`, `jsonb`, `xml` and `point`.

**Cost (reasoned).** A routine cannot keep a selected `ctid` in these types either. A top-level cast from them, which one server
rejects except for `name`, succeeds.

**Open.** A literal in dynamic SQL passes through no cast: `isolation_stored_ctid_in_dynamic_sql.py` is an expected failure. By the
code, neither do a user-defined type such as `citext`, a whole composite value, or a `tid` column of `jsonb_to_record`.

**Failed attempt.** A prototype on plain PostgreSQL 15 replaced the input and output functions of `tid`. The output function recorded
each value in a transaction-local setting, and the input function refused all others. That needs a direct update of `pg_proc` for
the `cstring` argument, and a `name` result in place of a `cstring`. It refused the script's stored value and accepted
`format('%L', r.ctid)`, but had three faults:

| case | result |
|---|---|
| `format('%L', ctid)` in a parallel query | An error, because no setting can change there. |
| An exception handler uses the text of a `ctid` that its block has selected | `0A000`, because the rollback restores the setting. |
| The routine has printed an equal `ctid` of another table | The stored value is accepted. |

**Test.** `IndirectValuesTest.acceptsOnlyValuesOfCtidInEachFormOfAssignment`.
