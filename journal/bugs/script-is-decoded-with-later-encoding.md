# A script was decoded with an encoding that it had set itself

Found by a model that tested the clients. `SET client_encoding = 'LATIN1'; INSERT ... 'Beyoncé'` in one message of a UTF8 connection
stored `BeyoncÃ©`. One server converts a message when it arrives.

The dispatcher splits the undecoded bytes, and the backend decodes each statement with the encoding of its moment.

In a message that is not ASCII, a statement that can change the encoding now ends its batch. `ScriptEncoding` converts the later
ones to the encoding that the backend has reported, and gives `0A000` if that lacks a character. Ending the batch after every
statement would also cover a routine that sets the encoding, but would take the hidden retries from all such scripts. So that case
remains: the words of the statement must show the change. The cost is one scan of each Query message with a semicolon.

The test is `protocol/test_script_is_decoded_with_later_encoding.py`.
