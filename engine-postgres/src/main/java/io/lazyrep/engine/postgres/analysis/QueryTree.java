package io.lazyrep.engine.postgres.analysis;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a rewritten query tree or a stored expression refers to. The input is PostgreSQL's text form
 * of the tree, in which views, rules, policies and column defaults are already expanded.
 * Identifiers in it can add a node or a field by imitating one, but cannot hide one.
 */
final class QueryTree {
  /** Object ids below this one belong to initdb. */
  static final long FIRST_USER_OID = 16384;

  private static final String SELECT_COMMAND = "1";
  private static final String WITH_TIES_OPTION = "1";
  private static final Set<String> WRITE_COMMANDS = Set.of("2", "3", "4", "5");

  /** Since PostgreSQL 18, the range table has an entry of this kind for GROUP BY. */
  private static final String GROUP_ENTRY_KIND = "9";

  /**
   * The nodes that run only the functions, operators and types that their fields name. PostgreSQL
   * 16 added the suffix EXPR to some names.
   */
  private static final Set<String> DETERMINISTIC_NODES =
      splitNames(
          """
          QUERY RANGETBLENTRY RTE RTEPERMISSIONINFO RANGETBLREF RANGETBLFUNCTION ALIAS FROMEXPR
          JOINEXPR TARGETENTRY SORTGROUPCLAUSE GROUPINGSET WINDOWCLAUSE ROWMARKCLAUSE
          COMMONTABLEEXPR CTESEARCHCLAUSE CTECYCLECLAUSE SETOPERATIONSTMT WITHCHECKOPTION
          ONCONFLICTEXPR INFERENCEELEM MERGEACTION MERGESUPPORTFUNC RETURNINGEXPR
          VAR CONST PARAM AGGREF GROUPINGFUNC WINDOWFUNC SUBSCRIPTINGREF FUNCEXPR NAMEDARGEXPR
          OPEXPR DISTINCTEXPR NULLIFEXPR SCALARARRAYOPEXPR BOOLEXPR SUBLINK FIELDSELECT FIELDSTORE
          RELABELTYPE ARRAYCOERCEEXPR CONVERTROWTYPEEXPR COLLATE COLLATEEXPR CASE CASEEXPR WHEN
          CASEWHEN CASETESTEXPR ARRAY ARRAYEXPR ROW ROWEXPR ROWCOMPARE ROWCOMPAREEXPR COALESCE
          COALESCEEXPR MINMAX MINMAXEXPR NULLTEST BOOLEANTEST COERCETODOMAINVALUE
          """);

  /** Likewise, but their value can depend on the clock or on chance without naming a function. */
  private static final Set<String> UNSTABLE_NODES =
      splitNames(
          """
          SQLVALUEFUNCTION COERCEVIAIO COERCETODOMAIN NEXTVALUEEXPR TABLESAMPLECLAUSE TABLEFUNC
          XMLEXPR JSONEXPR JSONBEHAVIOR JSONCONSTRUCTOREXPR JSONFORMAT JSONISPREDICATE JSONRETURNING
          JSONVALUEEXPR JSONTABLEPATH JSONTABLEPATHSCAN JSONTABLESIBLINGJOIN
          """);

  private static final Set<String> FUNCTION_FIELDS =
      splitNames(
          ":funcid :opfuncid :aggfnoid :winfnoid :tsmhandler :startInRangeFunc :endInRangeFunc");
  private static final Set<String> OPERATOR_FIELDS =
      splitNames(":opno :opnos :eqop :sortop :cycle_mark_neop");
  private static final String ORIGINAL_SOURCE = "0";
  private static final Pattern TYPE_FIELD = Pattern.compile("(?i).*(type|types|typeid|typid)");

  /** The fields whose large numbers are no object ids, or name objects that have no code. */
  private static final Pattern INERT_FIELD =
      Pattern.compile(
          "(?i).*(collid|collids|colloid|collation|collations|coll|typmod|typmods|location)"
              + "|:(stmt_len|list_start|list_end|rexpr_list_start|rexpr_list_end|constvalue|queryId"
              + "|resorigtbl|checkAsUser|constraint|constraintDeps|paramid|opfamilies|requiredPerms)");

  /** The types regclass, regtype, regprocedure and regoperator, and their arrays. */
  private static final Set<Long> OBJECT_NAME_TYPES =
      Set.of(2202L, 2204L, 2205L, 2206L, 2207L, 2209L, 2210L, 2211L);

  final Set<Long> relations = new HashSet<>();
  final Set<Long> functions = new HashSet<>();
  final Set<Long> userOperators = new HashSet<>();
  final Set<Long> userTypes = new HashSet<>();

  /** The schemas in which the statement has looked for its relations. */
  final List<String> searchPath = new ArrayList<>(0);

