package io.lazyrep.dispatcher.session;

import io.lazyrep.core.activity.JsonText;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.LockLimits;
import io.lazyrep.dispatcher.transaction.SessionContext;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the statements for which one session has waited for log_min_duration_statement. */
final class SlowQueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);
  private static final int MAX_STATEMENTS_PER_LINE = 10;

  private final SessionContext context;
  private final String userName;
  private final UnaryOperator<String> decoder;
  private String settingValue = TrackedSetting.LOG_DISABLED;
  private long thresholdNanos = Long.MAX_VALUE;

  /** {@code decoder} converts a text from the client's encoding. */
  SlowQueryLog(SessionContext context, String userName, UnaryOperator<String> decoder) {
    this.context = context;
    this.userName = userName;
    this.decoder = decoder;
  }

  void updateThreshold() {
    String value = context.getSetting(TrackedSetting.LOG_MIN_DURATION);
    if (!value.equals(settingValue)) {
      settingValue = value;
      thresholdNanos = LockLimits.isDuration(value) ? LockLimits.parseNanos(value) : Long.MAX_VALUE;
    }
  }

  boolean isEnabled() {
    return thresholdNanos != Long.MAX_VALUE;
  }

  boolean isSlow(long durationNanos) {
    return durationNanos >= thresholdNanos;
  }

  /** {@code calls} have shared a round trip. {@code sqlState} is null unless it has failed. */
  void writeLine(List<StatementCall> calls, long durationNanos, @Nullable String sqlState) {
    StringJoiner queryIds = new StringJoiner(",");
    StringJoiner texts = new StringJoiner("; ");
    Set<Long> listedIds = new HashSet<>();
    for (StatementCall call : calls) {
      if (listedIds.add(call.queryId) && listedIds.size() <= MAX_STATEMENTS_PER_LINE) {
        queryIds.add(Long.toString(call.queryId));
        texts.add(call.formatText(decoder));
      }
    }
    if (listedIds.size() > MAX_STATEMENTS_PER_LINE) {
      texts.add("...");
    }
    LOG.info(
        "duration: {} ms pid={} user={} application={} calls={} sqlstate={} queryid={} statement: {}",
        String.format(Locale.ROOT, "%.3f", durationNanos / 1e6),
        context.getId().getProcessId(),
        JsonText.quoteString(userName),
        JsonText.quoteString(decoder.apply(context.getParameters().get("application_name"))),
        calls.size(),
        sqlState == null ? "00000" : sqlState,
        queryIds,
        JsonText.quoteString(texts.toString()));
  }
}
