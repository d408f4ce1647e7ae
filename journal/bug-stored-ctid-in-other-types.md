# A `ctid` that was stored as `jsonb` made a routine delete another row

**Found** by a model that tested clients. A routine assigned the stored value to a `tid` variable, on another replica.

**Cause.** The [refusing casts](bug-selected-ctid-refused.md) covered only `text`, `varchar` and `bpchar`. PL/pgSQL converts every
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

The first and the last rule read text. A routine that gets its whole query, or the name `ctid`, from data is not seen.

**Tests.** `IndirectValuesTest`, and `test_stored_ctid_in_dynamic_sql.py`.
