# The embedded engine stored NaN as the integer 0

Found by a model that tested the client drivers.

**Symptom.** A NaN parameter for an integer column was stored as 0, and 2^63 as the largest `bigint`.

**Cause.** `Conversions` rounded the value and left the range check to H2, whose comparisons are false for both values.

**Fix.** `Conversions` converts to `bigint` itself, and gives `22003` outside that range.

**Tests.** `clients_embedded_stores_nan_as_zero.py`, and `float_limits` in `postgres-analysis.txt`.
