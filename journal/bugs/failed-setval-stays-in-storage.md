# A failed setval stayed in one replica's `last_value`

Found by a model that tested the core under faults.

**Symptom.** A forward `setval` got `57014` while the certifier was paused. `last_value` was then 999999 on that replica and 2 on
the other, and `nextval` gave 3. If the value was near the bound of an identity, inserts on that replica got `2200H`.

**Cause.** The native `setval` ran first, to check the bounds. The failed call left the counter's epoch as it was, and only a later
epoch moves the storage back.

**Fix.** `set_value` takes the sequence's lock, reads the bounds from the catalog, and moves the storage after the agent's reply.
The applier can store a later `setval` in between, so it then reads the counter's epoch, and aligns the storage if that has risen.
No test forces that race.

**Cost.** One more request to the certifier for each `setval`.

**Test.** `history_failed_setval_stays_in_last_value.py`.
