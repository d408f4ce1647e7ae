package io.lazyrep.engine.postgres.capture;

import com.github.benmanes.caffeine.cache.Cache;
import io.lazyrep.engine.postgres.apply.Applier;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the captures of one engine run share.
 *
 * @param secret the argument without which the extraction functions refuse a call
 * @param large null if every transaction stays in memory
 * @param copiedRowCounts the size of the last {@link BulkCopy}, by the table's name in its text
 */
public record CaptureContext(
    Applier applier,
    KeyDeriver keyDeriver,
    RoundTripVerifier roundTripVerifier,
    RowSizeVerifier rowSizeVerifier,
    IndexKeyVerifier indexKeyVerifier,
    WalTracker walTracker,
    Executor eventLoop,
    byte[] secret,
    @Nullable LargeContext large,
    Cache<String, Long> copiedRowCounts) {
  /** Makes {@code call} on the event loop, and blocks a worker thread until it has completed. */
  <T> T awaitOnLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, eventLoop).thenCompose(result -> result).join();
  }
}
