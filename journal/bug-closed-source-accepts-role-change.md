# A closed source accepts a superuser's changes of roles and sequences

**Found** by a model that tested the import. **Open,** and no fix was built.

**Cause.** After the cutover, a superuser can still start a `READ WRITE` transaction in the source. Triggers refuse its rows and
DDL, but role commands, `nextval` and `lo_create` fire none. Roles belong to the whole server, whose other databases must stay usable.

**Test.** `adoption_closed_source_accepts_role_change.py`, an expected failure.
