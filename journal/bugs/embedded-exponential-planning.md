# One nested query stopped all embedded replicas

Found by a model that tested the limits and guards.

**Symptom.** After a query with 18 nested subqueries in `FROM`, every login got `57P03`, despite `statement_timeout`.

**Cause.** H2 plans nested queries in exponential time, without a check for cancellation. Planning and analysis ran on the
event loop, and the dispatcher sent the statement to the next replica when one was silent.

**Fix.** H2's tokenizer calls the transaction's interruption check, through `InterruptibleKeywordSet`. Planning leaves the
event loop after 100 ms. On a worker, a cancel request, `statement_timeout` and the heap guard end it. An analysis gives up
after 1 s, which only makes routing conservative. A limit on the depth was not chosen: views and `WITH` queries nest too.

The translation of `avg` and `generate_series` doubles their arguments, so more than four nested calls get `0A000`.
So do more than four remainders in the `numeric` divisor of another, which is evaluated three times.

**Cost (reasoned).** One check for each keyword that H2 parses. Planning is still exponential.

**Tests.** `guards_nested_subqueries_stop_embedded.py`, `OperationsTest.servesOthersDuringExponentialPlanningAndInterruptsIt`
and the test after it.

**A second cause.** A chain of 27 `WITH` queries, each of which joins its predecessor with itself, still stalled the replica.
A thread dump showed `Select.isEverything`, which visits a nested query once per reference and checks no interruption.
`NestedQueryLimit` counts the references in linear time, and refuses more than 10,000 with `54001`.
`OperationsTest.limitsTheExpansionOfWithQueriesAndViews` fails without it.
