# The slow-query log and the status page showed some constants

Found by a model that tested the guards. `4111_1111_1111_1111` was logged as `$1_1111_1111_1111`, and `SET app.token = "s3cr3t"` in
full. A lease's statement on the HTTP port also showed a password in double quotes.

The lexer splits the numeric notations of PostgreSQL 16 into a number and a word, and the value of a `SET` can be an identifier. The
two texts had separate rules, and only one knew passwords.

Both now use `Constants`, which joins such numbers, and marks the values of `SET` and what follows `PASSWORD`. The lexer is unchanged,
because the parsers of the caches read each of its numbers as decimal. The cost is that the log also hides harmless values, such as
a search path.

The test is `test_slow_query_log_shows_constants.py`.
