# A stored default of SERIALIZABLE ran at snapshot isolation

Found by a model that tested the import.

| | |
|---|---|
| Symptom | With `default_transaction_isolation = 'serializable'` on the database or a role, imported or set in the cluster, two transactions that counted and then inserted both sold the only ticket. |
| Cause | `BackendConnector` replaced every stored level but `READ COMMITTED` by `REPEATABLE READ`, which hid it from `lazyrep_check_settings`. |
| Fix | A backend gets the stored level, so its sessions get `0A000`. `check_stored_defaults` also refuses the value in `ALTER ROLE`, `ALTER DATABASE` and an import. It does the same for `standard_conforming_strings = off`, which was ignored, and for the unsupported client encodings, which locked the role out. |
| Correction | A model that retested this found that two such defaults from before an upgrade blocked every role command, including their own `RESET`. Only the values that a command adds are checked now. |
| Cost (reasoned) | A cluster that has stored the value refuses those sessions until it is reset, from a session with another level as a startup option. |
| Tests | `StoredDefaultTest`, `adoption_stored_serializable_is_lowered.py` |
