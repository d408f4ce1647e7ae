package io.lazyrep.bench.driver;

import io.lazyrep.bench.report.SecondResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The timeline of the {@code burst} variant. Reads stay at 80% of the peak rate throughout. */
public final class Burst {
  public static final int DURATION_SECONDS = 30;
  private static final int PEAK_START_SECOND = 5;
  private static final int OVERLOAD_START_SECOND = 10;
  private static final int OVERLOAD_END_SECOND = 20;

  private Burst() {}

  /** Updates run at 2% of {@code peakRate}, at 20%, at {@code overloadRate}, and at 20% again. */
  public static LoadProfile.OpenLoop createProfile(double peakRate, double overloadRate) {
    return new LoadProfile.OpenLoop(
        0.8 * peakRate,
        second -> {
          if (second >= OVERLOAD_START_SECOND && second < OVERLOAD_END_SECOND) {
            return overloadRate;
          }
          return peakRate * (second < PEAK_START_SECOND ? 0.02 : 0.2);
        });
  }

  /** Returns the seconds after the overload until p99 stays within the limit, or null if never. */
  public static @Nullable Integer computeRecoverySeconds(
      List<SecondResult> seconds, double limitMs) {
    int firstNormalIndex = seconds.size();
    while (firstNormalIndex > OVERLOAD_END_SECOND
        && seconds.get(firstNormalIndex - 1).meetsLimit(limitMs)) {
      firstNormalIndex--;
    }
    return firstNormalIndex == seconds.size() ? null : firstNormalIndex - OVERLOAD_END_SECOND;
  }
}
