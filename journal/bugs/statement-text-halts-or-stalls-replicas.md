# A statement's text halted or stalled the replicas

Found by a model that reviewed the design, and reproduced by one that tested locks. A `DO` block with 3,000 nested calls of
`format` overflowed the agent's stack. An `INSERT` with 3,000 strings that end in `ctid = `, or a block with 16,000 `EXECUTE`
commands, kept its event loop busy for many seconds, so the replica counted as failed. The retry then reached the next one.

`DynamicTexts` recursed once for each level. It and `AddressSplices` read the whole text again for each candidate.

Those scanners, and that of `SET CONSTRAINTS`, now read through the views of a `ScanBudget`, which count every token and char, also
inside regular expressions. Past 64 levels, or a number of steps that grows with the text up to a maximum, each gives its
worst answer: the dynamic SQL depends on data, the spliced `ctid` is foreign, any constraint is affected. The first costs only
the checks at run time. The second gives `0A000`, but only to code that has both dynamic SQL and a string with `ctid`.

A scratch program ran 55 parsers of the dispatcher and the agent on texts of repeated random fragments. It found the quadratic scan
of `SET CONSTRAINTS`, and that the lexer compiled a regular expression for each `U&'...'` string. It found no other stack overflow.

That program missed private methods. A model that tested this fix stalled a dispatcher for 36 s with a word of 80 KB, in a regular
expression of `TransactionHistory`. It, and two others that could backtrack likewise, are now linear.

The tests are `protocol/test_statement_text_halts_or_stalls_replicas.py`, `protocol/test_long_word_stalls_dispatcher.py` and
`protocol/test_extreme_requests.py`.
