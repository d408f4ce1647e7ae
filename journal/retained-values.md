# Values that outlive their moment

## Problem

A client can keep a row address, a prepared statement or a setting longer than the replica, backend or
transaction that gave it its meaning. Each case below was a documented caveat that ended in a wrong
value without an error.

## `ctid` and `xmin`

Keeping the session on one replica was not enough: a row gets another `ctid` and `xmin` when its
writer's commit is applied, and a session can still move.

| option | verdict |
|---|---|
| Equal values on all replicas | It needs physical replication. |
| Refuse every use | It breaks batch deletion, and the removal of duplicates from a table without a key. |
| Record the addresses that a transaction has returned | Exact, but the dispatcher would have to decode results. Not built. |
| **Refuse an outside `ctid` unless the transaction has read one, and any outside `xmin`** | Chosen. A version token is refused on its first use, and so during development. |

The check uses the text and the parameter types, because most statements run before their analysis.
It misses a literal that reaches the comparison through a routine or a view's alias, and an old
address in a transaction that has also read a new one. [indirect-values.md](indirect-values.md) closes both.

## `'now'` in a prepared statement

Only the server knows whether `'now'` is a time, a text or an enum label. The query tree has the
positions of constants, but it is read on another backend, which lacks the session's temporary and
uncommitted tables. So the session's own backend prepares the statement with the word misspelled. The
error `22007` proves a date or time, and the value then replaces the word in the text.

## A routine between Parse and Bind

Ending the batch after every execution would have cost ordinary pipelines their retry. The engine
instead pauses a run only if code in it may have altered parsing, and takes the result of the latest
Parse of the same text in that run.

## Later custom defaults

Every new backend defines the parameter, and no command undefines it. A wrapper of `current_setting`
would slow the capture. A statement that names the parameter is refused instead. The case is narrower
than first assumed: without a superuser, only a loaded extension's parameter can get a default.

## Memory

With heaps of 384 MB, one `DO` block with a JSON literal of 10 MB ended all three replicas, because its
strings are tokenized as possible code. Eight sessions with 32 MB of settings each ended a dispatcher.
Tokens are now counted first, and settings are limited and reserved. Eight concurrent errors or notices
of 40 MB, twelve parameters of 20 MB and six transactions with 84 MB of notifications ended no node.
