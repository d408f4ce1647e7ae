# An analysis that fails closed

## Problem

A table set lets a statement start on a replica that is behind in other tables. It also selects
scopes, cached results, read groups and capture without triggers. The first analysis looked for
known ways to reach user code, and gave a table set if it found none. An independent check found
two more ways: an `INSTEAD OF` trigger, because only tables were checked for triggers, and the
default that `ON DELETE SET DEFAULT` evaluates, which is in no query tree. Through the trigger,
acknowledged deposits of 200 summed to 75.

## Options

| option | verdict |
|---|---|
| Add the two cases | The next node or relation kind would again be fast and wrong. |
| Run the statement, then check its locks in `pg_locks` against the table set | Exact, but one more query for each read. Not built. |
| Ask the catalogs about the objects of each statement | A second round trip for each new shape. Not built. |
| **Lists of what is safe, loaded with each schema version** | Chosen. It adds nothing to a statement whose analysis is cached. |

## What is listed

- **Nodes.** A node that is not listed makes the tree unknown. So does any number that can be a user
  object's id in a field that is not listed, which covers new fields of known nodes.
- **Functions.** Immutable built-in ones, those of built-in operators and casts, a list of stable and
  volatile ones by name, and the immutable C functions of listed contrib modules. Before, every
  stable built-in function was safe unless excluded.
- **Operators, types and relations** are safe if all that the server evaluates for them is safe.
  One query returns those expressions as trees, and the same scanner reads them. Triggers, rules and
  `SET DEFAULT` actions are not analyzed, and count as an unknown node.

Types used to be judged together: one domain with a user function made every statement with an enum
unknown. They are now judged one by one.

Two more facts now come from the tree and not from the text. A scope needs exactly one range table
entry, and capture with `RETURNING` needs exactly one writing query.

## Wrong guesses

- I assumed that statements of one shape resolve alike. The number in `float(p)` selects a type, and
  with it an overloaded function, so it is now part of the shape.
- The rule for unknown fields first rejected `SET (a, b) = (SELECT ...)`, whose parameter id is above
  65,535. `AnalysisTest` has a list of ordinary statements, so that such a loss of speed shows on
  both server versions.
