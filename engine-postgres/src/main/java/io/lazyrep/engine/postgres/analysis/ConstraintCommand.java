package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The effect of {@code SET CONSTRAINTS} on the constraints with one unqualified name.
 *
 * @param name letters, digits and underscores, or else {@link #ALL} or {@link #UNKNOWN}
 */
public record ConstraintCommand(String name, boolean isDeferred) {
  public static final String ALL = "";

  /** Stands for any list of names. deferred-triggers.sql has the same value. */
  public static final String UNKNOWN = "*";

  /** The effect of a command that was not read. */
  static final List<ConstraintCommand> ANY =
      List.of(new ConstraintCommand(UNKNOWN, true), new ConstraintCommand(UNKNOWN, false));

  private static final Pattern EXACT_NAME = Pattern.compile("\\w{1,63}");

  /**
   * Reads the command whose word {@code CONSTRAINTS} is at {@code index}. If its text ends before
   * the mode, as in dynamic SQL, the result is a deferral of unknown names.
   */
  public static List<ConstraintCommand> parse(List<Token> tokens, int index) {
    List<String> names = new ArrayList<>();
    Token previous = tokens.get(index);
    for (Token token : tokens.subList(index + 1, tokens.size())) {
      if (token.isWord("deferred") || token.isWord("immediate")) {
        boolean isDeferred = token.isWord("deferred");
        return (names.isEmpty() ? List.of(UNKNOWN) : names)
            .stream().map(name -> new ConstraintCommand(name, isDeferred)).toList();
      } else if (previous.isWord("set") && token.isWord("constraints")) {
        // The next command has begun. Reading on from each would take quadratic time.
        return ANY;
      } else if (token.isSymbol(".") && !names.isEmpty()) {
        names.remove(names.size() - 1);
      } else if (token.isWord("all")) {
        names.add(ALL);
      } else if (token.isIdentifier() && EXACT_NAME.matcher(token.value()).matches()) {
        names.add(token.value());
      } else if (!token.isSymbol(",")) {
        names.add(UNKNOWN);
      }
      previous = token;
    }
    return List.of(new ConstraintCommand(UNKNOWN, true));
  }
}
