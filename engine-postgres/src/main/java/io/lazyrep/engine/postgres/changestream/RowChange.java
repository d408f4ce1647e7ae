package io.lazyrep.engine.postgres.changestream;

/** What a message of the stream does to a row. */
enum RowChange {
  INSERT,
  UPDATE,
  DELETE
}
