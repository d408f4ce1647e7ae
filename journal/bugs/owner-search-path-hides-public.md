# The owner's stored path hides `public` from the applier (open)

Found by a model that tested [the preceding fix](applier-adds-public-to-search-path.md). Release 0.2.0 has it too.

**Symptom.** The table's owner has the stored path `app`, and the writers use another role with the built-in path. A partial unique index's
function compares `citext`. The applier uses the operator of `text`, so a row misses the index and a seat is sold twice.

**Cause.** The applier guesses the writer's path. Always appending `public` is wrong for the preceding case, and omitting it is wrong for this one.

**Direction.** No guess is right for both. Log the writer's path with its rows, as for the time zone, without letting it select code for the owner's role.

**Test.** `test_owner_search_path_hides_public.py`, an expected failure.
