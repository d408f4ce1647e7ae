package io.lazyrep.dispatcher.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.dispatcher.changestream.ReplicationCommand.SnapshotAction;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the commands of a replication connection. Its texts have one char for each byte. */
public final class ReplicationParser {
  private static final int MAX_TOKEN_COUNT = 1000;
  private static final int MAX_PROTOCOL_VERSION = 4;
  private static final Pattern LSN = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  private final String text;
  private final TokenCursor cursor;

  private ReplicationParser(String text) {
    this.text = text;
    cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKEN_COUNT));
  }

  /** Returns null for SQL. Throws for a malformed or unsupported command. */
  public static @Nullable ReplicationCommand parseCommand(String text) {
    ReplicationParser parser = new ReplicationParser(text);
    ReplicationCommand command = parser.readCommand();
    parser.cursor.accept(";");
    parser.requireSyntax(command == null || parser.cursor.isAtEnd());
    return command;
  }

  private @Nullable ReplicationCommand readCommand() {
    if (cursor.accept("identify_system")) {
      return new ReplicationCommand.IdentifySystem();
    } else if (cursor.accept("create_replication_slot")) {
      return readCreation();
    } else if (cursor.accept("drop_replication_slot")) {
      return new ReplicationCommand.DropSlot(readName(), cursor.accept("wait"));
    } else if (cursor.accept("alter_replication_slot")) {
      String slot = readName();
      readOptions().forEach(ReplicationParser::checkSlotOption);
      return new ReplicationCommand.AlterSlot(slot);
    } else if (cursor.accept("start_replication")) {
      return readStart();
    } else if (cursor.acceptAny(
        "base_backup", "timeline_history", "read_replication_slot", "upload_manifest")) {
      throw createPhysicalRefusal();
    }
    return null;
  }

  public static SqlErrorException createPhysicalRefusal() {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "physical replication is not supported",
            "Use logical replication with replication=database, or lazyrep backup."));
  }

  private ReplicationCommand readCreation() {
    String slot = readName();
    boolean isTemporary = cursor.accept("temporary");
    if (cursor.accept("physical")) {
      throw createPhysicalRefusal();
    }
    requireSyntax(cursor.accept("logical"));
    String plugin = readName();
    Map<String, String> options = cursor.isAt("(") ? readOptions() : readLegacyOptions();
    String snapshot = options.getOrDefault("snapshot", "export");
    options.remove("snapshot");
    options.forEach(ReplicationParser::checkSlotOption);
    SnapshotAction action =
        switch (snapshot) {
          case "export" -> SnapshotAction.EXPORT;
          case "use" -> SnapshotAction.USE;
          case "nothing" -> SnapshotAction.NOTHING;
          default -> throw createValueError("snapshot", snapshot);
        };
    return new ReplicationCommand.CreateSlot(slot, plugin, isTemporary, action);
  }

  private Map<String, String> readLegacyOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    while (cursor.peek(0).type() == Token.Type.WORD) {
      String word = readName();
      switch (word) {
        case "export_snapshot" -> addOption(options, "snapshot", "export");
        case "noexport_snapshot" -> addOption(options, "snapshot", "nothing");
        case "use_snapshot" -> addOption(options, "snapshot", "use");
        default -> addOption(options, word, "true");
      }
    }
    return options;
  }

  private static void checkSlotOption(String name, String value) {
    switch (name) {
      case "failover" -> parseBoolean(name, value);
      case "two_phase" -> refuseTwoPhase(value);
      default -> throw new SqlErrorException("42601", "unrecognized option: " + name);
    }
  }

  private ReplicationCommand readStart() {
    String slot = cursor.accept("slot") ? readName() : null;
    if (slot == null || !cursor.accept("logical")) {
      throw createPhysicalRefusal();
    }
    long startLsn = readLsn();
    Map<String, String> options = cursor.isAt("(") ? readOptions() : Map.of();
    options.forEach(ReplicationParser::checkPluginOption);
    getRequiredOption(options, "proto_version");
    return new ReplicationCommand.StartReplication(
        slot,
        startLsn,
        splitNames(getRequiredOption(options, "publication_names")),
        parseBoolean("binary", options.getOrDefault("binary", "false")));
  }

  /**
   * Some options cannot change the stream: it has no uncommitted transaction, no logical message
   * and no replication origin.
   */
  private static void checkPluginOption(String name, String value) {
    switch (name) {
      case "proto_version" -> {
        if (!value.matches("[1-" + MAX_PROTOCOL_VERSION + "]")) {
          throw new SqlErrorException(
              SqlError.ofUnsupported(
                  "proto_version " + value + " is not supported",
                  "Use 1 to " + MAX_PROTOCOL_VERSION + "."));
        }
      }
      case "publication_names", "binary" -> {}
      case "messages" -> parseBoolean(name, value);
      case "streaming" -> parseBoolean(name, value.equalsIgnoreCase("parallel") ? "on" : value);
      case "two_phase" -> refuseTwoPhase(value);
      case "origin" -> {
        if (!value.equalsIgnoreCase("any") && !value.equalsIgnoreCase("none")) {
          throw createValueError(name, value);
        }
      }
      default -> throw new SqlErrorException("22023", "unrecognized pgoutput option: " + name);
    }
  }

  private static void refuseTwoPhase(String value) {
    if (parseBoolean("two_phase", value)) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "two_phase is not supported, because there are no prepared transactions",
              "Omit the option."));
    }
  }

  private static String getRequiredOption(Map<String, String> options, String name) {
    String value = options.get(name);
    if (value == null) {
      throw new SqlErrorException("22023", "option \"" + name + "\" missing");
    }
    return value;
  }

  /** As in PostgreSQL, an unquoted name ends only at a comma or a space. */
  private static List<String> splitNames(String list) {
    Matcher matcher =
        Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([^\\s,\"][^\\s,]*+))\\s*+(,|\\z)")
            .matcher(WireFormat.encodeUtf8(list));
    List<String> names = new ArrayList<>();
    while (matcher.find()) {
      String name =
          matcher.group(1) != null
              ? matcher.group(1).replace("\"\"", "\"")
              : Pattern.compile("[A-Z]+")
                  .matcher(matcher.group(2))
                  .replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT));
      names.add(WireFormat.decodeUtf8(Identifiers.truncate(name)));
      if (matcher.group(3).isEmpty()) {
        return names;
      }
    }
    throw new SqlErrorException("42602", "invalid publication_names syntax");
  }

  /** The SQL lexer divides an LSN into several tokens. */
  private long readLsn() {
    List<Token> tokens = cursor.readUntil("(", ";");
    requireSyntax(!tokens.isEmpty());
    Matcher matcher =
        LSN.matcher(text.substring(tokens.get(0).start(), tokens.get(tokens.size() - 1).end()));
    if (!matcher.matches()) {
      throw new SqlErrorException("42601", "invalid streaming start location");
    }
    return Long.parseLong(matcher.group(1), 16) << Integer.SIZE
        | Long.parseLong(matcher.group(2), 16);
  }

  private Map<String, String> readOptions() {
    requireSyntax(cursor.accept("("));
    Map<String, String> options = new LinkedHashMap<>();
    do {
      String name = readName();
      Token value = cursor.isAt(",") || cursor.isAt(")") ? null : cursor.acceptToken();
      addOption(options, name, value == null ? "true" : WireFormat.decodeUtf8(value.value()));
    } while (cursor.accept(","));
    requireSyntax(cursor.accept(")"));
    return options;
  }

  private static void addOption(Map<String, String> options, String name, String value) {
    if (options.put(name, value) != null) {
      throw new SqlErrorException("42601", "conflicting or redundant options");
    }
  }

  private static boolean parseBoolean(String name, String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw createValueError(name, value);
    };
  }

  private String readName() {
    Token token = cursor.peek(0);
    requireSyntax(token.isIdentifier());
    cursor.acceptToken();
    return WireFormat.decodeUtf8(token.value());
  }

  private void requireSyntax(boolean isValid) {
    if (!isValid) {
      throw new SqlErrorException(
          "42601", "syntax error at or near " + Identifiers.quote(cursor.peek(0).value()));
    }
  }

  private static SqlErrorException createValueError(String name, String value) {
    return new SqlErrorException(
        "22023", "unrecognized value for option \"%s\": \"%s\"".formatted(name, value));
  }
}
