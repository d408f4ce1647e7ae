package io.lazyrep.cli.node;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read-only server with a fixed set of paths, for HTTP and HTTPS on one port. It answers one
 * request per connection.
 */
final class HttpEndpoint implements AutoCloseable {
  static final int MAX_CONNECTIONS = 256;

  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int CONNECTION_TIMEOUT_SECONDS = 30;

  /** A complete reply. */
  record Response(int statusCode, String contentType, String body) {
    static Response ofText(int statusCode, String body) {
      return new Response(statusCode, "text/plain", body + "\n");
    }
  }

  /** Produces the reply of one path, without blocking the server's thread. */
  @FunctionalInterface
  interface Route {
    CompletableFuture<Response> respond();

    static Route of(Supplier<Response> supplier) {
      return () -> CompletableFuture.completedFuture(supplier.get());
    }
  }

  /**
   * Who may read what.
   *
   * @param tls null if the node has no certificate
   * @param needsTls whether a client at this address must use TLS for all but {@code publicRoutes}
   */
  record Access(
      @Nullable SslContext tls, Predicate<InetAddress> needsTls, Map<String, Route> publicRoutes) {}

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
  private final Map<String, Route> routes;
  private final Access access;
  private final Channel listener;

  /** Oldest first. Belongs to {@code loop}. */
  private final Set<Channel> connections = new LinkedHashSet<>();

  HttpEndpoint(InetSocketAddress address, Map<String, Route> routes, Access access)
      throws IOException {
    this.routes = routes;
    this.access = access;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException("cannot listen on " + address + ": " + bound.cause(), bound.cause());
    }
    listener = bound.channel();
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** At the limit the oldest connection is closed, so idle ones cannot lock out a health check. */
  private void acceptConnection(SocketChannel channel) {
    if (connections.size() == MAX_CONNECTIONS) {
      Channel oldest = connections.iterator().next();
      connections.remove(oldest);
      abortConnection(oldest);
    }
    connections.add(channel);
    Future<?> timeout =
        loop.schedule(() -> abortConnection(channel), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections.remove(channel);
              timeout.cancel(false);
            });
    if (access.tls() != null) {
      channel.pipeline().addLast(new OptionalSslHandler(access.tls()));
    }
    channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler(channel));
  }

  /** Skips the handlers, because that of TLS would wait for the client to read. */
  private static void abortConnection(Channel channel) {
    channel.pipeline().firstContext().close();
  }

  private Route selectRoute(SocketChannel channel, HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return createErrorRoute(400, "bad request");
    }
    if (!List.of(HttpMethod.GET, HttpMethod.HEAD).contains(request.method())) {
      return createErrorRoute(405, "method not allowed");
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (channel.pipeline().get(SslHandler.class) == null
        && access.needsTls().test(channel.remoteAddress().getAddress())) {
      return access
          .publicRoutes()
          .getOrDefault(path, createErrorRoute(403, "TLS is required: use https:// on this port"));
    }
    return routes.getOrDefault(path, createErrorRoute(404, "not found"));
  }

  private static Route createErrorRoute(int statusCode, String message) {
    return Route.of(() -> Response.ofText(statusCode, message));
  }

  private static FullHttpResponse encodeResponse(Response response) {
    byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.statusCode()),
            Unpooled.wrappedBuffer(body));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType() + "; charset=utf-8")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpHeaderNames.ALLOW, "GET, HEAD")
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'");
    return message;
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<Object> {
    private final SocketChannel channel;
    private boolean hasRequest;

    RequestHandler(SocketChannel channel) {
      this.channel = channel;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (!(message instanceof HttpRequest request)) {
        return;
      }
      if (hasRequest) {
        // The codec keeps a record of each pipelined request.
        channel.config().setAutoRead(false);
        return;
      }
      hasRequest = true;
      selectRoute(channel, request)
          .respond()
          .exceptionally(failure -> Response.ofText(500, failure.toString()))
          .thenAccept(
              response ->
                  context
                      .writeAndFlush(encodeResponse(response))
                      .addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("closing the HTTP connection of {}", channel.remoteAddress(), cause);
      context.close();
    }
  }
}
