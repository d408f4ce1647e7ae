package io.lazyrep.engine.h2;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.CertifierClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the numbers of the certifier's counters. A block starts with one number and doubles
 * while it is used up quickly, so occasional insertions get consecutive values on any replica.
 */
final class SequenceAllocator {
  private static final long MAX_BLOCK_SIZE = 4096;
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(5);

  private static final class Block {
    long next;
    long end;
    long size = 1;
    long reservedAtNanos = System.nanoTime() - BUSY_INTERVAL_NANOS;
    int quickReservationCount;
    @Nullable CompletableFuture<Void> reservation;
  }

  private static final int QUICK_RESERVATIONS_BEFORE_GROWTH = 16;

  private final Executor eventLoop;
  private final CertifierClient certifier;
  private final Cache<String, Block> blocks =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  SequenceAllocator(Executor eventLoop, CertifierClient certifier) {
    this.eventLoop = eventLoop;
    this.certifier = certifier;
  }

  /** Runs {@code beforeWaiting}, which may throw, whenever it must wait for the certifier. */
  long drawNumber(String counter, Runnable beforeWaiting) {
    Block block = blocks.get(counter, name -> new Block());
    while (true) {
      CompletableFuture<Void> reservation;
      synchronized (block) {
        if (block.next < block.end) {
          return block.next++;
        }
        beforeWaiting.run();
        if (block.reservation == null) {
          block.reservation = reserveBlock(counter, block);
        }
        reservation = block.reservation;
      }
      waitForReservation(reservation);
    }
  }

  private CompletableFuture<Void> reserveBlock(String counter, Block block) {
    boolean isQuick = System.nanoTime() - block.reservedAtNanos < BUSY_INTERVAL_NANOS * block.size;
    block.quickReservationCount = isQuick ? block.quickReservationCount + 1 : 0;
    block.size =
        block.quickReservationCount < QUICK_RESERVATIONS_BEFORE_GROWTH
            ? 1
            : Math.min(2 * block.size, MAX_BLOCK_SIZE);
    long size = block.size;
    CompletableFuture<Void> reservation = new CompletableFuture<>();
    eventLoop.execute(
        () ->
            certifier.reserveBlock(
                "embedded/" + counter,
                size,
                first -> {
                  synchronized (block) {
                    block.next = first;
                    block.end = first + size;
                    block.reservedAtNanos = System.nanoTime();
                    block.reservation = null;
                  }
                  reservation.complete(null);
                }));
    return reservation;
  }

  private static void waitForReservation(CompletableFuture<Void> reservation) {
    try {
      reservation.get(RESERVATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new SqlErrorException(SqlError.CANNOT_CONNECT_NOW, "the replica is shutting down");
    } catch (ExecutionException | TimeoutException exception) {
      throw new SqlErrorException(
          SqlError.CANNOT_CONNECT_NOW,
          "the certifiers granted no sequence values within "
              + RESERVATION_TIMEOUT.toMillis()
              + " ms");
    }
  }
}
