package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.codec.Tag;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.engine.postgres.catalog.TableName;
import java.util.List;

/** A part of the changes of a writeset. Replicas apply the steps in order. */
public sealed interface Step {
  /**
   * The net row changes of one table, as images that {@link RowImage} reads. The deletions precede
   * the insertions, so a unique value can move between rows.
   *
   * @param updated the new images of rows whose {@code Table.fixedFields} are unchanged
   * @param isLegacy whether it was logged as {@link LegacyRows}
   */
  @Tag(0xa3da)
  record Rows(
      TableName table,
      List<byte[]> deleted,
      List<byte[]> updated,
      List<byte[]> inserted,
      boolean isLegacy)
      implements Step {
    public Rows(
        TableName table, List<byte[]> deleted, List<byte[]> updated, List<byte[]> inserted) {
      this(table, deleted, updated, inserted, false);
    }
  }

  /**
   * The rows of formats 1 to 3, which {@link Changes#decode} converts to {@link Rows}. Replicas
   * stored their own values of computed columns, and later writesets identify rows by those.
   */
  @Tag(0xa3d9)
  record LegacyRows(
      TableName table, List<byte[]> deleted, List<byte[]> updated, List<byte[]> inserted)
      implements Step {}

  /** Occurs only in log entries of formats up to 4. It changes nothing. */
  @Tag(0x4b3c)
  record KeyChange(TableName table, boolean isSingleRow) implements Step {}

  /** Empties tables. It lists every partition and every referencing table. */
  @Tag(0xb988)
  record Truncate(List<TableName> tables) implements Step {}

  /**
   * A client's DDL.
   *
   * @param settings a JSON object with its role and the settings that it depends on
   */
  @Tag(0x66b8)
  record Ddl(String settings, String sql) implements Step {}

  /**
   * Advances the OID counter, so that new types can get equal OIDs. Only writesets of formats 1 to
   * 3 contain it.
   */
  @Tag(0x41a6)
  record AlignOids(long nextOid) implements Step {}

  /** The first step of a schema change that changes only the relations that it locks. */
  @Tag(0x7c0f)
  record Confinement() implements Step {}

  /**
   * Takes the place of {@link Confinement} if the change also creates types, routines or schemas.
   */
  @Tag(0x2d95)
  record NewObjects() implements Step {}

  /** SQL that the capture functions generated, which runs as the superuser. */
  @Tag(0x8292)
  record AgentStatement(String sql) implements Step {}

  /** A called {@link SequencePosition} of epoch 0. Only writesets of format 1 contain it. */
  @Tag(0xb6e4)
  record SequenceBound(String counterName, long value) implements Step {}

  /**
   * The last value that the transaction drew from the certifier counter of a sequence, or set.
   *
   * @param epoch rises with every {@code setval}
   */
  @Tag(0x5e01)
  record SequencePosition(String counterName, long epoch, long value, boolean isCalled)
      implements Step {}

  /**
   * The settings under which the origin has computed the index entries of the rows that follow.
   *
   * @param settings a JSON object
   */
  @Tag(0x3c71)
  record IndexSettings(String settings) implements Step {
    public static final IndexSettings NONE = new IndexSettings("{}");

    /**
     * Passes {@code settings} to {@code run_as_owner}, until the next DDL or the transaction's end.
     */
    public static final String SQL =
        "SELECT pg_catalog.lazyrep_set_config('lazyrep_internal.index_settings', $1::text, true)";

    /** Returns the steps that apply {@code rows} under these settings. */
    public List<Step> wrapRows(Step rows) {
      return equals(NONE) ? List.of(rows) : List.of(this, rows, NONE);
    }
  }

  /** Stands for a version that belongs to a large transaction. It is never encoded. */
  @Tag(0x1a01)
  record Large(LargeRecord record) implements Step {}

  /** In a commit record, the tables that the parts have emptied. It changes nothing. */
  @Tag(0x1a02)
  record EarlierTruncations(List<TableName> tables) implements Step {}
}
