# A `ctid` that was stored as `jsonb` made a routine delete another row

**Found** by a model that tested clients. A routine assigned the stored value to a `tid` variable, on another replica.

**Cause.** The [refusing casts](selected-ctid-refused.md) covered only `text`, `varchar` and `bpchar`. PL/pgSQL converts every
other type through its text.

**Fix.** The casts also cover `name`, `json`, `jsonb`, `xml` and `point`.

**Cost (reasoned).** A routine cannot keep a selected `ctid` in these types either. A top-level cast from them, which one server
rejects except for `name`, succeeds.

**Left at first.** A literal in dynamic SQL passes through no cast. By the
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

**Second fix.** Three rules close the forms above, and keep `format('%L', r.ctid)`:

- `AddressSplices` finds the expression that `format` or a concatenation puts beside `ctid`. It must name `ctid`, an alias of it, or a
  variable of the type `tid`. Refusing all such dynamic SQL was rejected, because deleting by `ctid` from a table that a parameter names is ordinary.
- `update_address_casts` gives the refusing casts to the base and composite types of users.
- Code that uses `ctid` cannot build a `tid` column from JSON or XML.

The first and the last rule read text, so they missed a routine that gets its query, a condition or the name `ctid` from data.

**Third fix.** The trace of dynamic SQL already shows each statement that a routine parses. `DynamicAddressCheck` analyzes those
texts like code, and refuses a transaction that both uses `ctid` and has a literal, bound or stored `tid`. A selected `ctid` that a
routine has spliced is a literal too, and no text shows its origin. So the check applies only if `DynamicTexts` cannot prove
that data supplies no more than quoted values, tables and limits. Refusing every traced use of `ctid` was not built, because a stored query
that deletes in batches by `ctid` is ordinary SQL.

**Cost (reasoned).** A routine that executes data cannot also splice a selected `ctid`, and must pass it with `USING`. Each of its
statements is tokenized once more.

**Tests.** `IndirectValuesTest`, `test_stored_ctid_in_dynamic_sql.py` and `test_stored_ctid_in_stored_query.py`.
