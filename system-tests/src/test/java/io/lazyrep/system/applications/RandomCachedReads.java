package io.lazyrep.system.applications;

import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.system.applications.WireSession.Message;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates writes and simple reads of one table, with every type that the row cache stores. */
final class RandomCachedReads {
  /**
   * A column, and literals for it.
   *
   * @param isComparable whether reads compare it with its values
   * @param isOrdered whether reads sort by it
   */
  private record Column(
      String name, String type, boolean isComparable, boolean isOrdered, List<String> values) {
    Column(String name, String type, boolean isComparable, boolean isOrdered, String values) {
      this(name, type, isComparable, isOrdered, List.of(values.split("\\|", -1)));
    }
  }

  /**
   * A statement that is executed with many values.
   *
   * @param sql has {@code ?} for each of {@code operands}
   * @param hasTotalOrder whether it defines the order of all its rows
   */
  record Read(
      String name,
      String sql,
      List<Column> operands,
      boolean hasTotalOrder,
      Protocol protocol,
      boolean isResultBinary) {}

  enum Protocol {
    SIMPLE,
    UNNAMED,
    PREPARED
  }

  private static final String UUIDS =
      "00000000-0000-0000-0000-000000000001|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
          + "|FFEEBC99-9C0B-4EF8-BB6D-6BB9BD380A11";
  private static final String TIMES =
      "2027-01-10 04:05:06|1999-12-31 23:59:59.5|0001-01-01 00:00:00.000001"
          + "|9999-12-31 23:59:59.999999|2000-01-01 00:00:00|1970-03-04 00:10:00.120";

  private static final Column GROUP = new Column("grp", "integer", true, true, "0|1|-129|70000");
  private static final Column LABEL = new Column("label", "varchar(8)", true, false, "|a|a |B");
  private static final Column ID =
      new Column("id", "bigint", true, true, "-9223372036854775807|-1|0|1|127|128|4294967296");
  private static final Column OWNER = new Column("owner", "uuid", true, true, UUIDS);
  private static final Column CODE =
      new Column("code", "smallint", true, true, "-32768|-1|0|255|32767");
  private static final Column LIMIT = new Column("", "bigint", true, true, "0|1|2|3|100");

  private static final List<Column> COLUMNS =
      List.of(
          GROUP,
          LABEL,
          ID,
          OWNER,
          CODE,
          new Column("flag", "boolean", true, true, "t|f|true"),
          new Column("note", "text", true, false, "|free|held|é€|" + "x".repeat(300)),
          new Column("padded", "char(3)", true, false, "a|a  |abc"),
          new Column("day", "date", false, true, "2027-01-10|1999-12-31|0001-01-01|2000-02-29"),
          new Column("local_time", "timestamp", false, true, TIMES),
          new Column("instant", "timestamptz", false, true, TIMES),
          new Column("price", "numeric", false, true, "0|0.00|-1.50|10000|0.0001|1e20|12345.67890"),
          new Column("document", "jsonb", false, false, "{\"b\": 1, \"a\": [1.0]}|null|\"é\""),
          new Column("source", "json", false, false, "{\"b\":1,  \"b\":2}|[]"),
          new Column("ratio", "float8", false, true, "0.1|-0|NaN|1e300"),
          new Column("data", "bytea", false, false, "|abc|é"));

  /** Values that the cache leaves to a replica. */
  private static final List<String> RARE_ASSIGNMENTS =
      List.of(
          "day = 'infinity'",
          "local_time = '0044-03-15 12:00 BC'",
          "instant = '-infinity'",
          "local_time = '10000-01-01'",
          "price = 'NaN'",
          "price = 1e-200",
          "note = repeat('y', 9000)",
          "note = repeat('z', 70000)");

  private static final List<String> INVALID_VALUES =
      List.of("", "x", "1.0", " 1", "+1", "32768", "2147483648", "9223372036854775808", "-", "é");

  private static final List<String> OPERATORS = List.of("=", "<>", "!=", "<", "<=", ">", ">=");

  private final Random random;
  private int readCount;
  private boolean drawsInvalidValues = true;

  RandomCachedReads(long seed) {
    random = new Random(seed);
  }

