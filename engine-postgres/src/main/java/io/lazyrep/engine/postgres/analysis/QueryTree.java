package io.lazyrep.engine.postgres.analysis;

import java.util.HashSet;
import java.util.Set;
import java.util.StringTokenizer;

/**
 * What a rewritten query tree refers to. The input is PostgreSQL's text form of the tree, in which
 * views, rules, policies and column defaults are already expanded. Identifiers in it can add a
 * field by imitating one, but cannot hide one.
 */
final class QueryTree {
  /** Object ids below this one belong to initdb. */
  static final long FIRST_USER_OID = 16384;

  private static final String SELECT_COMMAND = "1";
  private static final Set<String> WRITE_COMMANDS = Set.of("2", "3", "4", "5");

  /** The nodes whose value can depend on the clock or on chance without naming a function. */
  private static final Set<String> UNSTABLE_NODES =
      Set.of(
          "SQLVALUEFUNCTION",
          "COERCEVIAIO",
          "COERCETODOMAIN",
          "TABLESAMPLECLAUSE",
          "TABLEFUNC",
          "JSONEXPR",
          "XMLEXPR");

  final Set<Long> relations = new HashSet<>();
  final Set<Long> functions = new HashSet<>();
  boolean writes;
  boolean locksRows;

  /** The queries and subqueries that lock rows. */
  int lockingQueryCount;

  boolean hasUtilityCommand;
  boolean hasUserType;
  boolean hasUserOperator;

  /** Whether it has one of {@link #UNSTABLE_NODES} or a system column. */
  boolean hasUnstableNode;

  /** The queries and subqueries. */
  int queryCount;

  /** Adds the references of {@code text}. */
  void scan(String text) {
    StringTokenizer words = new StringTokenizer(text, " \n(){}");
    String field = "";
    while (words.hasMoreTokens()) {
      String word = words.nextToken();
      if (field.startsWith(":")) {
        addField(field, word);
      }
      hasUnstableNode |= UNSTABLE_NODES.contains(word);
      field = word;
    }
  }

  private void addField(String field, String value) {
    switch (field) {
      case ":relid" -> addOid(relations, value);
      case ":funcid", ":opfuncid", ":aggfnoid", ":winfnoid" -> addOid(functions, value);
      case ":hasForUpdate" -> locksRows |= value.equals("true");
      case ":rowMarks" -> {
        if (!value.equals("<>")) {
          locksRows = true;
          lockingQueryCount++;
        }
      }
      case ":opno" -> hasUserOperator |= parseOid(value) >= FIRST_USER_OID;
      case ":varattno" -> hasUnstableNode |= value.startsWith("-");
      case ":commandType" -> {
        queryCount++;
        writes |= WRITE_COMMANDS.contains(value);
        hasUtilityCommand |= !value.equals(SELECT_COMMAND) && !WRITE_COMMANDS.contains(value);
      }
      default ->
          hasUserType |=
              (field.endsWith("type") || field.endsWith("typeid"))
                  && parseOid(value) >= FIRST_USER_OID;
    }
  }

  private static void addOid(Set<Long> oids, String value) {
    long oid = parseOid(value);
    if (oid != 0) {
      oids.add(oid);
    }
  }

  /** Returns 0 if {@code value} is no object id. */
  private static long parseOid(String value) {
    boolean isNumber = value.length() <= 10 && value.chars().allMatch(c -> c >= '0' && c <= '9');
    return isNumber ? Long.parseLong(value) : 0;
  }
}
