# A cutover succeeded although the cluster lacked the source's commits

Found by a model that tested the import.

**Symptom.** `import --cutover` exited with 0. The difference was reported only when the cluster already accepted writes.

| loss | cause | fix |
|---|---|---|
| Commits of a superuser that reconnected with `BEGIN READ WRITE` | The triggers that refuse writes were created after the cutover. | They precede the last marker, and fire under any `session_replication_role`. They allow writes once the source is open again. |
| All rows of a partitioned table | A `TRUNCATE` was extended to each referencing table, also if the source had dropped the key for it. | Unless the source has truncated every referencing table, the copy deletes the rows of the named ones. |
| `bytea` values | `CAST(text AS type)` prefers a user's cast. | Values go through the type's input function. |

**The common cause** was that nothing compared the followed changes before the irreversible step. `OnlineComparison` now
does, while the source is open. It aligns the copy with a snapshot by transaction ids, because a second slot would be a
new requirement and would wait for open transactions. Tables that it cannot decide in five rounds, such as one that is
truncated all the time, are compared while the source is closed.

**Not covered.** Changes that arrive during that comparison are checked only by the one after the cutover. A superuser
can still disable the triggers.

A model that retested the fix showed that the closed source committed a superuser's migration. An event trigger now
refuses DDL (`adoption_closed_source_accepts_migration.py`).

**Cost (reasoned).** Each attempt of `--cutover` first reads the source and the copy, which took 176 s for 10 GB in the
final comparison, and then catches up. The source is closed for two more statements per table.

**Tests.** `OnlineImportTest.refusesTheCutoverWhileTheCopyDiffers`. `adoption_superuser_commits_lost_in_cutover.py`,
`adoption_truncate_empties_referencing_table.py` and `adoption_user_cast_changes_imported_values.py` failed before the
fix. The late writer of `leavesTheSourceWritableAndReportsWritesAfterTheCutover` now disables the trigger first.
