package io.lazyrep.core.certification.message;

/** Identifies the {@link LogRecord} that is part {@code partIndex} of the list with a version. */
public record LogCursor(long version, int partIndex) {}
