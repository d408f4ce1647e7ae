package io.lazyrep.system.support;

import io.lazyrep.cli.config.NodePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Reserves the ports of one cluster against all other tests on this machine, by listening on the
 * range's last port, which no node uses. All ranges lie below Linux's ephemeral ports.
 */
public final class PortRange implements AutoCloseable {
  private static final int FIRST_PORT = 10_000;
  private static final int RANGE_COUNT = 50;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reserve() {
    int firstIndex = new Random().nextInt(RANGE_COUNT);
    for (int offset = 0; offset < RANGE_COUNT; offset++) {
      int basePort = FIRST_PORT + (firstIndex + offset) % RANGE_COUNT * NodePorts.RANGE_SIZE;
      int lastPort = basePort + NodePorts.RANGE_SIZE - 1;
      Optional<PortRange> range = tryListen(lastPort).map(PortRange::new);
      if (range.isPresent() && IntStream.range(basePort, lastPort).allMatch(PortRange::isFree)) {
        return range.get();
      }
      range.ifPresent(PortRange::close);
    }
    throw new IllegalStateException("all " + RANGE_COUNT + " port ranges are in use");
  }

  public int getBasePort() {
    return reservation.getLocalPort() + 1 - NodePorts.RANGE_SIZE;
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static boolean isFree(int port) {
    Optional<PortRange> probe = tryListen(port).map(PortRange::new);
    probe.ifPresent(PortRange::close);
    return probe.isPresent();
  }

  private static Optional<ServerSocket> tryListen(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException inUse) {
      return Optional.empty();
    }
  }
}
