package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.engine.postgres.catalog.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * A table at one point of the log.
 *
 * @param kind as {@code pg_class.relkind}
 * @param parentOid that of the table of which it is a partition, or 0
 * @param replicaIdentity as {@code pg_class.relreplident}
 * @param hasSeveralConstraints whether it has more than one unique or exclusion index
 * @param columns in the order of the fields of a row image
 * @param columnListsByPublication for each publication that names the table, the numbers in its
 *     column list, which are none without a list
 */
record TableDefinition(
    long oid,
    TableName name,
    char kind,
    long parentOid,
    char replicaIdentity,
    boolean hasSeveralConstraints,
    boolean hasTextImages,
    List<Column> columns,
    Map<String, List<Integer>> columnListsByPublication) {

  /**
   * @param generation as {@code pg_attribute.attgenerated}
   * @param isKey whether it belongs to the replica identity
   * @param typeSql the name of its type in a cast
   * @param baseType the name of its type, or of the base type of its domain
   */
  record Column(
      int number,
      String name,
      long typeOid,
      int typeModifier,
      String generation,
      boolean isKey,
      String typeSql,
      TableName baseType) {

    private static final long FIRST_UNSTABLE_OID = 10_000;

    boolean hasBuiltInType() {
      return typeOid < FIRST_UNSTABLE_OID;
    }
  }

  /** Reads a result of {@code lazyrep_internal.describe_tables}. */
  static TableDefinition read(Iterator<String> fields) {
    return new TableDefinition(
        Long.parseLong(fields.next()),
        new TableName(fields.next(), fields.next()),
        fields.next().charAt(0),
        Long.parseLong(fields.next()),
        fields.next().charAt(0),
        Boolean.parseBoolean(fields.next()),
        Boolean.parseBoolean(fields.next()),
        readColumns(fields),
        readColumnLists(fields));
  }

  boolean isPartitioned() {
    return kind == 'p';
  }

  boolean isMaterializedView() {
    return kind == 'm';
  }

  boolean hasFullIdentity() {
    return replicaIdentity == 'f';
  }

  private static List<Column> readColumns(Iterator<String> fields) {
    List<Column> columns = new ArrayList<>();
    for (int count = Integer.parseInt(fields.next()); count > 0; count--) {
      columns.add(
          new Column(
              Integer.parseInt(fields.next()),
              fields.next(),
              Long.parseLong(fields.next()),
              Integer.parseInt(fields.next()),
              fields.next(),
              Boolean.parseBoolean(fields.next()),
              fields.next(),
              new TableName(fields.next(), fields.next())));
    }
    return columns;
  }

  private static Map<String, List<Integer>> readColumnLists(Iterator<String> fields) {
    Map<String, List<Integer>> lists = new HashMap<>();
    while (fields.hasNext()) {
      lists.put(
          fields.next(),
          Arrays.stream(fields.next().split(" ", -1))
              .filter(number -> !number.isEmpty())
              .map(Integer::valueOf)
              .toList());
    }
    return lists;
  }
}
