package io.lazyrep.cli;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.lazyrep.cli.admin.NodeReport;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.transport.TransportPreloader;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Initializes the libraries of {@code status} on several threads while the main thread parses the
 * arguments. In sequence that takes over half of the command's 3 s. See journal/status-page.md.
 */
final class StatusPreloader {
  private static CompletableFuture<Void> eventLoop = CompletableFuture.completedFuture(null);

  private StatusPreloader() {}

  static void start(boolean expectsTls) {
    eventLoop =
        CompletableFuture.runAsync(TransportPreloader::loadEventLoop, StatusPreloader::startThread);
    startThread(
        () -> {
          new TomlMapper().createObjectNode().toPrettyString();
          ManagementFactory.getRuntimeMXBean();
        });
    startThread(
        () -> {
          TransportPreloader.loadHandshake();
          Codec.of(NodeReport.class);
        });
    startThread(() -> List.of(CertifierRequest.class, CertifierResponse.class).forEach(Codec::of));
    if (expectsTls) {
      startThread(TransportPreloader::loadTls);
    }
  }

  /** Two threads that initialize Netty's classes in different orders could deadlock. */
  static void waitForEventLoop() {
    eventLoop.join();
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "preloader");
    thread.setDaemon(true);
    thread.start();
  }
}
