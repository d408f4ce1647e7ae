# One cast with side effects makes unrelated DDL get `0A000` (open)

Found by a model that tested clients.

**Symptom.** The function of a user-defined cast inserts a row. A new index or `CHECK` constraint that calls another,
immutable user function then gets `0A000`, which names the cast's function. If such an index exists first,
`CREATE CAST` gets that error. Nothing is committed. PostgreSQL accepts all three.

**Cause.** Code can use a cast without naming its function. Once replicas repeat any user function,
`check_side_effects` therefore treats the functions of all user-defined casts as reachable. By the code, the same holds
for operators.

**Option, not built.** Count an explicit-only cast only if reachable code names its target type. A type can also be
reached through a domain, an array or `%TYPE`, and a missed cast would let replicas write outside the log.

**Test.** The expected failure `sql_outcomes_differ_from_one_server.py`.
