# One request fails only itself

Three requests of a single client stopped whole clusters: [a truncated Bind](bugs/truncated-bind-halts-replicas.md),
[a deeply nested text](bugs/statement-text-halts-or-stalls-replicas.md), and
[a large row in a change stream](bugs/streams-of-large-row-crash-all-replicas.md). Each halted one agent, and the dispatcher then
carried it to the next. A node halts at any uncaught exception, which is right for replicated state. But the agent also interprets
client input on the same thread.

## Where a failure ends

| option | verdict |
|---|---|
| Catch every exception of the agent's loop | No. It would continue with a half-changed lease or applier. |
| Catch it for each operation, and make the backend fail that operation | No. After `ROLLBACK TO`, the transaction would continue with half-updated trackers. |
| Catch it where a statement's profile is built, and where a run is written; end the transaction and close its backend | Chosen. Both change nothing else. |

Read groups and shared backends have no such guard. They write only analyzed statements without user code, from messages that the
dispatcher has checked.

## The bound on the analysis

Making each scanner linear would have fixed the three known texts, and left the next change unprotected. A deadline would make the
result depend on the load. `ScanBudget` instead counts reads through the list of tokens and the text that a scanner gets.

A wrong guess was a fixed budget for each text. A batch of 1 MB can have hundreds of short quadratic statements, so the budget
grows with the length. Another was to count a token like a char: a text of 7,500 `SET CONSTRAINTS` still took 1.9 s on a busy core,
because each token met a regular expression. With four steps for a token and 64 for each char of the text, 3,000 of them
still silenced a replica on an overloaded machine, in the seeded test. That scan is now linear, a token counts eight steps, and a
char earns 24. The slowest text of that test fell from 958 ms of CPU time to 99 ms.

## Large rows in a stream

| option | verdict |
|---|---|
| Only reserve the ten copies | No. A row of 1/14 of the heap commits, and would then end every stream with `53200` for good. |
| Join fragments at the dispatcher | No. Six consumers of 48 MB are 576 MB of text there, so the dispatcher would be the next to exit. |
| Pass fragments on, and close the consumer if the replica fails inside a row | It breaks the promise that such a failure only pauses a stream. |
| Pass fragments on, and skip the repeated part after a failure | Chosen. |

A keepalive of an earlier dispatcher would land inside the row. So a dispatcher asks for fragments, with an acknowledgement of zero
bytes that an earlier replica ignores. That needed no new message version.

Estimating the length of a value's text would need a parser for each type that can contain a `numeric`. The server measures it instead.

## The third replica

A first batch, or a stream at one position, that two replicas have not survived goes to no third one. Its client gets `40001` or
`57P03`. The error is retryable, because the dispatcher cannot tell the cause from a request that merely shared both replicas with it.
So this stops the dispatcher's own retries, and not those of a client. It also does not limit hedges: a request that silences
replicas without ending them looks like one that meets paused replicas, which must not stall it.

The tests are `protocol/test_extreme_requests.py` and `FailureTest.sparesTheThirdReplicaAStatementThatTwoHaveNotSurvived`.
