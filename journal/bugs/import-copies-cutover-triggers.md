# A second import copied the cutover's triggers

Found by a model that tested the import.

**Symptom.** The import succeeded, and the new cluster refused every write.

**Cause.** The dump included the schema `lazyrep_cutover` and its triggers.

**Fix.** Every import omits both.

**Cost (reasoned).** None.

**Tests.** `suspected_second_import_copies_cutover_triggers.py`.
