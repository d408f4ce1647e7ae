package io.lazyrep.core.certification;

import java.util.Map;

/** The outcome of a {@link Command}. */
public sealed interface CommandResult {
  record Decided(Verdict verdict, long committedVersion) implements CommandResult {}

  /** The version of a lock grant (-1 if refused), or the first number of a block. */
  record Value(long value) implements CommandResult {}

  /** The command was applied and has no value. */
  record Done() implements CommandResult {}

  /** The fragment was dropped, and the upload must start again at offset 0. */
  record UploadRejected() implements CommandResult {}

  /** The next number of each counter, by name. */
  record Counters(Map<String, Long> values) implements CommandResult {}
}
