# The first concurrent migrations of a role abort each other

**Found** by a model that tested the core. Three slow transactions created different tables, and got `40001` if their role owned
no table yet. This is open.

**Cause.** Each early apply creates the same function of the role in `lazyrep_private`, and the second one gets `23505` in `pg_proc`.

**Attempt.** None. That function would have to be committed before the first early apply, or be private to each.

**Test.** `apply_first_migrations_of_role_collide.py` is an expected failure.
