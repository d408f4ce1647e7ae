-- The type of the parameters that a client must not see. With log_parameter_max_length_on_error, which
-- any role may set, the context of a statement lists the text of its parameters. Notices, errors and
-- PG_CONTEXT show that context. The text of this type is empty, and the agent sends its binary form.
DO $$
BEGIN
    IF to_regtype('lazyrep_internal.secret') IS NOT NULL THEN
        RETURN;
    END IF;
    CREATE TYPE lazyrep_internal.secret;
    CREATE FUNCTION lazyrep_internal.parse_secret(cstring) RETURNS lazyrep_internal.secret
    LANGUAGE internal STRICT STABLE AS 'byteain';
    CREATE FUNCTION lazyrep_internal.format_secret(lazyrep_internal.secret) RETURNS cstring
    LANGUAGE internal STRICT STABLE AS 'void_out';
    CREATE FUNCTION lazyrep_internal.receive_secret(internal) RETURNS lazyrep_internal.secret
    LANGUAGE internal STRICT STABLE AS 'bytearecv';
    CREATE TYPE lazyrep_internal.secret (INPUT = lazyrep_internal.parse_secret,
        OUTPUT = lazyrep_internal.format_secret, RECEIVE = lazyrep_internal.receive_secret);
    REVOKE USAGE ON TYPE lazyrep_internal.secret FROM PUBLIC;
    ALTER EXTENSION plpgsql ADD TYPE lazyrep_internal.secret;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.unwrap_secret(lazyrep_internal.secret) RETURNS bytea
LANGUAGE internal STRICT STABLE AS 'byteasend';
