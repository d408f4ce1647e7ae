# CONNECTION LIMIT counted backends instead of sessions

Found by a model that tested the guards. With a limit of 2, ten sessions were accepted at once, while consecutive ones were
refused as long as idle backends stayed in the pool.

Only the replicas' servers applied the limit. They now store it as a number below -1, which PostgreSQL ignores and the view
`pg_roles` converts back. A dispatcher lists a new session of such a role first, and then has a replica count the role's
sessions on all dispatchers. As on one server, two logins that compete for the last slot can both fail. The sessions of a
dispatcher that does not answer are not counted.

Each login of a limited role costs two listings of all sessions (reasoned). The test is
`RolesTest.connectionLimitCountsTheSessionsOfAllDispatchers`.
