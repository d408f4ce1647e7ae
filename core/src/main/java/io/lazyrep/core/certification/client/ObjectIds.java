package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import java.util.function.LongConsumer;

/** The certifier counter from which catalog objects get their ids. */
public final class ObjectIds {
  /** It exceeds the ids of format 4, and leaves 72 million that fit a signed integer. */
  public static final long FIRST_ID = 2_075_000_000L;

  /** The maximum is far above any valid id, so that no grant is shortened. */
  private static final SequenceDefinition COUNTER =
      new SequenceDefinition(
          "object ids",
          new SequenceDefinition.Origin(FIRST_ID, false, 1),
          1,
          1,
          Long.MAX_VALUE,
          false);

  private ObjectIds() {}

  /** Passes the first of {@code count} consecutive ids, which exceed all earlier ones. */
  public static Cancellable reserveIds(
      CertifierClient certifier, SessionId session, long count, LongConsumer callback) {
    return certifier.submit(
        new Command.DrawValues(COUNTER, count, false, session),
        result -> callback.accept(((CommandResult.Grant) result).firstValue()));
  }
}
