# An import from PostgreSQL 13 failed after it had loaded the rows

**Found** by a model that retested the import. No release has it.

**Effect.** `import` exited with `role "pg_database_owner" does not exist`.

**Cause.** a4c62964 asked the source whether its owner inherits that role, which PostgreSQL 14 introduced.

**Fix.** The query no longer fails if the role is missing.

**Test.** The tester's script fails before the fix and passes after it. It is not in CI, which has no PostgreSQL 13.
