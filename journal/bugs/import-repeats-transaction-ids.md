# Transaction ids repeated after an import from a cluster

Found by a model that tested the import.

**Symptom.** After the move to a new cluster, `txid_current()` started at 2^40 again, below the ids in an outbox table.

**Cause.** The import carried no counter over.

**Fix.** After its comparison, the offline import reads the source's current id, and sets the cluster's counter if that
id is not below its start. An online import has only plain sources, whose ids are assumed to be below 2^40.

**Cost (reasoned).** One command.

**Tests.** `adoption_import_repeats_transaction_ids.py`.
