# A PL/pgSQL variable named notify gave a syntax error

Found by a model that tested the clients.

**Symptom.** `CREATE FUNCTION` got `42601` for the declaration `notify boolean;`.

**Cause.** It has the form of a `NOTIFY` command, which `NotifyRewriter` replaces.

**Fix.** The rewriter and the refusals skip `DECLARE` sections.

**Cost (reasoned).** One more pass over the tokens of a routine's body.

**Test.** `SessionStateTest.acceptsVariablesNamedLikeChannelCommands`.
