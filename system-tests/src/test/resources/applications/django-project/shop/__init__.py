"""A Django application whose migrations mix schema and data changes."""
