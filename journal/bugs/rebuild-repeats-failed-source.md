# A rebuild repeated one failed or stale source

Found by a model that tested durability, and one that followed its leads.

| symptom | cause | fix |
|---|---|---|
| An old "No space left on device" was repeated every second. | The source cached the failure, and kept the image open for resumption. | A failed step closes the image. |
| Replicas asked only the certifier whose file gave EIO. | Only a checksum mismatch made a backup incomplete. | Any failed read does. A read error changes only the state in memory, so that a transient one cannot cost the last copy. |
| A peer that was cut off from the certifiers was copied again and again. | Nothing checked its version. | The comparison with a witness needs the committed version. |

In all three, the rebuild remembered no failure. `SourceSelector` now prefers the source with the fewest, and resumes a
copy only until its source has failed three times without progress.

**Cost (reasoned).** One transient error on a replica discards the copy so far.

**Tests.** `SourceSelectorTest`. `durability_rebuild_repeats_failed_image.py`,
`durability_unreadable_backup_blocks_rebuild.py` and `suspected_rebuild_repeats_stale_peer.py` failed before the fix.
