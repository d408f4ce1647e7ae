package io.lazyrep.engine.postgres.connection;

import io.lazyrep.pgwire.WireFormat;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Opens connections to one run of a server, and closes all of them when that run ends. */
public final class Connector {
  /** The superuser that initdb creates. Only the agent connects as this role. */
  public static final String SUPERUSER = "lazyrep_agent";

  private static final String LIST_DEFAULTS =
      """
      LOAD 'plpgsql';
      SELECT name, setting FROM pg_settings WHERE context = 'user' AND name NOT IN (
        'transaction_isolation', 'transaction_read_only', 'transaction_deferrable',
        'default_transaction_read_only')""";

  private final Bootstrap bootstrap;
  private final SocketAddress address;
  private final Path socketDirectory;
  private final String database;
  private final Set<Channel> channels = new HashSet<>();
  private IntConsumer clientBackendListener = processId -> {};
  private Consumer<PostgresException> corruptionListener = error -> {};
  private @Nullable CompletableFuture<Map<String, String>> serverDefaults;
  private String replicaId = "";
  private boolean isClosed;
  private boolean isStaging;

  /** Connections belong to {@code eventLoop}, on which every method must be called. */
  public Connector(
      EventLoop eventLoop, Class<? extends Channel> channelType, Path socket, String database) {
    this.bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(channelType)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10));
    this.address =
        channelType == NioDomainSocketChannel.class
            ? UnixDomainSocketAddress.of(socket)
            : new DomainSocketAddress(socket.toString());
    this.database = database;
    socketDirectory = Objects.requireNonNull(socket.getParent());
  }

  /**
   * {@code listener} receives each {@link PostgresException#isCorruptPage} of later connections.
   */
  public void setCorruptionListener(Consumer<PostgresException> listener) {
    corruptionListener = listener;
  }

  /** The listener gets the process id of each backend that runs clients' statements. */
  public void setClientBackendListener(IntConsumer listener) {
    clientBackendListener = listener;
  }

  public void onClientBackend(BackendConnection connection) {
    clientBackendListener.accept(connection.getProcessId());
  }

  public void setReplicaId(String id) {
    replicaId = id;
  }

  /** Empty unless the server belongs to a replica. */
  public String getReplicaId() {
    return replicaId;
  }

  /** A directory that only the agent and the server can enter. */
  public Path getSocketDirectory() {
    return socketDirectory;
  }

  /**
   * Connects to the replicated database as {@link #SUPERUSER}. Every parameter that a client can
   * store with {@code ALTER DATABASE} is a startup parameter, which takes precedence and survives
   * {@code RESET ALL}.
   */
  public CompletableFuture<BackendConnection> connectAsSuperuser(Map<String, String> settings) {
    if (serverDefaults == null || serverDefaults.isCompletedExceptionally()) {
      serverDefaults = fetchServerDefaults();
    }
    return serverDefaults.thenCompose(defaults -> connectWithDefaults(defaults, settings));
  }

  /** Closes the connection of {@link #connectAsSuperuser} once {@code action} has completed. */
  public <T> CompletableFuture<T> useSuperuserConnection(
      Map<String, String> settings, Function<BackendConnection, CompletableFuture<T>> action) {
    return connectAsSuperuser(settings)
        .thenCompose(
            connection ->
                action.apply(connection).whenComplete((result, failure) -> connection.close()));
  }

  private CompletableFuture<Map<String, String>> fetchServerDefaults() {
    return connectWithDefaults(Map.of(), Map.of("database", "postgres"))
        .thenCompose(
            connection ->
                connection
                    .executeScript(LIST_DEFAULTS)
                    .whenComplete((result, failure) -> connection.close()))
        .thenApply(
            result ->
                result.rows().stream()
                    .collect(
                        Collectors.toMap(
                            row -> row.getString(0),
                            row -> WireFormat.encodeUtf8(row.getString(1)))));
  }

  private CompletableFuture<BackendConnection> connectWithDefaults(
      Map<String, String> defaults, Map<String, String> settings) {
    Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    parameters.putAll(defaults);
    parameters.put("client_encoding", "UTF8");
    parameters.put("search_path", "pg_catalog,pg_temp");
    if (isStaging) {
      parameters.put("lazyrep_internal.is_staging", "on");
    }
    parameters.put("standard_conforming_strings", "on");
    parameters.put("role", "none");
    parameters.put("default_transaction_isolation", "repeatable read");
    parameters.put("statement_timeout", "0");
    parameters.put("lock_timeout", "0");
    parameters.put("idle_session_timeout", "0");
    parameters.put("idle_in_transaction_session_timeout", "0");
    parameters.putAll(settings);
    return connect(SUPERUSER, parameters);
  }

  /**
   * Connects as {@code user}. The {@code settings} are startup parameters, and the key {@code
   * database} selects another database than the replicated one.
   */
  public CompletableFuture<BackendConnection> connect(String user, Map<String, String> settings) {
    Map<String, String> parameters = new LinkedHashMap<>();
    parameters.put("user", WireFormat.encodeUtf8(user));
    parameters.put("database", WireFormat.encodeUtf8(database));
    // The server's default is read-only, which stops a direct write by an operator.
    parameters.put("default_transaction_read_only", "off");
    parameters.putAll(settings);
    // Inside an I/O callback, the socket could reuse the file descriptor of a channel that was just
    // closed, and Netty would give it that channel's pending epoll event.
    return CompletableFuture.completedFuture(parameters)
        .thenComposeAsync(this::openConnection, getEventLoop());
  }

  private CompletableFuture<BackendConnection> openConnection(Map<String, String> parameters) {
    if (isClosed) {
      return CompletableFuture.failedFuture(
          PostgresException.ofConnectionFailure("PostgreSQL has stopped"));
    }
    ReplyRouter router = new ReplyRouter(corruptionListener);
    ChannelFuture connected = bootstrap.clone().handler(router).connect(address);
    Channel channel = connected.channel();
    channels.add(channel);
    channel.closeFuture().addListener(closed -> channels.remove(channel));
    CompletableFuture<BackendConnection> future = new CompletableFuture<>();
    connected.addListener(
        result -> {
          if (result.isSuccess()) {
            future.complete(new BackendConnection(channel, router));
          } else {
            future.completeExceptionally(
                PostgresException.ofConnectionFailure(
                    "cannot connect to " + address + ": " + result.cause().getMessage()));
          }
        });
    return future.thenCompose(connection -> connection.startSession(parameters));
  }

  public EventLoop getEventLoop() {
    return bootstrap.config().group().next();
  }

  /** Closes every connection, and refuses new ones. */
  public void close() {
    isClosed = true;
    List.copyOf(channels).forEach(Channel::close);
  }

  /** Tells the superuser's later sessions that the engine belongs to no replica. */
  public void setStaging(boolean staging) {
    isStaging = staging;
  }
}
