package io.lazyrep.engine.postgres.changes;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.sql.SqlText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Turns row images into an array of the table's row type, which one statement unnests. */
public final class ImageArrays {
  /** The SQL that stands for the array in a statement. No identifier can contain it. */
  public static final String PLACEHOLDER = "\0";

  private static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final int ARRAY_HEADER_BYTES = 20;

  /** A statement with its parameters. */
  public record Call(String sql, Object[] parameters) {}

  private ImageArrays() {}

  /** Splits {@code images} into parts that bound the size of one statement. */
  public static List<List<byte[]>> splitIntoChunks(List<byte[]> images) {
    List<List<byte[]>> chunks = new ArrayList<>(1);
    int start = 0;
    int size = 0;
    for (int index = 0; index < images.size(); index++) {
      size += images.get(index).length;
      if (size >= MAX_CHUNK_BYTES || index == images.size() - 1) {
        chunks.add(images.subList(start, index + 1));
        start = index + 1;
        size = 0;
      }
    }
    return chunks;
  }

  /**
   * Returns the statement that {@link #bindImages} needs for {@code template}, which contains
   * {@link #PLACEHOLDER} once.
   */
  public static String prepareStatement(Table table, String template) {
    String cast = "::" + table.name().toSql() + "[]";
    return template.replace(PLACEHOLDER, (table.hasTextImages() ? PLACEHOLDER : "$1") + cast);
  }

  /**
   * Returns the call that runs a statement of {@link #prepareStatement} on {@code images}.
   *
   * @param isQuery whether it returns one bytea value
   */
  public static Call bindImages(
      Table table, String statement, List<byte[]> images, boolean isQuery) {
    return bindImages(table, statement, images, isQuery, false);
  }

  /** As above. With {@code isFallback}, no check or index expression can make the call fail. */
  public static Call bindImages(
      Table table, String statement, List<byte[]> images, boolean isQuery, boolean isFallback) {
    if (!table.needsOwnerRights() && !isFallback) {
      return new Call(
          statement, new Object[] {encodeBinaryArray(RowImage.FOREIGN_TYPE_OID, images)});
    }
    String call =
        "SELECT lazyrep_internal.run_as_owner($1::oid, $2::text, %s, $3::boolean, "
            + !table.hasComputedColumns()
            + ", "
            + isFallback
            + ")";
    if (table.hasTextImages()) {
      // As a literal it is read with the owner's rights, and domain constraints run as the owner.
      String sql = statement.replace(PLACEHOLDER, SqlText.quoteLiteral(encodeTextArray(images)));
      return new Call(call.formatted("0"), new Object[] {table.oid(), sql, isQuery});
    }
    return new Call(
        call.formatted("$4::" + table.name().toSql() + "[]"),
        new Object[] {
          table.oid(), statement, isQuery, encodeBinaryArray(RowImage.FOREIGN_TYPE_OID, images)
        });
  }

  /**
   * Like {@link #bindImages} for several statements, which run as the table's owner and are rolled
   * back.
   */
  public static Call bindImagesToScript(Table table, String script, List<byte[]> images) {
    String call = "SELECT lazyrep_internal.try_as_owner($1::oid, $2::text, %s)";
    if (table.hasTextImages()) {
      String sql = script.replace(PLACEHOLDER, SqlText.quoteLiteral(encodeTextArray(images)));
      return new Call(call.formatted("0"), new Object[] {table.oid(), sql});
    }
    return new Call(
        call.formatted("$3::" + table.name().toSql() + "[]"),
        new Object[] {table.oid(), script, encodeBinaryArray(RowImage.FOREIGN_TYPE_OID, images)});
  }

  /** Returns a one-dimensional array of the rows or other values {@code images}. */
  public static byte[] encodeBinaryArray(int elementOid, List<byte[]> images) {
    int size = ARRAY_HEADER_BYTES;
    for (byte[] image : images) {
      size += Integer.BYTES + image.length;
    }
    byte[] array = new byte[size];
    // The header: dimensions, whether it has NULLs, element type, length and lower bound.
    ByteBuffer output = ByteBuffer.wrap(array);
    output.putInt(1).putInt(0).putInt(elementOid).putInt(images.size()).putInt(1);
    for (byte[] image : images) {
      output.putInt(image.length).put(image);
    }
    return array;
  }

  private static String encodeTextArray(List<byte[]> images) {
    return images.stream()
        .map(image -> new String(image, StandardCharsets.UTF_8))
        .map(text -> '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }
}
