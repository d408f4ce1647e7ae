\d
\dn archive
\dt
\di
\ds
\dv
\dm
\dT
\dD
\dp
\df increment_revision
\sf increment_revision
\d venues
\d bookings
\d orders
\d+ orders
\d+ paid_orders
\d revenue
\d invoice_numbers
\d+ archive.scans
\d archive.scans_2030
