-- psql features that depend on details of the protocol.
CREATE TABLE notes (id int PRIMARY KEY, body text);
COPY notes FROM STDIN (FORMAT csv);
1,"first, quoted"
2,
\.
\copy (SELECT * FROM notes ORDER BY id) TO STDOUT (FORMAT csv, HEADER)

\set ON_ERROR_STOP off
\set ON_ERROR_ROLLBACK on
BEGIN;
INSERT INTO notes VALUES (3, 'kept');
INSERT INTO notes VALUES (1, 'duplicate');
\echo :SQLSTATE
COMMIT;
\set ON_ERROR_ROLLBACK off

-- One Query message is one transaction.
INSERT INTO notes VALUES (4, 'rolled back') \; SELECT 1 / 0;
\echo :SQLSTATE
\set ON_ERROR_STOP on
SELECT 1 AS first_result \; UPDATE notes SET body = upper(body) \; SELECT 2 AS second_result;

\set FETCH_COUNT 2
SELECT * FROM notes ORDER BY id;
\unset FETCH_COUNT

SELECT id, body FROM notes \gdesc
SELECT format('CREATE TABLE copy_%s AS TABLE notes', id) FROM notes ORDER BY id \gexec
PREPARE find_note(int) AS SELECT body FROM copy_3 WHERE id = $1;
EXECUTE find_note(3);
\encoding LATIN1
SELECT length('abc');
\encoding
\connect
SELECT count(*) FROM copy_1;
