# An import swapped the fields of composite values

Found by a model that retested the import. A column had the row type of an inheritance child, whose parent had gained a column later.
Seat 7 at price 120 became seat 120 at price 7, and the comparison reported equal tables.

`pg_dump` puts inherited columns first, and composite values are copied and compared as positional text. The check now refuses a source
in which a column or type uses the row type of a reordered table. It costs two more catalog queries. The fix had no independent retest.

`adoption_import_swaps_composite_fields.py` fails without it.
