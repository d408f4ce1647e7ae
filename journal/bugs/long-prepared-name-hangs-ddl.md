# One prepared statement's name made all DDL hang

Found by a model that tested the clients. `PREPARE` and `EXECUTE` with a name of over 63 bytes, whose byte 63 starts a multibyte
character, got `22021`. The DDL of every later session then got no answer.

`StatementProfile` truncated the name inside that character. A pooled backend closes a session's statements at the start of its next
use, on the premise that a Close cannot fail. It does for a name that is invalid in the encoding of that moment, and the server then
skips everything up to a Sync. A Query message has none. A name with an invalid byte had the same effect without truncation.

The name is now truncated at a character boundary. Only ASCII names are closed later, and a backend that has had another one is
closed. The cost is a new backend for each transaction that uses a non-ASCII name in SQL `PREPARE` or `EXECUTE`.

The test is `protocol/test_long_prepared_name_hangs_ddl.py`.
