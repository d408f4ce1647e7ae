# An expired password still logged in

Found by a model that tested the guards. A role that had logged in before its `VALID UNTIL` time could still do so
afterwards, until the next global schema change.

`VerifierCache` kept an answer that depended on the time. The replica's `Credentials` now say whether the password has an
expiry, and those are never cached.

Each login of such a role costs a round trip to a replica (reasoned). The reply to `FetchVerifier` has changed. The test is
`RolesTest.passwordExpiresAfterALogin`.
