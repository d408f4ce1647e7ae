# A base backup during the build of a GiST index had an intact replica rebuilt

**Found** by a model that checked the promises under load. On PostgreSQL 15, a base backup beside `CREATE INDEX CONCURRENTLY ... USING gist`
reported "block 0 has only zeros on disk". Each retry chose the next replica.

**Cause.** `PageVerifier` accepted a page of zeros only if the server's copy had no LSN, or one after the image's checkpoint. GiST gives its pages
the LSN 1 during a build, and logs them all at its end.

**Fix.** The LSN 1 counts like 0. Such a page is still corrupt if a valid index refers to it, which matters because a sorted build
leaves that LSN in a finished index.

**Test.** `PostgresImageTest` has both cases. The first failed with that message before the fix.
