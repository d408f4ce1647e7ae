package io.lazyrep.core.execution;

import io.lazyrep.core.codec.Recurring;
import java.util.Map;

/**
 * The state of a client session that moves with it between replicas. The dispatcher stores it, and
 * engines interpret it.
 *
 * @param startupParameters the settings of the startup message, which {@code RESET} returns to
 * @param settings the committed {@code SET} values by lower-case name, including {@code role}
 * @param variables the engine's non-transactional state, such as {@code currval} results and the
 *     statements of SQL {@code PREPARE}
 */
@Recurring
public record SessionState(
    String user,
    Map<String, String> startupParameters,
    Map<String, String> settings,
    Map<String, String> variables) {}
