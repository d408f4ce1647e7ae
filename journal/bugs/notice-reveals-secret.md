# A notice showed the agent's secret

Found by a model that tested the guards. With `log_parameter_max_length_on_error`, a notice during `COMMIT` listed the
parameters of the agent's statement. The client passed the secret to `suspend_row_triggers`, and its next `UPDATE` was
acknowledged and lost.

Only errors were filtered. Filtering notices too would not do, because client code inside the statement reads the same
text from `PG_CONTEXT`. Resetting the parameter around each statement would cost two more statements per commit. The
server builds that text with each parameter's output function, so the secret now has a type whose text is empty
(`secret.sql`). The name of the parameter with the WAL position is passed in the same way.

The cost is one function call (reasoned). The test is `AgentIsolationTest`.
