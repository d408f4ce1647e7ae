package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two writes that a constraint rejects on one server have a common conflict key. {@code
 * -Dlazyrep.first_seed} selects other pairs of values.
 */
class KeyEqualityTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  /** {@code collation} is empty for a type without one. The {@code pairs} are similar literals. */
  record Element(String type, String collation, List<String> pairs) {}

  /** {@code constructor} is the format of a value with one element. */
  private record Container(String table, String type, String constructor) {}

  @BeforeEach
  void createTypes() {
    PAIR.commit(
        "CREATE EXTENSION citext",
        "CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
        "CREATE TYPE mood AS ENUM ('sad')");
  }

  static Stream<Element> listElements() {
    List<String> texts = List.of("ann|ANN", "caf\u00e9|cafe\u0301", "bob|bob  ");
    Stream<Element> collated =
        Stream.of("text", "varchar", "char(8)", "bpchar", "name", "citext")
            .flatMap(
                type ->
                    Stream.of("\"C\"", "ignore_case")
                        .map(collation -> new Element(type, collation, texts)));
    return Stream.concat(
        collated,
        Stream.of(
            new Element("numeric", "", List.of("1.0|1.000", "0|-0.0")),
            new Element("float4", "", List.of("0|-0", "NaN|-NaN")),
            new Element("float8", "", List.of("0|-0", "NaN|-NaN")),
            new Element("int8", "", List.of("1|4294967296")),
            new Element("interval", "", List.of("1 mon|720 hours", "1 day -24 hours|0")),
            new Element("timetz", "", List.of("12:00+01|11:00+00")),
            new Element("inet", "", List.of("10.0.0.1|10.0.0.1/32")),
            new Element("jsonb", "", List.of("{\"a\": 1.0}|{\"a\": 1}", "1|[1]"))));
  }

  @ParameterizedTest
  @MethodSource("listElements")
  void valuesThatAUniqueIndexRejectsConflict(Element element) {
    boolean isCollated = !element.collation().isEmpty();
    String collate = isCollated ? " COLLATE " + element.collation() : "";
    List<Container> containers =
        List.of(
            new Container("scalars", element.type() + collate, "%s"),
            new Container("arrays", element.type() + "[]" + collate, "ARRAY[%s]"),
            new Container("domains", "element_domain", "%s"),
            new Container("domain_arrays", "element_domain[]", "ARRAY[%s::element_domain]"),
            new Container("composites", "element_row", "ROW(%s)::element_row"),
            new Container("composite_arrays", "element_row[]", "ARRAY[ROW(%s)::element_row]"),
            new Container("enum_composites", "enum_row", "ROW('sad', %s)::enum_row"),
            new Container("ranges", "element_range", "element_range(%s, NULL)"),
            new Container(
                "multiranges",
                "element_multirange",
                "element_multirange(element_range(%s, NULL))"));
    List<String> definitions = new ArrayList<>();
    definitions.add("CREATE DOMAIN element_domain AS " + element.type() + collate);
    definitions.add("CREATE TYPE element_row AS (value %s)".formatted(element.type() + collate));
    definitions.add(
        "CREATE TYPE enum_row AS (mood mood, value %s)".formatted(element.type() + collate));
    definitions.add(
        "CREATE TYPE element_range AS RANGE (subtype = %s%s)"
            .formatted(element.type(), isCollated ? ", collation = " + element.collation() : ""));
    containers.forEach(
        container ->
            definitions.add(
                "CREATE TABLE %s (value %s UNIQUE)"
                    .formatted(container.table(), container.type())));
    PAIR.commit(definitions.toArray(String[]::new));

    Random random = new Random(Long.getLong("lazyrep.first_seed", 1));
    SoftAssertions assertions = new SoftAssertions();
    for (Container container : containers) {
      for (String pair : element.pairs()) {
        List<String> values = new ArrayList<>();
        for (String literal : pair.split("\\|", -1)) {
          values.add(container.constructor().formatted("'" + literal + "'::" + element.type()));
        }
        Collections.shuffle(values, random);
        checkPair(container.table(), values.get(0), values.get(1), assertions);
      }
    }
    assertions.assertAll();
  }

  /** Different values can have one hash, and an update between them must still take the key. */
  private static void checkPair(
      String table, String first, String second, SoftAssertions assertions) {
    String write = "INSERT INTO %s VALUES (%s)".formatted(table, first);
    String insertion = "INSERT INTO %s VALUES (%s)".formatted(table, second);
    if (!PAIR.getSqlState(write, insertion).equals("23505")) {
      PAIR.commit(write);
      write =
          "UPDATE %s SET value = %s WHERE value::text = (%s)::text COLLATE \"C\""
              .formatted(table, second, first);
    }
    assertions
        .assertThat(PAIR.haveConflict(write, insertion))
        .as("%s; %s", write, insertion)
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((CASE status WHEN 'sold' THEN seat END))",
        "(seat, (nullif(status, 'sold') IS NULL))",
        "(seat) WHERE status IS NOT DISTINCT FROM 'sold'",
        "((100 / seat)) WHERE NOT status IS DISTINCT FROM 'sold'",
        "(seat) WHERE (status, seat) >= ('sold', 0)",
        "(seat) WHERE status IN ('sold', 'held')"
      })
  void indexExpressionKeepsTheOperatorOfAnExtension(String definition) {
    PAIR.commit(
        "CREATE TABLE tickets (seat int, status citext)",
        "CREATE UNIQUE INDEX ON tickets " + definition);
    PAIR.commit("INSERT INTO tickets VALUES (0, 'free'), (1, 'free')");
    String sale = "INSERT INTO tickets VALUES (1, 'sold')";

    assertThat(PAIR.haveConflict(sale, "INSERT INTO tickets VALUES (1, 'SOLD')")).isTrue();
    assertThat(PAIR.haveConflict(sale, "UPDATE tickets SET status = 'SOLD' WHERE seat = 1"))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"char(3)", "citext", "name"})
  void componentWithADeterministicCollationCausesNoFalseConflict(String type) {
    PAIR.commit(
        "CREATE TYPE flight_number AS (airline %s, note text COLLATE ignore_case)".formatted(type),
        "CREATE TYPE airline_range AS RANGE (subtype = %s)".formatted(type),
        "CREATE TABLE flights (id flight_number PRIMARY KEY, airlines airline_range UNIQUE)");
    String insertion = "INSERT INTO flights VALUES ('(%1$s,a)', '[%1$s,)')";

    assertThat(PAIR.haveConflict(insertion.formatted("DLH"), insertion.formatted("BAW"))).isFalse();
  }

  @Test
  void infixOperatorOfAnExtensionCausesNoFalseConflict() {
    PAIR.commit(
        "CREATE TABLE tickets (seat int, status citext)",
        "CREATE UNIQUE INDEX ON tickets (seat) WHERE status = 'sold'");
    String insertion = "INSERT INTO tickets VALUES (1, 'free')";

    assertThat(PAIR.haveConflict(insertion, insertion)).isFalse();
  }

  @Test
  void referenceFollowsTheCollationOfTheParentColumn() {
    PAIR.commit(
        "CREATE TABLE fans (login text COLLATE ignore_case)",
        "CREATE UNIQUE INDEX ON fans (login COLLATE \"C\")",
        "CREATE TABLE orders (login text COLLATE ignore_case REFERENCES fans (login))",
        "INSERT INTO fans VALUES ('ann')");

    assertThat(PAIR.haveConflict("DELETE FROM fans", "INSERT INTO orders VALUES ('ANN')")).isTrue();
    // Only a statement with unknown tables reports the rows that its checks have locked.
    long ordersOid = Long.parseLong(PAIR.first.queryRows("SELECT 'orders'::regclass::oid").get(0));
    assertThat(PAIR.first.database.getCatalog().findTableSet(List.of(ordersOid), true)).isNull();
  }

  @Test
  void validationThatChangesTheRowIdentityConflictsWithWriters() {
    assumeTrue(Integer.parseInt(PAIR.first.queryRows("SHOW server_version_num").get(0)) >= 180_000);
    PAIR.commit("CREATE TABLE seats (id int UNIQUE, holder text)", "INSERT INTO seats VALUES (1)");
    PAIR.commit("ALTER TABLE seats ADD CONSTRAINT id_not_null NOT NULL id NOT VALID");

    assertThat(
            PAIR.haveConflict(
                "ALTER TABLE seats VALIDATE CONSTRAINT id_not_null",
                "UPDATE seats SET holder = 'A'"))
        .isTrue();
  }
}
