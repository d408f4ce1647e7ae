# The first concurrent migrations of a role aborted each other

**Found** by a model that tested the core. Three slow transactions created different tables, and got `40001` if their role owned
no table yet.

**Cause.** Each early apply creates the same function of the role in `lazyrep_private`, and the second one gets `23505` in `pg_proc`.

**Fix.** That early apply starts again, as after a [collision of object ids](parallel-migrations-collide-in-object-ids.md).

**Test.** `apply_first_migrations_of_role_collide.py`.