  /** The scopes are the prefixes of the primary key, and the foreign key {@code owner}. */
  static List<String> listSchemaStatements() {
    return List.of(
        "CREATE TABLE owners (id uuid PRIMARY KEY)",
        "INSERT INTO owners SELECT unnest(string_to_array('" + UUIDS + "', '|'))::uuid",
        COLUMNS.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(
                Collectors.joining(
                    ", ",
                    "CREATE TABLE items (",
                    ", PRIMARY KEY (grp, label, id), FOREIGN KEY (owner) REFERENCES owners"
                        + " ON DELETE SET NULL)")),
        "CREATE INDEX ON items (owner)");
  }

  void setDrawsInvalidValues(boolean isEnabled) {
    drawsInvalidValues = isEnabled;
  }

  int drawIndex(int bound) {
    return random.nextInt(bound);
  }

  <T> T draw(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns one transaction, which may fail. Its outcome depends on no order of rows. */
  String drawWrite() {
    return switch (random.nextInt(12)) {
      case 0 -> "BEGIN; " + drawStatement() + "; " + drawStatement() + "; COMMIT";
      case 1 ->
          "BEGIN; %s; SAVEPOINT s; %s; ROLLBACK TO s; %s; COMMIT"
              .formatted(drawStatement(), drawStatement(), drawStatement());
      case 2 ->
          "BEGIN ISOLATION LEVEL %s; SELECT FROM items WHERE %s FOR UPDATE; %s; COMMIT"
              .formatted(
                  draw(List.of("READ COMMITTED", "REPEATABLE READ")),
                  drawCondition(GROUP),
                  drawStatement());
      default -> drawStatement();
    };
  }

  private String drawStatement() {
    String row =
        drawCondition(GROUP) + " AND " + drawCondition(LABEL) + " AND " + drawCondition(ID);
    String rows = drawCondition(GROUP) + " AND " + drawCondition(draw(List.of(LABEL, ID)));
    Column column = draw(COLUMNS.subList(3, COLUMNS.size()));
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> drawInsertion();
      case 6, 7 -> "DELETE FROM items WHERE " + (random.nextBoolean() ? row : rows);
      case 8, 9 ->
          "UPDATE items SET " + drawCondition(draw(COLUMNS.subList(0, 3))) + " WHERE " + row;
      case 10, 11, 12 -> "UPDATE items SET owner = " + drawNullable(OWNER) + " WHERE " + rows;
      case 13 -> "UPDATE items SET " + draw(RARE_ASSIGNMENTS) + " WHERE " + row;
      case 14 ->
          "DELETE FROM owners WHERE id = '%1$s'; INSERT INTO owners VALUES ('%1$s')"
              .formatted(draw(OWNER.values()));
      // Its writeset is too large for a barrier.
      case 15 -> "UPDATE items SET %s = %s".formatted(column.name(), drawNullable(column));
      default ->
          "UPDATE items SET %s = %s WHERE %s".formatted(column.name(), drawNullable(column), rows);
    };
  }

  String drawInsertion() {
    return IntStream.range(0, COLUMNS.size())
        .mapToObj(
            index ->
                index < 3
                    ? quote(draw(COLUMNS.get(index).values()))
                    : drawNullable(COLUMNS.get(index)))
        .collect(
            Collectors.joining(
                ", ",
                COLUMNS.stream()
                    .map(Column::name)
                    .collect(Collectors.joining(", ", "INSERT INTO items (", ") VALUES (")),
                random.nextBoolean()
                    ? ")"
                    : ") ON CONFLICT (grp, label, id) DO UPDATE SET code = excluded.code"));
  }

  private String drawCondition(Column column) {
    return column.name() + " = " + quote(draw(column.values()));
  }

  private String drawNullable(Column column) {
    return random.nextInt(5) == 0 ? "NULL" : quote(draw(column.values()));
  }

  private static String quote(String value) {
    return "'" + WireFormat.encodeUtf8(value) + "'";
  }

