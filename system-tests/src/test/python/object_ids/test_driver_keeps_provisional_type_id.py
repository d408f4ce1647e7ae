"""A connection that has used a type in its creating transaction cannot use that type afterwards.

Trigger: a migration creates an enum and inserts an array of it, and the application then uses the same pooled
  connection. pgjdbc (createArrayOf) and psycopg (register_enum) keep the id, and get XX000 until they reconnect.
Former cause: the type gets another id at the commit, and the dispatcher does not translate the provisional one in Parse
  or Bind.
"""

import enum

import psycopg
import pytest
from psycopg.types.enum import EnumInfo, register_enum


SeatState = enum.Enum("SeatState", "free sold")


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_driver_keeps_provisional_type_id(cluster):
    connection = psycopg.connect(**cluster.get_connection_options())
    connection.execute("CREATE TYPE seat_state AS ENUM ('free', 'sold'); CREATE TABLE seats (state seat_state)")
    register_enum(EnumInfo.fetch(connection, "seat_state"), connection, SeatState)
    connection.execute("INSERT INTO seats VALUES (%s)", [SeatState.free])
    connection.commit()
    state = connection.execute("SELECT state FROM seats").fetchone()[0]
    try:
        outcome = connection.execute("INSERT INTO seats VALUES (%s)", [SeatState.sold]).statusmessage
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error}"
    assert (state, outcome) == (SeatState.free, "INSERT 0 1"), f"decoded {state!r}; second insert: {outcome}"
