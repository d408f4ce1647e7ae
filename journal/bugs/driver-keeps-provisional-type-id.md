# A driver keeps the provisional id of a new type (open)

Found by a model that tested the drivers.

**Symptom.** A connection uses an enum or its array in the transaction that creates it. After the commit, pgjdbc and psycopg get `XX000`
for that type until they reconnect.

**Cause.** The commit gives the type the cluster's id, and the driver has cached the origin's.

| option (reasoned, not built) | why not |
|---|---|
| Translate the id in the dispatcher | It is in Parse, row descriptions, binary arrays and the driver's catalog queries, and no message carries both ids. |
| Infer the type of a parameter with an unknown id | `$1 < $2` would compare enum values as text, which is a wrong answer. Results would still not be decoded. |
| Assign the final id on the origin | Open transactions can propose the same id, and would wait for each other in the catalogs. An earlier commit can still take it. |

**Test.** `clients_driver_keeps_provisional_type_id.py`, an expected failure.
