package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.sql.SqlText;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A table or materialized view that stores rows. A field is the index of a column in a row image,
 * which omits dropped columns.
 *
 * @param rootName the name that stands for its partition or inheritance tree
 * @param fileNode changes when the table is rewritten
 * @param needsOwnerRights whether reading or storing a row image can run a client's code, or can
 *     fail where it succeeded on the origin
 * @param enumLabelHashes identify the labels of its enum columns, which row images contain
 * @param supportsMerge whether {@code RowStatements} can update it with MERGE
 * @param identity the columns that identify a row; empty if only the whole image does
 * @param fixedFields the fields that an in-place update must not change, because they are part of a
 *     unique or exclusion constraint or are an identity column
 */
public record Table(
    long oid,
    TableName name,
    String rootName,
    long fileNode,
    boolean hasTextImages,
    boolean needsOwnerRights,
    Set<Long> enumLabelHashes,
    boolean supportsMerge,
    List<Column> columns,
    List<IdentityColumn> identity,
    int[] identityFields,
    int[] fixedFields,
    TableKeys keys) {

  /**
   * Whether its row images depend on no other object than enums. A schema change then affects them
   * only if it locks the table or is listed by {@link Catalog#listInvalidatedTables}.
   */
  public boolean isSelfContained() {
    return !needsOwnerRights;
  }

  /** Whether replicas compute one of its stored generated columns. */
  public boolean hasComputedColumns() {
    return columns.stream().anyMatch(Column::isComputed);
  }

  /**
   * Returns the definition for a batch that has failed: its statements store the origin's values of
   * all columns, through {@code lazyrep_internal.run_as_owner}.
   */
  public Table toFallback() {
    return new Table(
        oid,
        name,
        rootName,
        fileNode,
        hasTextImages,
        true,
        enumLabelHashes,
        false,
        columns.stream().map(Column::toCopied).toList(),
        identity,
        identityFields,
        fixedFields,
        keys);
  }

  /** Whether the statements for {@code older} run no client code of this table as the superuser. */
  public boolean acceptsStatementsOf(Table older) {
    return oid == older.oid
        && (older.needsOwnerRights || !needsOwnerRights)
        && (older.hasTextImages || !hasTextImages);
  }

  public List<Long> listTypeOids() {
    return columns.stream().map(Column::typeOid).toList();
  }

  boolean hasObjectReferences() {
    return columns.stream().anyMatch(Column::hasObjectReferences);
  }

  /** Whether the writesets for {@code older} have the names, keys and labels of this definition. */
  boolean acceptsWritesetsOf(Table older) {
    return listKeyNames().equals(older.listKeyNames())
        && enumLabelHashes.containsAll(older.enumLabelHashes);
  }

  /** Whether its writesets get the same names and conflict keys as those of {@code other}. */
  public boolean hasSameKeys(Table other) {
    return listKeyNames().equals(other.listKeyNames())
        && listReferenceNames().equals(other.listReferenceNames());
  }

  private List<String> listReferenceNames() {
    return keys.referenceKeys().stream().map(key -> key.seed() + key.rootName()).toList();
  }

  /** Whether equal rows can have different binary forms in storage. See {@code BinaryValues}. */
  public boolean hasArrays() {
    return columns.stream().anyMatch(Column::isArray);
  }

  /** Returns SQL for the stored values of the row with the alias {@code row}. */
  public String selectStoredRow(String row) {
    return selectColumns(row, columns.stream().filter(column -> !column.isVirtual()).toList());
  }

  /** Returns SQL for the fields of the image from which the row {@code row} was read. */
  public String selectImageRow(String row) {
    return selectColumns(row, columns);
  }

  private String selectColumns(String row, List<Column> selected) {
    if (selected.size() == columns.size()
        && selected.stream().allMatch(column -> column.imageCast().isEmpty())) {
      return row + ".*";
    }
    return selected.stream()
        .map(column -> row + "." + SqlText.quoteIdentifier(column.name()) + column.imageCast())
        .collect(Collectors.joining(", ", "ROW(", ")"));
  }

  /** The names that its writesets and conflict keys are derived from. */
  private List<Object> listKeyNames() {
    return List.of(
        name,
        rootName,
        identity,
        keys.constraintKeys().stream().map(TableKeys.KeyDefinition::seed).toList());
  }

  /**
   * A column that has not been dropped.
   *
   * @param isGenerated whether each replica computes it
   * @param isVirtual whether it is computed when it is read, and is NULL in row images
   * @param hasObjectReferences whether it has a {@code reg*} or {@code aclitem} type or component
   * @param imageCast as in {@code lazyrep_internal.get_image_expression}, or empty
   * @param inputFields the fields in its generation expression
   */
  public record Column(
      String name,
      long typeOid,
      boolean isGenerated,
      boolean isVirtual,
      boolean isAlwaysIdentity,
      boolean isArray,
      boolean hasObjectReferences,
      String imageCast,
      List<Integer> inputFields) {
    /** Whether each replica computes and stores it. */
    public boolean isComputed() {
      return isGenerated && !isVirtual;
    }

    private Column toCopied() {
      return new Column(
          name,
          typeOid,
          isVirtual,
          isVirtual,
          isAlwaysIdentity,
          isArray,
          hasObjectReferences,
          imageCast,
          inputFields);
    }
  }

  /**
   * A column of the identifying index.
   *
   * @param comparison the SQL between the column and a value, with the index's equality operator
   * @param sqlPrefix with {@code sqlSuffix}, surrounds each operand
   */
  public record IdentityColumn(int field, String comparison, String sqlPrefix, String sqlSuffix) {
    public String formatOperand(String sql) {
      return sqlPrefix + sql + sqlSuffix;
    }
  }
}
