# A deferred trigger got 0A000 after `SET CONSTRAINTS` with a name

**Cause.** The agent fires deferred triggers with `SET CONSTRAINTS ALL IMMEDIATE`, and a marker's trigger then restores the modes for the
triggers that those cause. No function tells the mode of a named constraint, so the marker could restore only the initial modes. A first fix
accepted deferrals if every deferrable constraint of the database was `INITIALLY DEFERRED`.

| option | result |
|---|---|
| Measure each mode: in a subtransaction that rolls back, move the triggers to a probe table in `pg_trigger`, and see which fire | Exact, but it would lock catalog rows and invalidate every table with a deferrable constraint at each such commit. Not built. |
| **Follow the client's commands, and treat those of routines as possible** | Chosen: `ConstraintModes`. A possible command is harmless if it sets the mode that its constraint has anyway. |

**Wrong guess.** I expected `ROLLBACK TO` among the opaque statements that `ReachableCode` sees. A test showed a rolled-back deferral still
in effect, so `OperationWriter` reports it.

**Left.** 0A000 if a routine or a `ROLLBACK TO` makes a mode uncertain, and a deferred trigger then writes a table with a deferrable trigger.

**Tests.** `test_deferred_trigger_after_named_constraints.py` and `IndirectValuesTest.defersWhatDeferredTriggerCauses`.
