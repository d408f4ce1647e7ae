# The settings of a client's index expressions

## The problem

The agent's sessions run in UTC with the path `pg_catalog`, so that row images are equal everywhere. An index on `age()`, which PostgreSQL
calls immutable, or on a wrapper of `timestamptz::date` has keys that depend on the zone. An [earlier fix](bugs/index-in-other-time-zone.md) sent the
zone with each write. Tests then found five more places that evaluated such expressions in UTC, and reading found five others. No comparison
covers an index, so all passed `verify`.

`index-builds.sql` now selects the settings for everything that has none of its own, and `run_index_build` is the only way in which the agent
rebuilds an index.

## A restore

It rebuilds the indexes of a base backup, because a lost write leaves an old page with a valid checksum. None of the options was timed.

| option | outcome |
|---|---|
| Rebuild in the database's default zone | Wrong for a driver that sends its own zone, as JDBC does, and for a role's default. |
| Keep every index that can depend on the zone | Any function of a client can, so all of those indexes would lose the protection. |
| Keep it if `amcheck` passes | It needs the zone too, cannot tell a second zone from damage, and covers only B-trees. |
| Record the zones of all writes | A commit in place bypasses the applier, and existing data has no record. |
| **Evaluate the keys in several zones** | Equal keys are rebuilt. Otherwise the index is kept, unless a scan for `IS NULL` and `IS NOT NULL`, which needs no key, differs from the table. |

The probe has the two extreme offsets, three rules for daylight saving time, and every stored default. It is not a proof: a key that changes
only with the transition dates of a fourth rule, in a zone that only sessions set, is rebuilt in the default zone. A kept GIN, hash or BRIN
index, or one whose predicate can depend on the zone, is not checked for a lost write, as in a physical backup of one server.

## The search path

Sending the writer's path with its rows looked symmetric, but replicas run the function as the table's owner. Any writer could then select
code for the owner to run, and so could any role through its own stored default. Only the owner's and the database's count.

Two first guesses were wrong, as a model that retested them showed. The path was used only after an error, as in 0.2.0, but a comparison of `citext` silently
finds the operator of `text`, and a partial unique index sold a seat twice (`test_applier_resolves_operator_in_pg_catalog.py`). Every table whose index calls a client's
function now gets it at once. And the stored defaults came before the table's schema, which gave a tenant's table the helper of `public`
(`test_applier_prefers_default_path_to_table_schema.py`). A session whose own path selects yet another function still gets wrong keys on other replicas.

## The test

Running each suite a second time outside UTC would have doubled it. Instead, the sources of all import tests are in Europe/Berlin. The helpers
that fill a source or make a backup due add a table with such an index, and each cluster runs `amcheck` on it before it stops (`support/indexes.py`).
