package io.lazyrep.dispatcher.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Collection;
import java.util.function.LongSupplier;

/**
 * The texts of the probes whose statements have recently run a lock in dynamic SQL. They lease all
 * tables before they run, so the retry of a transaction that could not move needs no move.
 */
public final class LockingProbes {
  /** A routine that runs any text need not lock again. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private static final int MAX_CHAR_COUNT = 1 << 20;

  private final Cache<String, Boolean> texts;

  LockingProbes(LongSupplier nanoClock) {
    texts =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(nanoClock::getAsLong)
            .expireAfterWrite(RETENTION)
            .maximumWeight(MAX_CHAR_COUNT)
            .<String, Boolean>weigher((text, isPresent) -> text.length())
            .build();
  }

  public void addAll(Collection<String> probeTexts) {
    probeTexts.forEach(text -> texts.put(text, true));
  }

  public boolean contains(String probeText) {
    return texts.getIfPresent(probeText) != null;
  }
}
