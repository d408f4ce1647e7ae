package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a statement or a routine body may do to its session, judged from its text. Instances are not
 * modified once they are built.
 */
public final class SessionEffects {
  /** A routine body is a string, and so is the dynamic SQL inside it. */
  private static final int MAX_STRING_DEPTH = 3;

  private static final Set<String> WORDS_BEFORE_STATEMENT = Set.of("begin", "then", "else", "loop");
  private static final Set<String> DEFINITION_WORDS = Set.of("create", "alter", "drop", "execute");

  /** The start of dynamic SQL whose command is known, and has no effect on the session. */
  private static final Pattern DML_PREFIX =
      Pattern.compile(
          "[\\s(]*+(select|with|insert|update|delete|merge)\\s", Pattern.CASE_INSENSITIVE);

  private final Set<SettingChange> nestedChanges = new HashSet<>();
  private final Set<String> customSettingNames = new HashSet<>();
  private boolean affectsParsing;
  private boolean mayPrepare;
  private boolean seedsRandom;
  private boolean hasComputedCommand;

  private SessionEffects() {}

  /** Scans a statement. With {@code hasCode}, its strings are scanned as routine bodies. */
  static SessionEffects ofStatement(List<Token> tokens, boolean hasCode) {
    SessionEffects effects = new SessionEffects();
    effects.scanTokens(tokens, 0, hasCode);
    return effects;
  }

  static SessionEffects ofRoutines(List<String> bodies) {
    SessionEffects effects = new SessionEffects();
    bodies.forEach(body -> effects.scanTokens(SqlLexer.tokenize(body), 1, true));
    return effects;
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
    return affectsParsing;
  }

  /** Whether a routine body can leave a prepared statement in its backend. */
  public boolean mayPrepare() {
    return mayPrepare;
  }

  /** Whether it can make the results of {@code random()} in its backend predictable. */
  public boolean seedsRandom() {
    return seedsRandom;
  }

  /**
   * Whether a routine body can run a command whose effect on the session its text does not tell.
   */
  public boolean hasComputedCommand() {
    return hasComputedCommand;
  }

  private void scanTokens(List<Token> tokens, int depth, boolean hasCode) {
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.type() == Token.Type.STRING && hasCode && depth < MAX_STRING_DEPTH) {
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
      } else if (token.isIdentifier() && token.value().equals("setseed")) {
        seedsRandom = true;
      } else if (token.type() == Token.Type.WORD) {
        scanWord(tokens, index, depth);
      }
    }
  }

  private void scanWord(List<Token> tokens, int index, int depth) {
    String word = tokens.get(index).value();
    String previous = index == 0 ? ";" : tokens.get(index - 1).value();
    if (word.equals("set") || word.equals("reset")) {
      boolean startsStatement =
          previous.equals(";") || (depth > 0 && WORDS_BEFORE_STATEMENT.contains(previous));
      SettingChange change = startsStatement ? SettingChange.parse(tokens, index) : null;
      if (change != null) {
        addSetting(change.name());
        if (depth > 0 && !change.name().equals(SettingChange.ALL)) {
          nestedChanges.add(change);
        }
        hasComputedCommand |= depth > 0 && change.name().equals(SettingChange.ALL);
      }
    } else if (depth > 0) {
      affectsParsing |= DEFINITION_WORDS.contains(word);
      mayPrepare |= word.equals("prepare");
      hasComputedCommand =
          hasComputedCommand || (word.equals("execute") && !executesDml(tokens, index));
    } else if (word.equals("into")) {
      // SELECT INTO creates a table.
      affectsParsing |= !previous.equals("insert") && !previous.equals("merge");
    }
  }

  /** Whether the {@code EXECUTE} at {@code index} begins with one literal query or DML command. */
  private static boolean executesDml(List<Token> tokens, int index) {
    int start =
        index + 1 < tokens.size() && tokens.get(index + 1).isWord("format") ? index + 3 : index + 1;
    for (int next = start; next < tokens.size() && !tokens.get(next).isSymbol(";"); next++) {
      Token token = tokens.get(next);
      if (token.isWord("execute")
          || (token.type() == Token.Type.STRING && token.value().indexOf(';') >= 0)) {
        return false;
      }
    }
    return start < tokens.size()
        && tokens.get(start).type() == Token.Type.STRING
        && DML_PREFIX.matcher(tokens.get(start).value()).lookingAt();
  }

  private void addSetting(String name) {
    seedsRandom |= name.equals("seed");
    affectsParsing |= SettingChange.affectsParsing(name);
    if (SettingChange.isCustom(name)) {
      customSettingNames.add(name);
    }
  }
}
