# After the upgrade from format 1, stored expressions called the native `txid_current()`

Found by a model that tested upgrades. A view with `column_id = txid_current()` was empty on an upgraded replica,
and right on one that had replayed the log. `pg_dump` wrote `lazyrep_txid_current()`.

**Cause.** The agent renames a built-in function and creates its replacement under the old name. A stored
expression holds the function's object id, and only column defaults were repaired.

**Fix.** At each start, `rebind-calls.sql` replaces the id of every renamed built-in function in every stored
expression of a user's schema. That also repairs a cluster that was upgraded earlier. Values that such an expression
has already stored stay as they are.

**Cost.** Reasoned: one scan of the stored expressions at each start.

**Test.** `StoredCallUpgradeTest`. An upgrade from the real format 1 release was also run once, outside CI.
