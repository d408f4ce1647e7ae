# `COPY` with its own encoding got 22P05 (partly fixed)

**Found** by a model that retested fixes. A LATIN1 session copied a euro sign with `ENCODING 'win1252'`. It repeated only for a
table with a sequence, and not on a plain server.

**Cause.** A call of the agent is a notice. Its context quotes the line of the `COPY`, and the server converts that to `client_encoding`.

**Fix.** `send_to_agent` raises its notice under UTF-8.

**Cost (reasoned).** Two more function calls for each agent call of a session with another encoding.

**Open.** The server itself raises the notices that trace dynamic SQL, so no function can change the encoding around them. A backend
that always uses UTF-8 would need a conversion of every message in the agent, which was not built. By the code, the notice of
`set_config` fails in the same way in a `BEFORE` trigger of such a `COPY`.

**Tests.** `CopyWithSequenceTest.storesCharactersThatClientEncodingLacks`. `clients_dynamic_sql_exceeds_client_encoding.py` is an
expected failure.
