package io.lazyrep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.VersionRange;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyTransportTest {
  record Packet(int number, byte[] data) {}

  private static final Protocol<Packet, Packet> ECHO =
      new Protocol<>("echo", Packet.class, Packet.class);
  private static final int GREETING = -1;

  private final List<Transport> transports = new ArrayList<>();
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private final BlockingQueue<Link<Packet>> openedLinks = new LinkedBlockingQueue<>();
  private final BlockingQueue<Packet> replies = new LinkedBlockingQueue<>();
  private int port;

  @BeforeEach
  void choosePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      port = socket.getLocalPort();
    }
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @Test
  void deliversSmallAndLargeMessagesInOrder() throws InterruptedException {
    startServer();
    connect("cluster", "secret");
    Link<Packet> link = openedLinks.take();
    assertThat(replies.take().number()).isEqualTo(GREETING);
    List<byte[]> payloads = new ArrayList<>();
    Random random = new Random(1);
    for (int number = 0; number < 2000; number++) {
      byte[] data = new byte[number == 1000 ? 20 << 20 : random.nextInt(600)];
      random.nextBytes(data);
      payloads.add(data);
      link.send(new Packet(number, data));
    }
    for (int number = 0; number < payloads.size(); number++) {
      Packet reply = replies.take();
      assertThat(reply.number()).isEqualTo(number);
      assertThat(Arrays.equals(reply.data(), payloads.get(number))).isTrue();
    }
  }

  @Test
  void reconnectsAfterTheServerRestarts() throws InterruptedException {
    connect("cluster", "secret");
    Transport server = startServer();
    assertThat(replies.take().number()).isEqualTo(GREETING);
    server.close();
    startServer();
    assertThat(replies.take().number()).isEqualTo(GREETING);
    assertThat(openedLinks).hasSize(2);
  }

  @Test
  void connectsToAnUnknownNodeOnceItIsConfigured() throws Exception {
    startServer();
    ClusterConfig cluster = createCluster("cluster", "secret");
    NettyTransport transport =
        new NettyTransport(
            new ClusterConfig(
                "cluster", "secret", EngineKind.EMBEDDED, "db", "owner", "", List.of(), Map.of()),
            "command",
            Compatibility.CURRENT);
    NettyReactor reactor = connect(transport);
    reactor.getEventLoop().submit(() -> transport.addNodes(cluster.nodes())).get();
    assertThat(replies.take().number()).isEqualTo(GREETING);
  }

  @Test
  void refusesAnotherClusterAndAnotherSecret() throws InterruptedException {
    startServer();
    connect("other cluster", "secret");
    connect("cluster", "other secret");
    connect("cluster", "secret");
    openedLinks.take();
    assertThat(openedLinks.poll(500, TimeUnit.MILLISECONDS)).isNull();
    assertThat(acceptedCount).hasValue(1);
  }

  @Test
  void acceptsAPeerThatSharesOneOfTwoSecrets() throws InterruptedException {
    startServer("old\nnew");
    connect("cluster", "other\nanother");
    connect("cluster", "old");
    connect("cluster", "new");
    openedLinks.take();
    openedLinks.take();
    assertThat(openedLinks.poll(500, TimeUnit.MILLISECONDS)).isNull();
  }

  @Test
  void acceptsOnlyAReleaseThatWritesWhatThisOneReadsAndViceVersa() throws InterruptedException {
    startServer();
    VersionRange messages = MessageVersion.RANGE;
    VersionRange formats = FormatVersion.RANGE;
    for (UnaryOperator<VersionRange> change :
        List.<UnaryOperator<VersionRange>>of(
            range -> new VersionRange(1, range.newestReadable() + 1, 99),
            range -> new VersionRange(0, range.oldestReadable() - 1, 99),
            range -> new VersionRange(range.written() + 1, range.newestReadable(), 99))) {
      connect("cluster", "secret", new Compatibility(change.apply(messages), formats));
      connect("cluster", "secret", new Compatibility(messages, change.apply(formats)));
    }
    VersionRange readsMore = new VersionRange(1, messages.written(), 99);
    connect("cluster", "secret", new Compatibility(readsMore, formats));

    openedLinks.take();
    assertThat(openedLinks.poll(500, TimeUnit.MILLISECONDS)).isNull();
    assertThat(acceptedCount).hasValue(1);
  }

  @Test
  void closesAConnectionThatAnnouncesAnOversizedHandshake() throws IOException {
    startServer();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("GET ".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(acceptedCount).hasValue(0);
  }

  private Transport startServer() {
    return startServer("secret");
  }

  private Transport startServer(String secret) {
    Transport transport = NettyTransport.listen(createCluster("cluster", secret), "server");
    transports.add(transport);
    transport
        .createReactor("server")
        .serve(
            ECHO,
            () ->
                new LinkHandler<>() {
                  @Override
                  public void onOpen(Link<Packet> link) {
                    acceptedCount.incrementAndGet();
                    link.send(new Packet(GREETING, new byte[0]));
                  }

                  @Override
                  public void onMessage(Link<Packet> link, Packet message) {
                    link.send(message);
                  }
                });
    return transport;
  }

  private void connect(String clusterId, String secret) {
    connect(clusterId, secret, Compatibility.CURRENT);
  }

  private void connect(String clusterId, String secret, Compatibility compatibility) {
    connect(new NettyTransport(createCluster(clusterId, secret), "command", compatibility));
  }

  private NettyReactor connect(NettyTransport transport) {
    transports.add(transport);
    NettyReactor reactor = transport.createReactor("client");
    reactor.connect(
        ECHO,
        "server",
        new LinkHandler<>() {
          @Override
          public void onOpen(Link<Packet> link) {
            openedLinks.add(link);
          }

          @Override
          public void onMessage(Link<Packet> link, Packet message) {
            replies.add(message);
          }
        });
    return reactor;
  }

  private ClusterConfig createCluster(String clusterId, String secret) {
    NodeConfig server =
        new NodeConfig("server", Role.REPLICA, "127.0.0.1", port, 0, 0, Path.of("unused"));
    return new ClusterConfig(
        clusterId, secret, EngineKind.EMBEDDED, "db", "owner", "", List.of(server), Map.of());
  }
}
