# Three uses of parameters failed on the embedded engine

Found by a model that tested the drivers.

| symptom | cause | fix |
|---|---|---|
| After one `LIKE $1` whose value ended with a backslash, that statement matched no row in any session. | H2's `CompareLike` never clears its flag for an invalid pattern, and plans are cached. Only constant patterns were checked. | `LikeRule` checks each pattern before H2 reads it, also with `ESCAPE`. |
| `string_agg(x, $1)` with a typed parameter had no separator. | H2 evaluates a separator while it parses, unless it is a bare parameter, and typed parameters were cast. | A text parameter stays bare. Anything else but a constant gets `0A000`. A retest found `repeat('-', 2)` refused, which works again. Rarer constants, such as `CASE` or `','::char`, are still refused. |
| `LIMIT $1` with an integer parameter got `XX000`. | H2 does not optimize `LIMIT`, so the cast had no type. | `ClauseRules` optimizes it. |

**Cost (reasoned).** One scan of a variable pattern for each row.

**Tests.** `OperationsTest`: `refusesAPatternThatEndsWithItsEscapeCharacter`, `usesAParameterAsSeparator` and
`acceptsATypedParameterAsLimitOrOffset`.
