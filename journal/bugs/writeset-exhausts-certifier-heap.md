# One writeset ended a certifier at every start

It was a documented limit. A model that tested durability reproduced it.

**Symptom.** A transaction of 150 MB ended a certifier with a heap of 256 MB. The entries were in its log, so it also
failed after each restart.

**Cause.** Uploads of 512 MB were admitted with any heap, and a writeset was in memory three times while it was encoded.

**Fix.** The replicated state cannot depend on a heap, so the leader decides before it logs a fragment (`UploadAdmission`).
Each certifier reports its heap size to the leader four times a second. Open uploads together get a quarter of the smallest heap:
a larger one gets 53200, and others wait. The encoder frees its buffer while it copies, so 2 GB suffice for 512 MB.

**Limit.** The leader does not know the heap of a certifier that has been down since its election, or that is later
started with a smaller one. Such a node needs a heap as large as the others' to catch up. The majority is not affected.
A fix would have to stream writesets through the state machine, and was not attempted.
`durability_small_heap_certifier_cannot_catch_up.py` is the expected failure.

**Tests.** `durability_k20_certifier_upload_heap.py`, `UploadAdmissionTest`.
