# A constraint name made CREATE TABLE fail with 40001

A regression that was never released, found by a model that tested clients. The generated name of a key also avoids the
names of constraints, but `check_generated_names` searched only relations for its predecessor. It now searches both.
The test is `apply_constraint_name_prevents_generated_name.py`.
