# One row with a long text prevented every restore

Found by a model that tested the operator's tools.

**Symptom.** A `numeric[]` of 100 KB, whose text exceeds 1 GB, failed `restore`, `verify` and base backups with XX000.

**Cause.** A table's checksum hashes the text of each row.

**Fix.** After that error, `ChecksumScan` reads the whole table again, and hashes each field and element separately. Equal
tables fail alike, so all replicas choose the same hash.

**Tests.** `operator_long_row_text_prevents_restore.py`, and a bit string in `ChecksumSnapshotTest`.
