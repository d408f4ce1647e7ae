package io.lazyrep.bench.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The database under test and how to connect to it.
 *
 * @param hosts addresses that accept updates, as {@code host:port}
 * @param readHosts addresses for read-only transactions; empty to use {@code hosts}
 * @param driverProperties pgjdbc connection properties, such as {@code sslmode}
 * @param responseTimeout a connection that does not answer within this time is closed
 */
public record Target(
    List<String> hosts,
    List<String> readHosts,
    String database,
    String user,
    @Nullable String password,
    Isolation isolation,
    Map<String, String> driverProperties,
    Duration responseTimeout,
    @Nullable ReplicaVerifier verifier) {
  static final int DEFAULT_RESPONSE_TIMEOUT_SECONDS = 15;
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[0-9a-fA-F:.]+]):\\d{1,5}");

  public Target {
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("hosts is empty: pass --hosts, --dir or --config");
    }
    for (String address : Stream.concat(hosts.stream(), readHosts.stream()).toList()) {
      if (!ADDRESS.matcher(address).matches()) {
        throw new IllegalArgumentException(
            "address '" + address + "' is not of the form host:port");
      }
    }
    if (responseTimeout.isNegative() || responseTimeout.isZero()) {
      throw new IllegalArgumentException(
          "--response-timeout must be positive, but is " + responseTimeout.toSeconds());
    }
  }

  /** Returns a target with default settings. */
  public static Target of(
      List<String> hosts, String database, String user, @Nullable String password) {
    return new Target(
        hosts,
        List.of(),
        database,
        user,
        password,
        Isolation.REPEATABLE_READ,
        Map.of(),
        Duration.ofSeconds(DEFAULT_RESPONSE_TIMEOUT_SECONDS),
        null);
  }

  public Target withVerifier(ReplicaVerifier newVerifier) {
    return new Target(
        hosts,
        readHosts,
        database,
        user,
        password,
        isolation,
        driverProperties,
        responseTimeout,
        newVerifier);
  }

  public Target withResponseTimeout(Duration newTimeout) {
    return new Target(
        hosts,
        readHosts,
        database,
        user,
        password,
        isolation,
        driverProperties,
        newTimeout,
        verifier);
  }

  /** Opens a connection to {@code address}, without setting its isolation level. */
  Connection connect(String address) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", user);
    if (password != null) {
      properties.setProperty("password", password);
    }
    properties.setProperty("ApplicationName", "lazyrep-bench");
    // One timed socket operation leaves a JDK socket non-blocking, which adds two system calls to
    // every later read. loginTimeout and the SessionPool's watchdog use other threads instead.
    properties.setProperty("connectTimeout", "0");
    properties.setProperty("sslResponseTimeout", "0");
    properties.setProperty("loginTimeout", Double.toString(responseTimeout.toMillis() / 1000.0));
    properties.putAll(driverProperties);
    String url =
        "jdbc:postgresql://" + address + "/" + URLEncoder.encode(database, StandardCharsets.UTF_8);
    return DriverManager.getConnection(url, properties);
  }

  @Override
  public String toString() {
    return user + "@" + String.join(",", hosts) + "/" + database;
  }
}
