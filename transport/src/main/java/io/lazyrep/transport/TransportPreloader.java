package io.lazyrep.transport;

import io.lazyrep.core.codec.Codec;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/** Initializes the classes that a first connection needs. The methods may run concurrently. */
public final class TransportPreloader {
  private TransportPreloader() {}

  public static void loadEventLoop() {
    if (Epoll.isAvailable()) {
      new EpollSocketChannel().unsafe().closeForcibly();
    }
    ByteBufAllocator.DEFAULT.buffer().release();
  }

  public static void loadHandshake() {
    Handshake.computeMac("preload", Handshake.createNonce());
    Codec.of(Handshake.class);
    Codec.of(Handshake.Transcript.class);
  }

  public static void loadTls() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(true);
      engine.beginHandshake();
    } catch (GeneralSecurityException | SSLException exception) {
      throw new IllegalStateException("TLS is unavailable", exception);
    }
  }
}
