# A major upgrade locked out a member of the owner

Found by a model that tested the import.

**Symptom.** After the move from PostgreSQL 15 to a later version, the role had no password, and no client could set
one.

**Cause.** From PostgreSQL 16 on, the owner must be a member of a role to alter it, and memberships cannot form a cycle.

**Fix.** The check refuses a login role of that kind that would have no password, and names the remedy. It lists the
owner's other members, and the `CREATEROLE` roles whose reach shrinks.

**Cost (reasoned).** The membership must be revoked before the move.

**Tests.** `adoption_major_upgrade_locks_out_role.py`.
