package io.lazyrep.check.model;

import io.lazyrep.bench.workload.Checks;
import java.util.Locale;

/** The available models. */
public enum ModelKind {
  LIST_APPEND(6),
  BANK(1),
  SEATS(1),
  UNIQUE(1),
  FOREIGN_KEY(1),
  ROW_LOCKS(2),
  CACHED_ROWS(1),
  MIGRATIONS(4),
  BULK(1);

  private final int weight;

  ModelKind(int weight) {
    this.weight = weight;
  }

  /** Returns its relative frequency among the operations of a run. */
  public int getWeight() {
    return weight;
  }

  /** Whether it runs on every engine, and without a request. */
  public boolean isDefault() {
    return this != MIGRATIONS && this != BULK && this != CACHED_ROWS;
  }

  public Model createModel(Checks checks, int bulkRowCount) {
    return switch (this) {
      case LIST_APPEND -> new ListAppendModel(checks);
      case MIGRATIONS -> new MigrationModel(checks);
      case BULK -> new BulkModel(checks, bulkRowCount);
      case CACHED_ROWS -> new CachedRowsModel(checks);
      case BANK -> new BankModel(checks);
      case SEATS -> new SeatsModel(checks);
      case UNIQUE -> new UniqueModel(checks);
      case ROW_LOCKS -> new RowLockModel(checks);
      case FOREIGN_KEY -> new ForeignKeyModel(checks);
    };
  }

  /** Returns the command line spelling. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
