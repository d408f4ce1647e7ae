package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.RowAddresses;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The identifiers and traits of a statement or a routine body, for {@link CodeIndex}. */
final class CodeWords {
  enum Trait {
    HAS_DYNAMIC_SQL,
    /** Data can supply a condition of its dynamic SQL. */
    EXECUTES_DATA,
    HAS_DML,
    OBSERVES_LOCKS,
    /** It has a locking clause or a {@code LOCK TABLE}. */
    TAKES_LOCKS,
    /** It has {@code FOR KEY SHARE}. */
    SHARES_KEYS,
    /** It can update or delete a row. */
    CHANGES_ROWS,
    /** It has {@code ON CONFLICT DO UPDATE ... WHERE}. */
    HAS_CONDITIONAL_UPSERT,
    READS_ANY_SEQUENCE,
    NAMES_SEQUENCE_COLUMN,
    /**
     * It has a literal that can be a {@code tid}, a cast to that type, or compares {@code ctid} as
     * text. row-addresses.sql refuses the other conversions when they run.
     */
    MAKES_ADDRESS,
    /** A string compares {@code ctid} with a spliced value that need not be a selected one. */
    SPLICES_ADDRESS,
    /** It calls a function that builds typed columns from the text in a JSON or XML document. */
    PARSES_DOCUMENT,
    /** It can declare a column of such a function as {@code tid}. */
    DECLARES_ADDRESS_COLUMN,
    /** It looks a row up by its {@code ctid}. */
    COMPARES_ADDRESS,
    /** It has a {@code ctid} in any other position, which can supply the value of a comparison. */
    SELECTS_ADDRESS,
    NAMES_IMMEDIATE_MODE,
    DEFINES_CONSTRAINT_TRIGGER,
    CATCHES_LOCK_TIMEOUT,
    NAMES_LOCK_TIMEOUT,
    LOCKS_TABLE,
    SHOWS_ALL_SETTINGS,
    /** It can define code, or it has more than {@link CodeWords#MAX_TOKEN_COUNT} tokens. */
    HAS_UNINDEXED_CODE
  }

  /** Bounds the time and memory for a statement with bulk data. */
  static final int MAX_TOKEN_COUNT = 1 << 16;

  private static final int MAX_STRING_DEPTH = 3;

  /** Their argument names a sequence whose storage they do not read. */
  private static final Set<String> SEQUENCE_FUNCTIONS = Set.of("nextval", "currval", "setval");

  /** The first words of the exception conditions that can match 55P03. */
  private static final Set<String> LOCK_TIMEOUT_CONDITIONS =
      Set.of("others", "lock_not_available", "object_not_in_prerequisite_state", "sqlstate");

  /** What precedes the name in a column definition list. */
  private static final Set<String> COLUMN_LIST_WORDS = Set.of("(", ",", "columns", ".");

  /** What precedes the first word of a statement in a routine. */
  private static final Set<String> STATEMENT_STARTS =
      Set.of("", ";", "begin", "then", "else", "loop");

  /** The last words of the locking clauses. */
  private static final Set<String> LOCK_STRENGTHS = Set.of("update", "share");

  private static final Set<String> COMPARISONS = Set.of("=", "in");
  private static final Set<String> CONDITION_WORDS = Set.of("where", "on", "and", "or");

  private final Set<String> names = new HashSet<>();
  private final Set<String> settingNames = new HashSet<>(0);
  private final Set<ConstraintCommand> constraintCommands = new HashSet<>(0);
  private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
  private final List<String> strings = new ArrayList<>();
  private final int depth;

  /** Whether the statement of the current token has had {@code DO UPDATE}. */
  private boolean isInUpsert;

  private @Nullable CodeWords wordsOfStrings;

  private CodeWords(List<String> texts, int depth) {
    this.depth = depth;
    int remainingCount = MAX_TOKEN_COUNT;
    ScanBudget budget = new ScanBudget(texts.stream().mapToLong(String::length).sum());
    for (String text : texts) {
      if (remainingCount > 0) {
        List<Token> tokens = SqlLexer.tokenize(text, remainingCount);
        remainingCount -= tokens.size();
        addTrait(Trait.SPLICES_ADDRESS, AddressSplices.hasForeignValue(text, tokens, budget));
        for (int index = 0; index < tokens.size(); index++) {
          addToken(tokens, index, budget);
        }
      }
    }
    addTrait(Trait.HAS_UNINDEXED_CODE, remainingCount <= 0);
  }

  static CodeWords of(String text) {
    return new CodeWords(List.of(text), 0);
  }

  /** Reads the strings of a {@code DO} block or a DDL statement as routine bodies. */
  static CodeWords ofDefinition(String text) {
    List<String> texts = new ArrayList<>(of(text).strings);
    texts.add(text);
    return new CodeWords(texts, 0);
  }

  Set<String> getNames() {
    return names;
  }

  /** The parameters that it reads with {@code current_setting}. */
  Set<String> getSettingNames() {
    return settingNames;
  }

  Set<ConstraintCommand> getConstraintCommands() {
    return constraintCommands;
  }

  Set<Trait> getTraits() {
    return traits;
  }

  boolean hasStrings() {
    return !strings.isEmpty() && depth < MAX_STRING_DEPTH;
  }

  /** Reads its strings as dynamic SQL. */
  CodeWords getWordsOfStrings() {
    if (wordsOfStrings == null) {
      wordsOfStrings = new CodeWords(strings, depth + 1);
    }
    return wordsOfStrings;
  }

