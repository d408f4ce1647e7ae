# A startup DateStyle took the field order of the role's default

Found by a model that tested the clients. With a role default of `SQL, DMY` and pgjdbc's startup parameter `DateStyle=ISO`, the
cluster stored `'01/02/2027'` as 1 February, and one server as 2 January.

A value with one component keeps the other. One server ignores a default that a startup parameter overrides, but a pooled backend
starts with the default. The dispatcher also kept only one of several assignments in a startup message.

Such a session now does not get that default, and `DateStyles` merges the assignments. The cost is that it shares no backend with the
role's sessions without the parameter.

The test is `protocol/test_startup_date_style_uses_role_order.py`.
