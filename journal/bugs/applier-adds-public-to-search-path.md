# The applier searched `public` although no session did

Found by a model that tested the fix of [the index settings](../index-settings.md), which introduced it.

**Symptom.** The database's path was `app`, and `citext` was in `public`. The applier evaluated a partial unique index's function with the
operator of `citext`, and clients with that of `text`. A row missed the index, and a seat was sold twice.

**Cause.** `build_search_path` always appended `public`. That was harmless while the path was only a retry after an error.

**Fix.** It has `public` only if no path is stored. A row's statement still adds it after an error for a missing object.

**Cost.** None. **Test.** `test_applier_adds_public_to_search_path.py`.
