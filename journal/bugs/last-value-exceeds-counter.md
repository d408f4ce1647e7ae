# `last_value` of an identity sequence can exceed its counter

[Native leases](../native-leases.md) have since replaced the mechanism on this page, and closed its open cases.

Found by a model that tested the operator's tools.

**Symptom.** After five inserted rows, their replica reported a `last_value` of 6 or 7, and another one 5. The next id was 6.
`serial` columns are not affected.

**Suspected cause.** An identity column first draws from the local storage, also after the applier has advanced it.
`refresh_storage` never moves the storage back within an epoch.

**Why it is open.** Moving it back was rejected from reading the code, and not run. The identity trigger tells generated
values from explicit ones by observing that storage, so every reader of `last_value` would disturb concurrent inserts.
A draw between the refresh and the read would also still show.

**Test.** `sql_last_value_exceeds_counter.py`, an expected failure. It is a race, and can pass.
