package io.lazyrep.engine.h2.storage;

import java.time.Duration;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** What {@link SqlFunctions} need from the transaction that calls them. */
public interface FunctionContext {
  OffsetDateTime getTransactionTime();

  /** Returns null if there is no such setting. */
  @Nullable String findSetting(String name);

  /** Returns the new value. */
  String changeSetting(String name, @Nullable String value, boolean isLocal);

  long drawSequenceValue(String sequenceName);

  /** Returns the session's last value of a sequence, or of any if {@code sequenceName} is null. */
  long getLastSequenceValue(@Nullable String sequenceName);

  /** Returns the text of {@code to_regclass(name)}. */
  @Nullable String findRelationName(String name);

  /**
   * Throws if the statement was cancelled or is past its deadline, and again at each later call.
   */
  void checkInterruption();

  void sleep(Duration duration);

  void addNotification(String channel, String payload);
}
