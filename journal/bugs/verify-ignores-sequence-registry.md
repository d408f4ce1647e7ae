# A replica without a sequence's counter repeated values

Found by a model that tested the operator's tools.

**Symptom.** The page of `lazyrep_internal.sequences` was zeroed on one replica. Two replicas committed the serial values 2, 2, 3, 3, and
`verify` called them identical.

**Cause.** A sequence without a row there counted as private to its transaction. No comparison reads the agent's tables.

**Fix.** A client's draw from a permanent sequence that has no row, and that its transaction has not written, fails with XX001. The
definition's checksum gets a part only if the row is missing or outdated, so it still equals that of 0.2.0 during an upgrade. The agent's other
tables are still not compared. It costs one lookup for a private sequence.

**Test.** `test_verify_ignores_sequence_registry.py`.
