package io.lazyrep.system.embedded;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Every operator, function and cast with operands of every type, in several contexts. */
final class TypeMatrix {
  static final String SCHEMA =
      """
      CREATE TABLE v (id int PRIMARY KEY, b bool, s smallint, i int, l bigint, n numeric(8,2),
        u numeric, r real, d float8, t text, c varchar(5), w varchar, p char(3), y bytea, dt date,
        tm time, ts timestamp, tz timestamptz, g uuid);
      INSERT INTO v VALUES (1, true, 2, -7, 9000000000, 2.5, 1.500, 0.1, 2.5, '1', 'ab ', 'Ab', 'ab',
        '\\x01', '2030-01-02', '01:02:03.5', '2030-01-02 03:04:05.25', '2030-01-02 00:00+00',
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11');
      INSERT INTO v (id) VALUES (2)""";

  private static final List<String> OPERANDS =
      split(
          """
          b;s;i;l;n;u;r;d;t;c;w;p;y;dt;tm;ts;tz;g;NULL;true;1;0;9000000000;2.50;1e2;'1';'ab';
          '2030-01-02';2.5::float8;0.1::real;3::smallint;'ab'::text;'ab'::varchar;'ab'::char(3);
          DATE '2030-01-02';INTERVAL '1 hour';NULL::int;NULL::varchar;NULL::numeric;NULL::date""");
  private static final List<String> BINARY_FORMS =
      split(
          """
          @ + #;@ - #;@ * #;@ / #;@ % #;@ || #;@ = #;@ < #;@ AND #;@ LIKE #;@ IN (#, #);
          @ IS DISTINCT FROM #;@ BETWEEN # AND #;coalesce(@, #);nullif(@, #);greatest(@, #);
          CASE WHEN id = 1 THEN @ ELSE # END;CASE WHEN true THEN @ ELSE # END;
          CASE @ WHEN # THEN 1 END;@ IN (SELECT # FROM v);concat(@, #);round(@, #);
          lag(@, 1, #) OVER (ORDER BY id);trim(@ FROM #)""");
  private static final List<String> UNARY_FORMS =
      split(
          """
          @;- @;+ @;NOT @;@ IS NULL;@ IS TRUE;abs(@);floor(@);ceil(@);round(@);round(@, 1);
          round(@, -1);length(@);lower(@);upper(@);md5(@);trim(@);substr(@, 2);left(@, 1);
          repeat('a', @ % 3);replace(@, 'a', 'b');strpos(@, 'b');concat(@);concat_ws('-', @, 1);
          coalesce(@);greatest(@);count(@);count(DISTINCT @);sum(@);avg(@);min(@);max(@);
          bool_and(@);string_agg(@, ',');lag(@) OVER (ORDER BY id);sum(@) OVER (ORDER BY id);
          first_value(@) OVER (ORDER BY id);(SELECT @);CASE WHEN false THEN @ END;
          CASE WHEN @ THEN 1 END;CASE WHEN id = 1 THEN @ END""");
  private static final List<String> TYPES =
      split(
          """
          bool;smallint;int;bigint;numeric;numeric(4,1);real;float8;text;varchar;varchar(2);char(2);
          bytea;date;time;time(0);timestamp;timestamp(0);timestamptz;uuid""");

  private TypeMatrix() {}

  static List<String> split(String items) {
    return Stream.of(items.split(";", -1)).map(String::strip).toList();
  }

  static List<String> listStatements() {
    List<String> expressions = new ArrayList<>();
    List<String> statements = new ArrayList<>();
    for (String first : OPERANDS) {
      UNARY_FORMS.forEach(form -> expressions.add(form.replace("@", first)));
      TYPES.forEach(type -> expressions.add("CAST(" + first + " AS " + type + ")"));
      for (String second : OPERANDS) {
        BINARY_FORMS.forEach(
            form -> expressions.add(form.replace("@", first).replace("#", second)));
        statements.add("SELECT %s AS x FROM v UNION ALL SELECT %s FROM v".formatted(first, second));
        statements.add("VALUES (%s), (%s)".formatted(first, second));
      }
    }
    for (String expression : expressions) {
      statements.add("SELECT " + expression + " FROM v");
      statements.add("SELECT x FROM (SELECT " + expression + " AS x FROM v) q");
    }
    return statements;
  }
}
