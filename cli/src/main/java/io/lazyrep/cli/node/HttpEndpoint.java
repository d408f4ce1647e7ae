package io.lazyrep.cli.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A read-only HTTP server with a fixed set of paths. */
final class HttpEndpoint implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int THREAD_COUNT = 4;

  /** A complete reply. */
  record Response(int statusCode, String contentType, String body) {
    static Response ofText(int statusCode, String body) {
      return new Response(statusCode, "text/plain", body + "\n");
    }
  }

  /** Produces the reply of one path, without blocking a thread of the server. */
  @FunctionalInterface
  interface Route {
    CompletableFuture<Response> respond();

    static Route of(Supplier<Response> supplier) {
      return () -> CompletableFuture.completedFuture(supplier.get());
    }
  }

  static {
    // The JDK's server reads its limits from system properties, and has none by default.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
  }

  private final HttpServer server;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final Map<String, Route> routes;

  HttpEndpoint(InetSocketAddress address, Map<String, Route> routes) throws IOException {
    this.routes = routes;
    server = HttpServer.create(address, 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) {
    selectRoute(exchange)
        .respond()
        .exceptionally(failure -> Response.ofText(500, failure.toString()))
        .thenAcceptAsync(response -> sendResponse(exchange, response), executor);
  }

  private static void sendResponse(HttpExchange exchange, Response response) {
    try (exchange) {
      byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", response.contentType() + "; charset=utf-8");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.statusCode(), -1);
      } else {
        exchange.sendResponseHeaders(response.statusCode(), body.length);
        exchange.getResponseBody().write(body);
      }
    } catch (IOException exception) {
      LOG.debug("an HTTP client disconnected", exception);
    }
  }

  private Route selectRoute(HttpExchange exchange) {
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return Route.of(() -> Response.ofText(405, "method not allowed"));
    }
    return routes.getOrDefault(
        exchange.getRequestURI().getPath(), Route.of(() -> Response.ofText(404, "not found")));
  }
}
