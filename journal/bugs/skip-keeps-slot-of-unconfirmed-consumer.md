# A skip left a slot valid whose consumer had received the version

Found by a model that tested the operator's tools.

**Symptom.** A consumer received a transaction, and disconnected before it confirmed it. After `skip-version --without`, it resumed
without a start position and without an error, and kept rows that the cluster lacked.

**Cause.** The certifiers compared skipped versions only with the requested and the confirmed position.

**Fix.** The release of a slot records the committed version, which bounds what was sent also if the dispatcher has crashed. A skip with
`--without` records that a replica may have served the version. The two together invalidate the slot. Both are counters, so no stored
record changes.

**Rejected.** The bound alone: it would invalidate the slot of every consumer that was connected while all replicas failed at the version,
although none could send it.

**Cost.** With `--without`, a consumer that disconnected after the version's commit loses its slot even if it had not read that far.

**Test.** `test_skip_keeps_slot_of_unconfirmed_consumer.py`.
