# COPY split a row at a stray carriage return on the embedded engine

Suspected by a model that tested clients, and confirmed by a comparison with PostgreSQL 15.

**Symptom.** In data with LF line endings, an unescaped CR inside a value stored two rows if both had enough fields.
PostgreSQL rejects the data. In text format, `\.` inside a line was stored as a dot.

**Cause.** `CopyFormat` ended a line at any of LF, CRLF and CR. PostgreSQL takes the ending from the first line.

**Fix.** An ending that differs from the first line's gets `22P04`. So does `\.` in text format unless it is alone on
its line. That is stricter than PostgreSQL 15, which ends the data at a `\.` that follows a line's last value.
The log holds rows, so older logs replay as before.

**Tests.** `rejectsCopyDataWithMixedLineEndings` and `rejectsCopyEndMarkerInsideTextLine` in `OperationsTest`.