  /** The constant argument of each call of {@code nextval}. */
  final List<Long> nextvalOids = new ArrayList<>(0);

  final List<Long> identitySequenceOids = new ArrayList<>(0);

  /** The expressions whose type can stand for the name of a relation. */
  int objectNameCount;

  boolean writes;
  boolean locksRows;
  @Nullable SequenceDraw draw;
  boolean hasOnConflict;
  boolean hasIdentityDefault;

  /** Whether a table has row security enabled, even if this role bypasses it. */
  boolean hasRowSecurity;

  /** The strength of each locking clause, once for each table that it applies to. */
  final List<String> lockStrengths = new ArrayList<>(0);

  /** Whether a query can fetch a row from its scan and not return it. */
  boolean mayOmitRows;

  /** The queries and subqueries that write rows. */
  int writingQueryCount;

  /** The queries and subqueries. */
  int queryCount;

  /** The tables, joins, functions and other sources of rows in all queries. */
  int rangeTableEntryCount;

  /** Whether it has a command, a node or a reference that this class does not know. */
  boolean hasUnknownPart;

  /** Whether it has one of {@link #UNSTABLE_NODES} or a system column. */
  boolean hasUnstableNode;

  boolean hasSystemColumn;

  /** Whether the last {@code commandType} field was that of a SELECT. */
  private boolean isInSelect;

  /** Adds the references of {@code text}. */
  void scan(String text) {
    StringTokenizer words = new StringTokenizer(text, " \n()}");
    String field = "";
    boolean isFirstValue = false;
    while (words.hasMoreTokens()) {
      String word = words.nextToken();
      if (isFirstValue) {
        addFlag(field, word);
      }
      isFirstValue = word.startsWith(":");
      if (isFirstValue) {
        field = word;
      } else if (word.startsWith("{")) {
        addNode(word.substring(1));
      } else {
        addReference(field, parseOid(word));
      }
    }
  }

  private void addNode(String name) {
    hasOnConflict |= name.equals("ONCONFLICTEXPR");
    hasIdentityDefault |= name.equals("NEXTVALUEEXPR");
    if (UNSTABLE_NODES.contains(name)) {
      hasUnstableNode = true;
    } else {
      hasUnknownPart |= !DETERMINISTIC_NODES.contains(name);
    }
  }

  private void addFlag(String field, String value) {
    switch (field) {
      case ":hasForUpdate" -> locksRows |= value.equals("true");
      case ":hasRowSecurity" -> hasRowSecurity |= value.equals("true");
      case ":onConflictWhere" -> locksRows |= !value.equals("<>");
      case ":rowMarks" -> locksRows |= !value.equals("<>");
      case ":strength" -> lockStrengths.add(value);
      case ":limitOffset" -> mayOmitRows |= !value.equals("<>");
      case ":limitOption" -> mayOmitRows |= value.equals(WITH_TIES_OPTION);
      case ":varattno" -> {
        hasSystemColumn |= value.startsWith("-");
        hasUnstableNode |= hasSystemColumn;
      }
      case ":rtekind" -> rangeTableEntryCount += value.equals(GROUP_ENTRY_KIND) ? 0 : 1;
      case ":commandType" -> {
        queryCount++;
        isInSelect = value.equals(SELECT_COMMAND);
        if (WRITE_COMMANDS.contains(value)) {
          writes = true;
          writingQueryCount++;
        } else {
          hasUnknownPart |= !isInSelect;
        }
      }
      // The client gets the rows that a rule selects only if the statement is opaque.
      case ":querySource" -> hasUnknownPart |= isInSelect && !value.equals(ORIGINAL_SOURCE);
      default -> {}
    }
  }

  private void addReference(String field, long oid) {
    if (oid == 0) {
      return;
    }
    if (field.equals(":relid")) {
      relations.add(oid);
    } else if (FUNCTION_FIELDS.contains(field)) {
      functions.add(oid);
    } else if (field.equals(":seqid")) {
      identitySequenceOids.add(oid);
    } else if (oid < FIRST_USER_OID) {
      objectNameCount +=
          OBJECT_NAME_TYPES.contains(oid) && TYPE_FIELD.matcher(field).matches() ? 1 : 0;
    } else if (OPERATOR_FIELDS.contains(field)) {
      userOperators.add(oid);
    } else if (TYPE_FIELD.matcher(field).matches()) {
      userTypes.add(oid);
    } else {
      hasUnknownPart |= !INERT_FIELD.matcher(field).matches();
    }
  }

  /** Returns 0 if {@code value} is no object id. */
  private static long parseOid(String value) {
    boolean isNumber = value.length() <= 10 && value.chars().allMatch(c -> c >= '0' && c <= '9');
    return isNumber ? Long.parseLong(value) : 0;
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.strip().split("\\s+"));
  }
}
