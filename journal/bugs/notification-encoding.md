# Listeners with some encodings got UTF-8 payloads

Found by a model that tested the import. With WIN866, LATIN7 or LATIN8 the payload decoded to other characters.

**Cause.** A name that Java does not know meant UTF-8, and a missing character became a question mark.

**Fix.** `ClientEncoding` maps the names, and has tables for LATIN6 and LATIN8. A character that cannot be converted
ends the listening session with 22P05. Java has no EUC_JIS_2004, so only ASCII converts to it. No attempt failed.

A model that retested it found that a listener with the alias `UNICODE`, which Java takes for UTF-16, received nothing.
That is fixed. Java's EUC-JP also lacked characters of PostgreSQL's (`clients_euc_jp_listener_lacks_characters.py`).
A comparison with `convert_to` found 176 differences there, and one in EUC_TW. `ClientEncoding` now uses Java's variant
with the vendor extensions, and overrides ten characters.

**Cost** (reasoned, not measured). None.

**Tests.** `ClientEncodingTest` and `suspected_notification_has_wrong_encoding.py`.
