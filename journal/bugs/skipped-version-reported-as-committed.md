# A skipped commit was reported as committed

The project's records admitted it, and a model that tested the applier reproduced it. After `skip-version`, the
transaction's rows were missing, but `lazyrep.transaction_status` returned `committed`, because it read only the verdict.

The dispatcher now also reads the skipped versions, and returns `aborted` for those. A third value would break the programs
that test for the two documented ones. A restore to an earlier version drops the later decisions, whose numbers it reuses.
A cluster that an earlier release has restored in that way still has them.

The status of a committed transaction takes one more request to the certifiers (reasoned). The tests are
`SkipVersionTest` and `SkippedVersionsTest`.
