-- Builds the image of a row. The output functions of two types lose information, which a later
-- comparison of texts cannot detect: that of xml omits the declaration and a leading newline, and
-- that of tsquery prints a & (b & c) like the unequal (a & b) & c.

-- Returns the cast that preserves a value of the type, or NULL.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_image_cast(type_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE type_id WHEN 'xml'::regtype THEN '::text' WHEN 'xml[]'::regtype THEN '::text[]'
        ELSE (SELECT lazyrep_internal.get_image_cast(typbasetype) FROM pg_type
            WHERE oid = type_id AND typtype = 'd') END;
END $$;

-- Returns an SQL condition that holds if the text of the expression "value" loses information, or
-- NULL if no value of the type can. It casts to no type of a client, and so runs no user code.
-- With checks_references, it holds instead if the value refers to an object that does not exist.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_loss_condition(
    type_id oid, value text, checks_references boolean)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    type_row record;
    subtype_id oid;
BEGIN
    SELECT typname, typtype, typlen, typelem, typbasetype, typrelid INTO type_row
    FROM pg_type WHERE oid = type_id;
    IF checks_references THEN
        IF type_id = 'aclitem'::regtype THEN
            RETURN format('concat(%s) ~ %L', value, '^[0-9]+=|/[0-9]+$');
        ELSIF type_id < 10000 AND type_row.typname ~ '^reg' THEN
            RETURN format('concat(%s) ~ %L', value, '^[1-9][0-9]*$');
        END IF;
    ELSIF type_id = 'xml'::regtype THEN
        RETURN format('(%1$s)::text <> textin(xml_out(%1$s))', value);
    ELSIF type_id = 'tsquery'::regtype THEN
        RETURN format('CASE WHEN numnode(%1$s) > 0 THEN '
            'tsquerysend(%1$s) <> tsquerysend(tsqueryin(tsqueryout(%1$s))) END', value);
    END IF;
    IF type_row.typtype = 'd' THEN
        RETURN lazyrep_internal.build_loss_condition(type_row.typbasetype, value, checks_references);
    ELSIF type_row.typtype = 'c' THEN
        RETURN (
            SELECT string_agg(lazyrep_internal.build_loss_condition(
                atttypid, format('(%s).%I', value, attname), checks_references), ' OR ')
            FROM pg_attribute WHERE attrelid = type_row.typrelid AND attnum > 0 AND NOT attisdropped);
    ELSIF type_row.typtype = 'r' THEN
        subtype_id := (SELECT rngsubtype FROM pg_range WHERE rngtypid = type_id);
        RETURN (
            SELECT string_agg(lazyrep_internal.build_loss_condition(
                subtype_id, format('%s(%s)', bound, value), checks_references), ' OR ')
            FROM unnest('{lower,upper}'::text[]) bound);
    ELSIF type_row.typtype = 'm' THEN
        subtype_id := (SELECT rngtypid FROM pg_range WHERE rngmultitypid = type_id);
    ELSIF type_row.typlen = -1 AND type_row.typelem <> 0 THEN
        subtype_id := type_row.typelem;
    ELSE
        RETURN NULL;
    END IF;
    RETURN format('EXISTS (SELECT FROM (SELECT unnest(%s) AS value) elements WHERE ', value)
        || lazyrep_internal.build_loss_condition(subtype_id, 'elements.value', checks_references) || ')';
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.can_lose_information(type_id oid) RETURNS boolean
LANGUAGE sql STABLE
RETURN CASE WHEN type_id < 10000
    THEN type_id IN ('xml'::regtype, 'xml[]'::regtype, 'tsquery'::regtype, 'tsquery[]'::regtype)
    ELSE lazyrep_internal.build_loss_condition(type_id, 'value', false) IS NOT NULL END;

-- Returns true, or refuses the value. PL/pgSQL would check the domains of a value that it receives.
CREATE OR REPLACE FUNCTION lazyrep_internal.require_lossless_text(is_lossy boolean, column_name text)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF is_lossy THEN
        PERFORM lazyrep_internal.refuse(
            format('a value of column %I cannot be replicated: it changes when it is read back',
                column_name),
            'Cast a tsquery to text and back. Store an xml declaration only in a column of type xml.');
    END IF;
    RETURN true;
END $$;

-- The SQL expression for the image of the row with the alias "t". As in a trigger, a virtual column
-- is NULL.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_image_expression(table_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT format(CASE WHEN count(loss_check) = 0 THEN 'lazyrep_internal.encode_%2$s_image(%3$s)'
                ELSE 'CASE WHEN %s THEN lazyrep_internal.encode_%s_image(%s) END' END,
            string_agg(loss_check, ' AND ' ORDER BY attnum),
            CASE WHEN lazyrep_internal.has_binary_images(table_id) THEN 'binary' ELSE 'text' END,
            CASE WHEN count(special_field) = 0 THEN 't.*' ELSE 'ROW('
                || string_agg(coalesce(special_field, format('t.%I', attname)), ', ' ORDER BY attnum)
                || ')' END)
        FROM pg_attribute, LATERAL (SELECT CASE
            WHEN attgenerated = 'v' THEN 'NULL::' || format_type(atttypid, -1)
            WHEN lazyrep_internal.can_lose_information(atttypid)
                THEN format('t.%I', attname) || lazyrep_internal.get_image_cast(atttypid)
            END) fields (special_field),
            LATERAL (SELECT CASE WHEN special_field IS NULL AND lazyrep_internal.can_lose_information(atttypid)
                THEN format('lazyrep_internal.require_lossless_text(%s, %L)',
                    lazyrep_internal.build_loss_condition(atttypid, format('t.%I', attname), false), attname)
            END) checks (loss_check)
        WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped);
END $$;
