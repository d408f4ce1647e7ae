# Privilege and read-only checks differed from one server's

Found by a model that tested the guards.

| statement | cause | fix |
|---|---|---|
| `NOTIFY` got `25006` in a read-only transaction. | `pg_notify` inserted an event. | Such a transaction keeps its notifications in a local setting. A later `RESET ALL` would erase them, and gets `0A000`. |
| `currval` and `lastval` ignored a revoked privilege. | Their replacements checked none. | They check it, `lastval` only for a committed, permanent sequence. |
| An indexed value above 2,000 bytes got `0A000` if the owner lacked `TEMP`. | Its trial used a temporary table. | `try_as_owner` then uses a schema that it rolls back. |
| Two renamings that reuse a role's name got `0A000`. | Replicas renamed in the order of object ids. | Every renamed role first gets an interim name. |
| `nextval` of a temporary sequence got `25006` in a read-only transaction. | The call inserted into a view. | A read-only transaction calls the original. |

`lastval` costs one more call of the agent (reasoned). The tests are in `RolesTest`, and
`DdlReplicationTest.swapsTheNamesOfRoles`.

A model that retested the fix found that each notification copied the whole setting, so 10,000 exceeded a timeout of 10 s.
Those of a read-only subtransaction also arrived after its parent's later ones. The lists now merge like the digits of a
binary counter, which copies n values in n log n time (reasoned), and later notifications join them.
`RolesTest.notificationsOfAReadOnlySubtransactionKeepTheirOrder` checks the order, and asserts no speed.
