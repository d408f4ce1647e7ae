package io.lazyrep.engine.h2.storage;

import org.h2.api.TableEngine;
import org.h2.command.ddl.CreateTableData;
import org.h2.table.Table;

/** Makes H2 create a {@link StoredTable} for every user table. H2 loads it by name. */
public final class StoredTableEngine implements TableEngine {
  private static final int METADATA_TABLE_ID = 0;

  @Override
  public Table createTable(CreateTableData data) {
    return data.id == METADATA_TABLE_ID
        ? data.session.getDatabase().getStore().createTable(data)
        : new StoredTable(data);
  }
}
