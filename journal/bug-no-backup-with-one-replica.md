# No base backup is taken while one replica serves (open)

Found by a model that tested the operator's tools.

**Symptom.** While only one of several replicas is in service, the log grows until the certifiers refuse updates.

**Cause.** A backup must be compared with a second replica.

**Designs considered, none built.** An unchecked backup that truncates the log makes any damage of that replica permanent,
also if it is the first backup, because the complete log is then the intact copy. One that truncates nothing saves no
space. A safe fix needs an independent witness: a second engine that replays the backup and the log, with as much disk
space as a replica. Starting or adding a replica does exactly that. The log cannot be the witness either: a writeset has
only the new image of an updated row, so the certifiers cannot maintain a checksum of a table.

**Test.** `operator_no_backup_with_one_replica.py` is expected to fail.
