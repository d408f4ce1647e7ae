package io.lazyrep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.node.HttpEndpoint.Response;
import io.lazyrep.cli.node.HttpEndpoint.Route;
import io.lazyrep.transport.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An endpoint that treats every client as one that is not on loopback. */
class HttpEndpointTest {
  private static final SocketFactory PLAINTEXT = SocketFactory.getDefault();

  private HttpEndpoint endpoint;
  private SocketFactory tls;

  @BeforeEach
  void startEndpoint(@TempDir Path directory) throws IOException {
    Path configFile = TestConfigs.write(directory, Map.of("tls.directory", "tls"));
    TlsFiles files = TlsFiles.find(ConfigReader.read(configFile)).orElseThrow();
    tls = ((JdkSslContext) files.createClientContext()).context().getSocketFactory();
    endpoint =
        new HttpEndpoint(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Map.of("/metrics", createRoute("counters"), "/health", createRoute("detailed")),
            new HttpEndpoint.Access(
                files.createServerContext("replica-1"),
                client -> true,
                Map.of("/health", createRoute("brief"))));
  }

  @AfterEach
  void stopEndpoint() {
    endpoint.close();
  }

  @Test
  void servesOnlyPublicRoutesWithoutTls() throws IOException {
    assertThat(sendRequest(tls, "GET /metrics?a=%")).contains(" 200 ").endsWith("counters\n");
    assertThat(sendRequest(tls, "GET /health")).endsWith("detailed\n");
    assertThat(sendRequest(PLAINTEXT, "GET /health")).contains(" 200 ").endsWith("brief\n");
    assertThat(sendRequest(PLAINTEXT, "GET /metrics"))
        .contains(" 403 ", "https://")
        .doesNotContain("counters");
  }

  @Test
  void answersHeadWithoutABodyAndRefusesOtherRequests() throws IOException {
    assertThat(sendRequest(tls, "HEAD /metrics")).contains("length: 9").endsWith("\r\n\r\n");
    assertThat(sendRequest(tls, "GET /other")).contains(" 404 ");
    assertThat(sendRequest(tls, "POST /metrics")).contains(" 405 ");
    assertThat(sendRequest(PLAINTEXT, "GET / extra words")).contains(" 400 ");
  }

  @Test
  void closesTheOldestIdleConnectionAtTheLimit() throws IOException {
    List<Socket> idleSockets = new ArrayList<>();
    try {
      while (idleSockets.size() < HttpEndpoint.MAX_CONNECTIONS) {
        idleSockets.add(openSocket(PLAINTEXT));
      }
      assertThat(sendRequest(PLAINTEXT, "GET /health")).endsWith("brief\n");
      idleSockets.get(0).setSoTimeout(10_000);
      assertThat(idleSockets.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  private static Route createRoute(String body) {
    return Route.of(() -> Response.ofText(200, body));
  }

  private Socket openSocket(SocketFactory factory) throws IOException {
    return factory.createSocket(InetAddress.getLoopbackAddress(), endpoint.getAddress().getPort());
  }

  private String sendRequest(SocketFactory factory, String methodAndTarget) throws IOException {
    try (Socket socket = openSocket(factory)) {
      String request = methodAndTarget + " HTTP/1.1\r\nHost: node\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