  private void addToken(List<Token> tokens, int index, ScanBudget budget) {
    Token token = tokens.get(index);
    String previous = getValue(tokens, index - 1);
    String next = getValue(tokens, index + 1);
    addTrait(Trait.NAMES_LOCK_TIMEOUT, token.value().equalsIgnoreCase(SettingChange.LOCK_TIMEOUT));
    addTrait(
        Trait.CATCHES_LOCK_TIMEOUT,
        (previous.equals("when") || previous.equals("or"))
            && LOCK_TIMEOUT_CONDITIONS.contains(token.value()));
    isInUpsert =
        (isInUpsert || (previous.equals("do") && token.isWord("update"))) && !token.isSymbol(";");
    if (token.type() == Token.Type.STRING) {
      addTrait(Trait.MAKES_ADDRESS, RowAddresses.occursIn(token.value()));
      if (previous.equals("(") && getValue(tokens, index - 2).equals("current_setting")) {
        settingNames.add(token.value().toLowerCase(Locale.ROOT));
      }
      if (!previous.equals("(") || !SEQUENCE_FUNCTIONS.contains(getValue(tokens, index - 2))) {
        strings.add(token.value());
      }
    } else if (token.isIdentifier()) {
      names.add(token.value());
      addTrait(
          Trait.TAKES_LOCKS,
          (previous.equals("for") || previous.equals("key"))
              && LOCK_STRENGTHS.contains(token.value()));
      switch (token.value()) {
        case "execute" -> {
          if (ShowAll.isExecutedAt(tokens, index)) {
            traits.add(Trait.SHOWS_ALL_SETTINGS);
          } else if (!next.equals("function") && !next.equals("procedure")) {
            traits.add(Trait.HAS_DYNAMIC_SQL);
            // As the first word, it runs a prepared statement.
            addTrait(
                Trait.EXECUTES_DATA,
                index > 0 && DynamicTexts.dependsOnData(tokens, index, budget));
          }
        }
        // In a string, the words can be data. The trace reports them if they run.
        case "show" ->
            addTrait(Trait.SHOWS_ALL_SETTINGS, depth == 0 && ShowAll.startsAt(tokens, index));
        case "insert", "copy" -> traits.add(Trait.HAS_DML);
        case "update", "delete", "merge" -> {
          traits.add(Trait.HAS_DML);
          addTrait(Trait.CHANGES_ROWS, !previous.equals("for") && !previous.equals("key"));
        }
        case "where" -> addTrait(Trait.HAS_CONDITIONAL_UPSERT, isInUpsert);
        case "share" -> addTrait(Trait.SHARES_KEYS, previous.equals("key"));
        case "query_to_xml", "table_to_xml" ->
            traits.addAll(List.of(Trait.HAS_DYNAMIC_SQL, Trait.EXECUTES_DATA));
        case "pg_sequences", "pg_sequence_last_value", "pg_get_sequence_data" ->
            traits.add(Trait.READS_ANY_SEQUENCE);
        case "last_value", "is_called" -> addTrait(Trait.NAMES_SEQUENCE_COLUMN, !next.equals("("));
        case "tid" -> {
          addTrait(
              Trait.MAKES_ADDRESS,
              (previous.equals("::") && !next.equals("["))
                  || (previous.equals("as") && next.equals(")")));
          addTrait(
              Trait.DECLARES_ADDRESS_COLUMN,
              previous.equals("returning")
                  || COLUMN_LIST_WORDS.contains(getValue(tokens, index - 2)));
        }
        case "json_to_record",
            "jsonb_to_record",
            "json_to_recordset",
            "jsonb_to_recordset",
            "json_populate_record",
            "jsonb_populate_record",
            "json_populate_recordset",
            "jsonb_populate_recordset",
            "populate_record",
            "json_table",
            "json_value",
            "json_query",
            "xmltable" ->
            traits.add(Trait.PARSES_DOCUMENT);
        case "ctid" -> {
          traits.add(isLookup(tokens, index) ? Trait.COMPARES_ADDRESS : Trait.SELECTS_ADDRESS);
          addTrait(
              Trait.MAKES_ADDRESS,
              next.equals("::")
                  && (previous.equals("=") || COMPARISONS.contains(getValue(tokens, index + 3))));
        }
        case "lock" -> {
          traits.add(Trait.LOCKS_TABLE);
          addTrait(Trait.TAKES_LOCKS, STATEMENT_STARTS.contains(previous));
        }
        case "create", "alter" -> traits.add(Trait.HAS_UNINDEXED_CODE);
        case "nowait" -> traits.add(Trait.OBSERVES_LOCKS);
        case "locked" -> addTrait(Trait.OBSERVES_LOCKS, previous.equals("skip"));
        case "constraints" -> {
          if (previous.equals("set")) {
            constraintCommands.addAll(
                budget.runScan(
                    () -> ConstraintCommand.parse(budget.meterTokens(tokens), index),
                    ConstraintCommand.ANY));
          }
        }
        case "immediate" -> traits.add(Trait.NAMES_IMMEDIATE_MODE);
        case "constraint" -> addTrait(Trait.DEFINES_CONSTRAINT_TRIGGER, next.equals("trigger"));
        default -> {}
      }
    }
  }

  /**
   * Whether the column at {@code index} is in {@code column = ...} or {@code WHERE name = column}.
   */
  private static boolean isLookup(List<Token> tokens, int index) {
    int start = getValue(tokens, index - 1).equals(".") ? index - 2 : index;
    return COMPARISONS.contains(getValue(tokens, index + 1))
        || (getValue(tokens, start - 1).equals("=")
            && !getValue(tokens, start - 2).equals("ctid")
            && CONDITION_WORDS.contains(getValue(tokens, start - 3)));
  }

  private void addTrait(Trait trait, boolean isPresent) {
    if (isPresent) {
      traits.add(trait);
    }
  }

  private static String getValue(List<Token> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).value() : "";
  }
}
