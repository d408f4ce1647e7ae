package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.RelativeTime;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a statement or a routine body may do to its session, judged from its text. Instances are not
 * modified once they are built.
 */
public final class SessionEffects {
  /** A routine body is a string, and so is the dynamic SQL inside it. */
  private static final int MAX_STRING_DEPTH = 3;

  private static final Set<String> WORDS_BEFORE_STATEMENT = Set.of("begin", "then", "else", "loop");
  private static final Set<String> DEFINITION_WORDS = Set.of("create", "alter", "drop", "execute");

  /** After these words, {@code EXECUTE} belongs to a trigger's definition or to a privilege. */
  private static final Set<String> WORDS_AFTER_STATIC_EXECUTE =
      Set.of("function", "procedure", "on");

  public static final SessionEffects NONE = new SessionEffects();

  private enum Flag {
    AFFECTS_PARSING,
    MAY_PREPARE,
    MAY_EXPLAIN_CREATION,
    MAY_OPEN_CURSOR,
    SEEDS_RANDOM,
    HAS_DYNAMIC_SQL,
    HAS_RELATIVE_TIME,
    HAS_RULE,
    HAS_EXCEPTION_HANDLER,
    MAY_RUN_IN_WORKER,
    NAMES_MESSAGE_LEVEL,
    READS_MESSAGE_LEVEL,
    COMPUTES_SETTING_NAME
  }

  private final Set<SettingChange> nestedChanges = new HashSet<>();
  private final Set<String> customSettingNames = new HashSet<>();
  private final Set<Flag> flags = EnumSet.noneOf(Flag.class);

  private SessionEffects() {}

  /** Scans a statement. With {@code hasCode}, its strings are scanned as routine bodies. */
  public static SessionEffects ofStatement(List<Token> tokens, boolean hasCode) {
    SessionEffects effects = new SessionEffects();
    effects.scanTokens(tokens, 0, hasCode);
    return effects;
  }

  static SessionEffects ofRoutine(List<Token> body) {
    SessionEffects effects = new SessionEffects();
    effects.scanTokens(body, 1, true);
    return effects;
  }

  public static SessionEffects merge(Collection<SessionEffects> parts) {
    SessionEffects merged = new SessionEffects();
    for (SessionEffects part : parts) {
      merged.nestedChanges.addAll(part.nestedChanges);
      merged.customSettingNames.addAll(part.customSettingNames);
      merged.flags.addAll(part.flags);
    }
    return merged;
  }

  public SessionEffects mergeWith(SessionEffects other) {
    return merge(List.of(this, other));
  }

  /** The {@code SET} and {@code RESET} commands in routine bodies, which no journal records. */
  public Set<SettingChange> getNestedChanges() {
    return nestedChanges;
  }

  /** The custom parameters that it can define in its backend, even if it is rolled back. */
  public Set<String> getCustomSettingNames() {
    return customSettingNames;
  }

  /** Whether it can change what the text of a later statement means. */
  public boolean affectsParsing() {
    return flags.contains(Flag.AFFECTS_PARSING);
  }

  /** Whether a routine body can leave a prepared statement in its backend. */
  public boolean mayPrepare() {
    return flags.contains(Flag.MAY_PREPARE);
  }

  /** Whether its text has a command that can leave a cursor open for a later statement. */
  public boolean mayOpenCursor() {
    return flags.contains(Flag.MAY_OPEN_CURSOR);
  }

  /** Whether it has an {@code EXPLAIN} that can create a table, which fires no event trigger. */
  public boolean mayExplainCreation() {
    return flags.contains(Flag.MAY_EXPLAIN_CREATION);
  }

  /** Whether it can make the results of {@code random()} in its backend predictable. */
  public boolean seedsRandom() {
    return flags.contains(Flag.SEEDS_RANDOM);
  }

  /** Whether a routine body can run a command whose effect its text does not tell. */
  public boolean hasDynamicSql() {
    return flags.contains(Flag.HAS_DYNAMIC_SQL);
  }

  /**
   * Whether a routine can query a table and leave no lock: in a subtransaction that it rolls back,
   * or in a parallel worker.
   */
  public boolean mayReleaseLocks() {
    return flags.contains(Flag.HAS_EXCEPTION_HANDLER)
        || flags.contains(Flag.MAY_RUN_IN_WORKER)
        || hasDynamicSql();
  }

  /** Whether a parallel worker can call a routine, which the leader then does not count. */
  public boolean mayRunInWorker() {
    return flags.contains(Flag.MAY_RUN_IN_WORKER);
  }

  /** Whether a routine body has a literal such as {@code 'now'}, whose value its plan keeps. */
  boolean hasRelativeTime() {
    return flags.contains(Flag.HAS_RELATIVE_TIME);
  }

  /** Whether it can define or fire a rule, whose actions can return rows. */
  public boolean hasRule() {
    return flags.contains(Flag.HAS_RULE);
  }

  /** Whether {@code client_min_messages} occurs in it. */
  public boolean namesMessageLevel() {
    return flags.contains(Flag.NAMES_MESSAGE_LEVEL);
  }

  /** Whether it reads {@code client_min_messages}. */
  public boolean readsMessageLevel() {
    return flags.contains(Flag.READS_MESSAGE_LEVEL);
  }

  /** Whether it can assign a parameter whose name its text does not show. */
  public boolean computesSettingName() {
    return flags.contains(Flag.COMPUTES_SETTING_NAME);
  }

