# A driver keeps the provisional id of a new type (open)

Found by a model that tested the drivers.

**Symptom.** A connection uses an enum or its array in the transaction that creates it. After the commit, pgjdbc and psycopg get `XX000`
for that type until they reconnect.

**Cause.** The commit gives the type the cluster's id, and the driver has cached the origin's.

**Not attempted.** The dispatcher would have to translate ids in Parse, in row descriptions and inside binary arrays.

**Test.** `clients_driver_keeps_provisional_type_id.py`, an expected failure.
