# A restored cluster accepts the login of a role of one attached server (open)

Seen once by a model, and confirmed by another.

**Symptom.** The operator creates a role with a password directly on an attached server, and a base backup follows. The role can log in
to a cluster that is restored from it, even if the operator dropped it on that server before `backup`.

**Cause.** A base backup is a physical image of one server. The log has neither the creation nor the drop.

| option (reasoned, not built) | why not |
|---|---|
| `restore` removes the login of each role without a key | The replicated roles from before format 4 have no key either, and applications would be locked out. |
| Take no base backup from an attached server | A cluster of only such servers could not truncate its log. |

**Test.** `operator_restore_keeps_local_login.py`, an expected failure.
