package io.lazyrep.system.support;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards connections to a local port. While blocked, it delays their bytes and their ends. */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final int targetPort;
  private boolean isBlocked;

  TcpProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    threads.execute(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  synchronized void setBlocked(boolean blocked) {
    isBlocked = blocked;
    notifyAll();
  }

  private synchronized void waitUntilUnblocked() throws InterruptedException {
    while (isBlocked) {
      wait();
    }
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        threads.execute(() -> connectTarget(client));
      } catch (IOException ignored) {
        // The loop ends if the listener has been closed.
      }
    }
  }

  private void connectTarget(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      threads.execute(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    } catch (IOException ignored) {
      // The target is down, which the client learns from its closed connection.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    byte[] buffer = new byte[1 << 16];
    try (target) {
      target.setTcpNoDelay(true);
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        waitUntilUnblocked();
        if (byteCount < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException ignored) {
      // Closing the target ends the other direction too.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
