-- The trigger function of the extension tcn queues its notifications in the backend, where no session
-- listens. It gets a body that calls pg_notify instead.

-- Sends the primary key of old_or_new_row. The text of a record has each value in its type's output
-- format, which a cast to text does not guarantee.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_notify_row_change(
    table_id oid, timing text, level text, operation text, arguments text[], old_or_new_row text)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    fields text[] := ARRAY(
        SELECT CASE WHEN starts_with(match[1], '"')
            THEN regexp_replace(left(substr(match[1], 2), -1), '["\\](.)', '\1', 'g') ELSE match[1] END
        FROM regexp_matches(old_or_new_row, '[(,]("(?:[^"]|"")*"|[^",)]*)', 'g') match);
    key_text text := (
        SELECT string_agg(format(',"%s"=''%s''', replace(attname, '"', '""'),
            replace(fields[field_index], '''', '''''')), '' ORDER BY key_index)
        FROM pg_index, generate_series(0, indnkeyatts - 1) key_index, (
            SELECT attnum, attname, rank() OVER (ORDER BY attnum) AS field_index FROM pg_attribute
            WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped) columns
        WHERE indrelid = table_id AND indisprimary AND indisvalid AND attnum = indkey[key_index]);
    violation text := CASE WHEN timing <> 'AFTER' THEN 'must be called after the change'
        WHEN level <> 'ROW' THEN 'must be called for each row'
        WHEN cardinality(arguments) > 1 THEN 'must not be called with more than one parameter'
        WHEN key_text IS NULL THEN 'must be called on a table with a primary key' END;
BEGIN
    IF violation IS NOT NULL THEN
        RAISE trigger_protocol_violated USING MESSAGE = concat('triggered_change_notification: ', violation);
    END IF;
    PERFORM pg_notify(coalesce(arguments[0], 'tcn'),
        format('"%s",%s%s', replace(relname, '"', '""'), left(operation, 1), key_text))
    FROM pg_class WHERE oid = table_id;
END $$;

-- An update of the catalog keeps the function's id, owner and extension, and fires no event trigger.
CREATE OR REPLACE FUNCTION lazyrep_internal.replace_tcn_function() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'), probin = NULL,
        prosrc = $body$
BEGIN
    PERFORM pg_catalog.lazyrep_notify_row_change(TG_RELID, TG_WHEN, TG_LEVEL, TG_OP, TG_ARGV,
        CASE WHEN TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN pg_catalog.concat(NEW) ELSE pg_catalog.concat(OLD) END);
    RETURN NULL;
END $body$
    WHERE oid >= 16384 AND probin ~ '(^|/)tcn$' AND prosrc = 'triggered_change_notification'
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.on_create_extension() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM lazyrep_internal.replace_tcn_function();
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.replace_tcn_function, lazyrep_internal.on_create_extension FROM PUBLIC;

-- It also fires for the applier and during an import.
DO $$
BEGIN
    IF 'lazyrep_create_extension' NOT IN (SELECT evtname FROM pg_event_trigger) THEN
        CREATE EVENT TRIGGER lazyrep_create_extension ON ddl_command_end WHEN TAG IN ('CREATE EXTENSION')
            EXECUTE FUNCTION lazyrep_internal.on_create_extension();
        ALTER EVENT TRIGGER lazyrep_create_extension ENABLE ALWAYS;
    END IF;
END $$;

-- Data of formats 1 to 3 can have the original.
SELECT lazyrep_internal.replace_tcn_function();
