# The embedded engine refused or misread arguments of aggregates

A model that retested the [fixes of parameters](embedded-parameters.md) found the first two. The third appeared when their fix was
compared with a plain server.

| symptom | cause | fix |
|---|---|---|
| `string_agg` refused constant separators such as `','::char`, `substring(...)` and `CASE`. | The list of constant words lacked them. | It has them. |
| `min($1)` got `22P02` for a text. | No rule gave the parameter a type. | It is `text`, as in PostgreSQL. |
| The separator `(1 = 1)::text` was `TRUE`, and `(1.0 / 3)::text` had thousands of digits. | H2 evaluates a separator while it parses, before the dialect's rules apply. | Fractions get `0A000`, and so do predicates outside a `WHEN`. |

**Failed attempt.** A list with all immutable functions and types accepted more of these wrong values, such as `true::text`.

**Not changed.** An integer as separator and `count($1)` succeed, and PostgreSQL rejects them.

**Tests.** `OperationsTest`: `usesAParameterAsSeparator`, `refusesASeparatorThatH2WouldPrintDifferently` and
`resolvesAnUntypedArgumentOfMinAndMaxAsText`.
