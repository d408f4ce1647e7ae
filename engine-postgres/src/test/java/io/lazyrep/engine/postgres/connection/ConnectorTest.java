package io.lazyrep.engine.postgres.connection;

import static io.lazyrep.engine.postgres.TestPostgres.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a fake server, which fixes the order of the sockets' events. */
class ConnectorTest {
  private static final byte[] LOGIN_REPLY = {'R', 0, 0, 0, 8, 0, 0, 0, 0, 'Z', 0, 0, 0, 5, 'I'};
  private static final byte[] EMPTY_QUERY_REPLY = {'I', 0, 0, 0, 4, 'Z', 0, 0, 0, 5, 'I'};

  private final List<SocketChannel> peers = new CopyOnWriteArrayList<>();

  @Test
  void ignoresPendingEventOfReusedFileDescriptor(@TempDir Path directory) throws IOException {
    assumeTrue(Epoll.isAvailable());
    Path socket = directory.resolve("socket");
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      new Thread(() -> acceptLogins(server)).start();
      EventLoop loop = group.next();
      Connector connector = new Connector(loop, EpollDomainSocketChannel.class, socket, "lazyrep");
      BackendConnection first = await(loop, () -> connector.connect("app", Map.of()));
      BackendConnection second = await(loop, () -> connector.connect("app", Map.of()));

      BackendConnection replacement =
          await(
              loop,
              () -> {
                CompletableFuture<?> reply = first.executeScript("");
                answerFirstAndCloseSecond();
                return reply.thenCompose(
                    result -> {
                      second.close();
                      return connector.connect("app", Map.of());
                    });
              });

      assertThat(replacement.getCloseFuture()).isNotDone();
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
      for (SocketChannel peer : peers) {
        peer.close();
      }
    }
  }

  /** Runs on the event loop, whose next poll therefore returns both events. */
  private void answerFirstAndCloseSecond() {
    try {
      peers.get(0).write(ByteBuffer.wrap(EMPTY_QUERY_REPLY));
      // A close would free another file descriptor of this process.
      peers.get(1).shutdownOutput();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void acceptLogins(ServerSocketChannel server) {
    try {
      while (true) {
        SocketChannel peer = server.accept();
        peers.add(peer);
        peer.read(ByteBuffer.allocate(1024));
        peer.write(ByteBuffer.wrap(LOGIN_REPLY));
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }
}