  Read drawRead() {
    String prefix = draw(List.of("", "", "i."));
    List<Column> operands =
        new ArrayList<>(
            random.nextInt(3) == 0 ? List.of(OWNER) : COLUMNS.subList(0, 1 + random.nextInt(3)));
    List<String> conditions = new ArrayList<>();
    operands.forEach(column -> conditions.add(prefix + column.name() + " = ?"));
    for (int count = random.nextInt(3); count > 0; count--) {
      conditions.add(drawFilter(prefix, operands));
    }
    String columns =
        random.nextInt(6) == 0
            ? prefix + "*"
            : IntStream.rangeClosed(0, random.nextInt(4))
                .mapToObj(index -> prefix + draw(COLUMNS).name())
                .map(name -> random.nextInt(8) == 0 ? name + " AS " + draw(COLUMNS).name() : name)
                .collect(Collectors.joining(", "));
    String order = "";
    if (random.nextInt(3) == 0) {
      // The collation orders the labels, which only a fixed label makes irrelevant.
      boolean hasLabel =
          operands.subList(0, Math.min(2, operands.size())).equals(List.of(GROUP, LABEL))
              && conditions.get(1).endsWith("label = ?");
      Column key = draw(COLUMNS.stream().filter(Column::isOrdered).toList());
      order =
          " ORDER BY %s%s%s, i.grp, i.id DESC"
              .formatted(prefix, key.name(), draw(List.of("", " ASC", " DESC")));
      if (!hasLabel) {
        conditions.add(prefix + "label = ?");
        operands.add(LABEL);
      }
      if (random.nextBoolean()) {
        order += " LIMIT ?";
        operands.add(LIMIT);
      }
    }
    return new Read(
        "read" + ++readCount,
        "SELECT %s FROM %sitems i WHERE %s%s"
            .formatted(
                columns, draw(List.of("", "shop.")), String.join(" AND ", conditions), order),
        operands,
        !order.isEmpty(),
        draw(List.of(Protocol.values())),
        random.nextBoolean());
  }

  private String drawFilter(String prefix, List<Column> operands) {
    Column column = draw(COLUMNS);
    String name = prefix + column.name();
    if (!column.isComparable() || random.nextInt(5) == 0) {
      return name + draw(List.of(" IS NULL", " IS NOT NULL"));
    } else if (column.type().equals("boolean") && random.nextBoolean()) {
      return name + draw(List.of(" = true", " <> false", " < true"));
    }
    operands.add(column);
    if (column.isOrdered() && random.nextInt(4) == 0) {
      operands.add(column);
      return "(" + name + " BETWEEN ? AND ?)";
    }
    return name + " " + draw(OPERATORS.subList(0, column.isOrdered() ? 7 : 3)) + " ?";
  }

  static Message createParse(Read read) {
    String sql = read.sql();
    for (int number = 1; sql.contains("?"); number++) {
      sql = sql.replaceFirst("\\?", "\\$" + number);
    }
    return WireSession.parse(read.protocol() == Protocol.PREPARED ? read.name() : "", sql);
  }

  /** Returns the messages of one execution. A few have an invalid or NULL value. */
  Message[] drawExecution(Read read) {
    List<String> texts = new ArrayList<>();
    List<Boolean> formats = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    for (Column column : read.operands()) {
      boolean isInvalid = drawsInvalidValues && random.nextInt(60) == 0;
      String text = draw(isInvalid ? INVALID_VALUES : column.values());
      boolean isInteger = List.of(GROUP, ID, CODE, LIMIT).contains(column) && !isInvalid;
      boolean isBinary = isInteger && random.nextBoolean();
      texts.add(isInteger && !text.startsWith("-") ? text : quote(text));
      formats.add(isBinary);
      values.add(
          random.nextInt(100) == 0
              ? null
              : isBinary ? encodeInteger(column, text) : text.getBytes(StandardCharsets.UTF_8));
    }
    if (read.protocol() == Protocol.SIMPLE) {
      return new Message[] {
        WireSession.query(read.sql().replace("?", "%s").formatted(texts.toArray()))
      };
    }
    String name = read.protocol() == Protocol.PREPARED ? read.name() : "";
    byte[] arguments = new BindArguments(formats, values, List.of(read.isResultBinary())).encode();
    Message bind =
        new Message(
            "Bind " + read.sql() + " " + texts + " " + formats + " " + read.isResultBinary(),
            output -> FrontendMessages.writeBind(output, "", name, arguments));
    Message execute = WireSession.execute("", 0);
    return read.protocol() == Protocol.PREPARED
        ? new Message[] {bind, execute}
        : new Message[] {createParse(read), bind, WireSession.describe('P', ""), execute};
  }

  /** A few have the wrong width. */
  private byte[] encodeInteger(Column column, String text) {
    int width = column.equals(GROUP) ? 4 : column.equals(CODE) ? 2 : 8;
    width = drawsInvalidValues && random.nextInt(100) == 0 ? 3 : width;
    byte[] value = new byte[width];
    ByteBuffer.allocate(8).putLong(Long.parseLong(text)).get(8 - width, value);
    return value;
  }
}
