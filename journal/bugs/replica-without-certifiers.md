# A node without certifiers counted as healthy

Found by models that tested histories and operations. A replica that was partitioned from the certifiers still answered
the dispatchers. `nextval`, `setval` and `txid_current()` waited there until the partition ended, new statements were
routed to it, and `status` said `ok`. A partitioned dispatcher refused every client, with `/health` at 200.

## Cause

Health meant only that a node had once entered service. Calls to the certifiers are repeated without a deadline.

## Fix

`CertifierLinks` reports when no leader has answered for about 3 s. Then:

- The replica or dispatcher is not up. Neither is a replica that lacks versions and has applied none for 10 s.
- Dispatchers route around the replica, and move the home away from it if another one is healthy.
- The replica aborts each attempt that runs for 3 s more, with `40001`. One rule covers sequences, uploads and waits for
  a version, on both engines.

The replica stays in service, because leaving would end its pinned sessions after every slow election.

## Cost

Reasoned, not measured: a loss of the quorum for more than about 6 s also aborts long statements that needed no
certifier. A replica shows as `recovering` while it applies one commit for more than 10 s. Heartbeats have one more field.

## Tests

`ReplicaAgentTest`, `history_serial_inserts_hang_on_partitioned_replica.py`,
`suspected_setval_hangs_on_partitioned_replica.py` and `operator_health_ok_without_certifiers.py`.
