package io.lazyrep.engine.h2.dialect;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import org.h2.util.DateTimeUtils;
import org.h2.util.TimeZoneProvider;

/** A time zone that resolves skipped and repeated local times as PostgreSQL does. */
final class SessionTimeZone extends TimeZoneProvider {
  private final ZoneId zone;

  SessionTimeZone(ZoneId zone) {
    this.zone = zone;
  }

  @Override
  public int getTimeZoneOffsetUTC(long epochSeconds) {
    return zone.getRules().getOffset(Instant.ofEpochSecond(epochSeconds)).getTotalSeconds();
  }

  @Override
  public int getTimeZoneOffsetLocal(long dateValue, long timeNanos) {
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(
            DateTimeUtils.getEpochSeconds(dateValue, timeNanos, 0), 0, ZoneOffset.UTC);
    ZoneOffsetTransition transition = zone.getRules().getTransition(time);
    return (transition != null && transition.isOverlap()
            ? transition.getOffsetAfter()
            : zone.getRules().getOffset(time))
        .getTotalSeconds();
  }

  @Override
  public long getEpochSecondsFromLocal(long dateValue, long timeNanos) {
    return DateTimeUtils.getEpochSeconds(
        dateValue, timeNanos, getTimeZoneOffsetLocal(dateValue, timeNanos));
  }

  @Override
  public String getId() {
    return zone.getId();
  }

  @Override
  public String getShortId(long epochSeconds) {
    return getId();
  }
}
