# Embedded: `RETURNING currval(...)` gave the last row's value for every row

Found by a model that tested the guards.

**Cause.** H2 has no `RETURNING`, so it runs as a second statement, after all rows have drawn their values. `current_setting` beside
`set_config` had the same mistake.

**Fix.** Such a statement gets 0A000 if it writes several rows. Evaluating the clause row by row would be new SQL for the stand-in engine.

**Cost.** That refusal, also if the statement draws no value. **Test.** `test_embedded_returning_reads_last_draw.py`.