  public boolean mayAssignMessageLevel() {
    return namesMessageLevel() || computesSettingName();
  }

  private void addFlag(Flag flag, boolean isPresent) {
    if (isPresent) {
      flags.add(flag);
    }
  }

  private void scanTokens(List<Token> tokens, int depth, boolean hasCode) {
    boolean isInExplain = false;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      addFlag(
          Flag.MAY_EXPLAIN_CREATION, isInExplain && mayCreateTable(tokens.get(index - 1), token));
      isInExplain = token.isWord("explain") || (isInExplain && !token.isSymbol(";"));
      if (token.value().equalsIgnoreCase(SettingChange.MESSAGE_LEVEL)) {
        flags.add(Flag.NAMES_MESSAGE_LEVEL);
        addFlag(Flag.READS_MESSAGE_LEVEL, !isAssigned(tokens, index));
      }
      addFlag(Flag.MAY_RUN_IN_WORKER, token.isIdentifier() && token.value().equals("parallel"));
      if (token.type() == Token.Type.STRING && hasCode && depth < MAX_STRING_DEPTH) {
        addFlag(Flag.HAS_RELATIVE_TIME, depth > 0 && RelativeTime.occursIn(token.value()));
        scanTokens(SqlLexer.tokenize(token.value()), depth + 1, true);
      } else if (token.isIdentifier() && token.value().equals("set_config")) {
        boolean hasLiteralName =
            index + 3 < tokens.size()
                && tokens.get(index + 2).type() == Token.Type.STRING
                && tokens.get(index + 3).isSymbol(",");
        addSetting(
            hasLiteralName
                ? SettingChange.foldCase(tokens.get(index + 2).value())
                : SettingChange.ALL);
      } else if (token.isIdentifier() && token.value().equals("pg_settings")) {
        addSetting(SettingChange.ALL);
        flags.add(Flag.HAS_RULE);
      } else if (token.isIdentifier() && token.value().equals("setseed")) {
        flags.add(Flag.SEEDS_RANDOM);
      } else if (token.type() == Token.Type.WORD) {
        scanWord(tokens, index, depth, hasCode);
      }
    }
  }

  private void scanWord(List<Token> tokens, int index, int depth, boolean hasCode) {
    String word = tokens.get(index).value();
    String previous = index == 0 ? ";" : tokens.get(index - 1).value();
    addFlag(Flag.HAS_RULE, hasCode && word.equals("rule"));
    addFlag(Flag.MAY_OPEN_CURSOR, word.equals("cursor") || (depth > 0 && word.equals("open")));
    if (word.equals("set") || word.equals("reset")) {
      boolean startsStatement =
          previous.equals(";") || (depth > 0 && WORDS_BEFORE_STATEMENT.contains(previous));
      SettingChange change = startsStatement || hasCode ? SettingChange.parse(tokens, index) : null;
      if (change != null && startsStatement) {
        addChange(change, depth);
      } else if (change != null && SettingChange.isCustom(change.name())) {
        // Validating the SET clause of a routine or a role defines its parameter.
        customSettingNames.add(change.name());
      }
    } else if (depth > 0) {
      addFlag(Flag.AFFECTS_PARSING, DEFINITION_WORDS.contains(word));
      addFlag(Flag.HAS_EXCEPTION_HANDLER, word.equals("when") && previous.equals("exception"));
      addFlag(Flag.MAY_PREPARE, word.equals("prepare"));
      addFlag(
          Flag.HAS_DYNAMIC_SQL,
          word.equals("execute")
              && !isStaticExecute(tokens, index)
              && !ShowAll.isExecutedAt(tokens, index));
    } else if (word.equals("into")) {
      // SELECT INTO creates a table.
      addFlag(Flag.AFFECTS_PARSING, !previous.equals("insert") && !previous.equals("merge"));
    }
  }

  /** {@link RoutineFacts} puts the names of a routine's SET clauses before its body. */
  private static boolean isAssigned(List<Token> tokens, int index) {
    return tokens.get(index).type() == Token.Type.STRING
        ? index >= 2 && tokens.get(index - 2).value().equals("set_config")
        : index == 0 || !tokens.get(index - 1).isWord("show");
  }

  private static boolean mayCreateTable(Token previous, Token token) {
    return token.isWord("create")
        || token.isWord("execute")
        || (token.isWord("into") && !previous.isWord("insert") && !previous.isWord("merge"));
  }

  private static boolean isStaticExecute(List<Token> tokens, int index) {
    return index + 2 < tokens.size()
        && WORDS_AFTER_STATIC_EXECUTE.stream().anyMatch(tokens.get(index + 1)::isWord)
        && tokens.get(index + 2).isIdentifier();
  }

  private void addChange(SettingChange change, int depth) {
    addSetting(change.name());
    if (depth > 0 && change.name().equals(SettingChange.ALL)) {
      flags.add(Flag.HAS_DYNAMIC_SQL);
    } else if (depth > 0) {
      nestedChanges.add(change);
    }
  }

  private void addSetting(String name) {
    addFlag(Flag.SEEDS_RANDOM, name.equals("seed"));
    addFlag(Flag.COMPUTES_SETTING_NAME, name.equals(SettingChange.ALL));
    addFlag(Flag.AFFECTS_PARSING, SettingChange.affectsParsing(name));
    if (SettingChange.isCustom(name)) {
      customSettingNames.add(name);
    }
  }
}
