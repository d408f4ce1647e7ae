package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changestream.TableDefinition.Column;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of one table appear in a stream.
 *
 * @param source the table that stores them
 * @param target the table under which they are published: {@code source} or an ancestor
 * @param columns the published columns of {@code target}
 * @param fields the field of each of {@code columns} in the row images of {@code source}
 * @param keyFields the fields of the replica identity of {@code source}
 */
record PublishedTable(
    TableDefinition source,
    TableDefinition target,
    List<Column> columns,
    int[] fields,
    int[] keyFields,
    boolean publishesTruncate) {

  /**
   * Applies PostgreSQL's rules: the highest ancestor that a publication via the root includes is
   * the target, and only the publications that select it determine the columns.
   *
   * @param lineage a table, and its ancestors from the nearest one
   * @return null if none of {@code publications} publishes the table
   */
  static @Nullable PublishedTable resolve(
      List<TableDefinition> lineage, Collection<Publication> publications) {
    TableDefinition source = lineage.get(0);
    List<Publication> selecting = new ArrayList<>();
    int targetLevel = 0;
    boolean publishesTruncate = false;
    for (Publication publication : publications) {
      int level = lineage.size() - 1;
      while (level >= 0 && !publication.includesTable(lineage.get(level))) {
        level--;
      }
      if (level < 0 || (source.isPartitioned() && !publication.publishesViaRoot())) {
        continue;
      }
      publishesTruncate |= publication.publishesTruncate();
      level = publication.publishesViaRoot() ? level : 0;
      if (level > targetLevel) {
        targetLevel = level;
        selecting.clear();
      }
      if (level == targetLevel) {
        selecting.add(publication);
      }
    }
    if (selecting.isEmpty()) {
      return null;
    }
    TableDefinition target = lineage.get(targetLevel);
    List<Column> columns = selectColumns(target, selecting);
    List<String> sourceNames = source.columns().stream().map(Column::name).toList();
    return new PublishedTable(
        source,
        target,
        columns,
        columns.stream().mapToInt(column -> sourceNames.indexOf(column.name())).toArray(),
        IntStream.range(0, sourceNames.size())
            .filter(field -> source.columns().get(field).isKey())
            .toArray(),
        publishesTruncate && targetLevel == 0);
  }

  private static List<Column> selectColumns(TableDefinition table, List<Publication> publications) {
    List<List<Column>> selections =
        publications.stream()
            .map(
                publication ->
                    table.columns().stream()
                        .filter(column -> isPublished(table, column, publication))
                        .toList())
            .distinct()
            .toList();
    if (selections.size() > 1) {
      throw new SqlErrorException(
          SqlError.FEATURE_NOT_SUPPORTED,
          "cannot use different column lists for table \"%s\" in different publications"
              .formatted(table.name()));
    }
    return selections.get(0);
  }

  private static boolean isPublished(
      TableDefinition table, Column column, Publication publication) {
    List<Integer> list =
        table.columnListsByPublication().getOrDefault(publication.name(), List.of());
    if (!list.isEmpty()) {
      return list.contains(column.number());
    }
    return column.generation().isEmpty()
        || (column.generation().equals("s") && publication.publishesGeneratedColumns());
  }

  /** Throws unless {@code image} has the fields of this definition. */
  RowImage parseImage(byte[] image) {
    RowImage row = RowImage.parse(image, source.hasTextImages(), source.columns().size());
    if (row.getFieldCount() != source.columns().size()) {
      throw new IllegalStateException(
          "a row of %s has %d fields, expected %d"
              .formatted(source.name(), row.getFieldCount(), source.columns().size()));
    }
    return row;
  }
}
