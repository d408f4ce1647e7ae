-- The definitions and rows of schema.sql, without object ids.
WITH relations AS (SELECT * FROM pg_class WHERE relnamespace = 'public'::regnamespace)
SELECT concat_ws(' ', relname, relkind, reltype::regtype, relacl, obj_description(oid, 'pg_class'),
    pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), pg_get_indexdef(oid)) COLLATE "C" FROM relations
UNION ALL SELECT concat_ws(' ', relname, attname, atttypid::regtype, attmissingval)
    FROM relations JOIN pg_attribute ON attrelid = oid WHERE attnum > 0
UNION ALL SELECT concat_ws(' ', typname, pg_get_expr(typdefaultbin, 0), obj_description(oid, 'pg_type'))
    FROM pg_type WHERE typnamespace = 'public'::regnamespace
UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN relations r ON r.oid = adrelid
UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace
UNION ALL SELECT pg_get_ruledef(w.oid) FROM pg_rewrite w JOIN relations r ON r.oid = ev_class
UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'skip_sad'
UNION ALL SELECT pg_get_statisticsobjdef(oid) FROM pg_statistic_ext
UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND prokind = 'f'
UNION ALL SELECT concat(qual, with_check) FROM pg_policies
UNION ALL SELECT r::text FROM shows r
UNION ALL SELECT r::text FROM fans r
UNION ALL SELECT r::text FROM summary r
UNION ALL SELECT r::text FROM show_moods r
UNION ALL SELECT r::text FROM lists r WHERE moods || moods = '{sad,sad}'
UNION ALL SELECT r::text FROM sales r WHERE mood = 'sad'
UNION ALL SELECT r::text FROM artists r WHERE ARRAY[mood] = '{sad}' AND mood = 'sad' AND id = 1
ORDER BY 1
