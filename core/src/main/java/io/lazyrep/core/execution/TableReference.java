package io.lazyrep.core.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table as the text of a statement names it.
 *
 * @param schemas those to search in order; null for the session's search path, and empty for all
 */
public record TableReference(@Nullable List<String> schemas, String name) {}
