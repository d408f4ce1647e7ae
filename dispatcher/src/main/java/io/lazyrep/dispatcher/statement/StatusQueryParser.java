package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.admin.StatusView.Column;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Recognizes {@code SELECT columns FROM lazyrep.view [WHERE column = 'text']}. */
final class StatusQueryParser {
  private StatusQueryParser() {}

  /** Returns null unless the statement selects from a status view, and throws for another form. */
  static Command.@Nullable ReadStatus parseQuery(List<Token> tokens) {
    StatusView view = findView(tokens);
    if (view == null) {
      return null;
    }
    CommandCursor cursor = new CommandCursor(tokens);
    requireSimpleQuery(cursor.accept("select"), view);
    List<String> names = new ArrayList<>();
    if (!cursor.accept("*")) {
      do {
        names.add(readName(cursor, view));
      } while (cursor.accept(","));
    }
    requireSimpleQuery(
        cursor.accept("from")
            && cursor.acceptQualifiedName().equals(List.of("lazyrep", view.getSqlName())),
        view);
    Map<String, String> conditions = new HashMap<>();
    if (cursor.accept("where")) {
      Column column = getColumn(view, readName(cursor, view));
      String value = cursor.accept("=") ? cursor.acceptValue(Token.Type.STRING) : null;
      requireSimpleQuery(value != null && column.type() == StatusView.Type.TEXT, view);
      conditions.put(column.name(), Objects.requireNonNull(value));
    }
    requireSimpleQuery(cursor.isAtEnd(), view);
    return new Command.ReadStatus(
        view,
        names.isEmpty()
            ? view.listColumns()
            : names.stream().map(name -> getColumn(view, name)).toList(),
        conditions);
  }

  private static @Nullable StatusView findView(List<Token> tokens) {
    for (int index = 0; index + 3 < tokens.size(); index++) {
      if (tokens.get(index).isWord("from")
          && isName(tokens.get(index + 1), "lazyrep")
          && tokens.get(index + 2).isSymbol(".")) {
        for (StatusView view : StatusView.values()) {
          if (isName(tokens.get(index + 3), view.getSqlName())) {
            return view;
          }
        }
      }
    }
    return null;
  }

  private static boolean isName(Token token, String name) {
    return token.isIdentifier() && token.value().equals(name);
  }

  private static String readName(CommandCursor cursor, StatusView view) {
    String name = cursor.acceptIdentifier();
    requireSimpleQuery(name != null, view);
    return Objects.requireNonNull(name);
  }

  private static Column getColumn(StatusView view, String name) {
    return view.listColumns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlErrorException(
                    "42703", "column " + Identifiers.quote(name) + " does not exist"));
  }

  private static void requireSimpleQuery(boolean condition, StatusView view) {
    if (!condition) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "lazyrep."
                  + view.getSqlName()
                  + " cannot be part of a larger query, because the dispatcher answers it",
              "Use SELECT with * or column names, and at most WHERE column = 'text'."));
    }
  }
}
