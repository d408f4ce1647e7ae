package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.dispatcher.changestream.ReplicationParser;
import io.lazyrep.dispatcher.statement.CommandParser;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The contents of a StartupMessage.
 *
 * @param engineSettings by lower-case name, including those of {@code options}
 * @param protocolOptions the names of the requested protocol extensions, none of which is supported
 */
record StartupParameters(
    String user,
    String database,
    Map<String, String> engineSettings,
    Map<TrackedSetting, String> dispatcherSettings,
    List<String> protocolOptions,
    boolean isReplication) {

  private static final Pattern ARGUMENT = Pattern.compile("(?:\\\\.|\\S)++");
  private static final Set<String> FALSE_VALUES = Set.of("false", "off", "no", "0");

  /** Reads the pairs that follow the protocol version. Throws if they are invalid. */
  static StartupParameters read(ByteBuf body) {
    Map<String, String> values = new HashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = WireFormat.readString(body);
        !name.isEmpty();
        name = WireFormat.readString(body)) {
      String value = WireFormat.readString(body);
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else {
        values.put(name.toLowerCase(Locale.ROOT), value);
      }
    }
    String user = Objects.requireNonNullElse(values.remove("user"), "");
    if (user.isEmpty()) {
      throw new SqlErrorException("28000", "no PostgreSQL user name specified in startup packet");
    }
    String database = Objects.requireNonNullElse(values.remove("database"), "");
    String replication = Objects.requireNonNullElse(values.remove("replication"), "off");
    if (!FALSE_VALUES.contains(replication) && !replication.equals("database")) {
      throw ReplicationParser.createPhysicalRefusal();
    }
    Map<String, String> settings =
        parseOptions(Objects.requireNonNullElse(values.remove("options"), ""));
    values.forEach((name, value) -> assignSetting(settings, name, value));
    Map<String, String> engineSettings = new HashMap<>();
    Map<TrackedSetting, String> dispatcherSettings = new EnumMap<>(TrackedSetting.class);
    settings.forEach(
        (name, value) -> {
          TrackedSetting setting = TrackedSetting.find(name);
          if (setting != null && !setting.isKnownToEngine()) {
            dispatcherSettings.put(setting, value);
          } else if (!CommandParser.checkIsolationSetting(name, value)
              || name.equals(CommandParser.DEFAULT_ISOLATION)) {
            engineSettings.put(name, value);
          }
        });
    return new StartupParameters(
        Identifiers.truncate(user),
        database.isEmpty() ? user : database,
        Map.copyOf(engineSettings),
        dispatcherSettings,
        protocolOptions,
        replication.equals("database"));
  }

  /**
   * Returns the settings that count as assigned by {@code SET}. A subscriber's copy of a table can
   * take hours, so it gets those by which pg_dump lifts the limit of a transaction's age.
   */
  Map<String, String> createAssignments() {
    return Stream.of("statement_timeout", "idle_in_transaction_session_timeout")
        .filter(name -> isReplication && !engineSettings.containsKey(name))
        .collect(Collectors.toUnmodifiableMap(name -> name, name -> "0"));
  }

  /** Parses {@code -c name=value} and {@code --name=value}, where a backslash escapes a space. */
  private static Map<String, String> parseOptions(String options) {
    Map<String, String> settings = new HashMap<>();
    Iterator<String> arguments =
        ARGUMENT
            .matcher(options)
            .results()
            .map(match -> match.group().replaceAll("\\\\(.)", "$1"))
            .iterator();
    while (arguments.hasNext()) {
      String argument = arguments.next();
      String assignment =
          argument.equals("-c") && arguments.hasNext() ? argument + arguments.next() : argument;
      int separatorIndex = assignment.indexOf('=');
      if (!(assignment.startsWith("-c") || assignment.startsWith("--")) || separatorIndex < 0) {
        throw new SqlErrorException(
            "42601",
            "invalid command-line argument for server process: " + Identifiers.quote(argument));
      }
      assignSetting(
          settings,
          assignment.substring(2, separatorIndex).replace('-', '_').toLowerCase(Locale.ROOT),
          assignment.substring(separatorIndex + 1));
    }
    return settings;
  }

  private static void assignSetting(Map<String, String> settings, String name, String value) {
    settings.merge(
        name,
        value,
        name.equals(DateStyles.NAME) ? DateStyles::mergeValues : (earlier, later) -> later);
  }
}
