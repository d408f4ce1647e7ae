package io.lazyrep.core.execution;

/**
 * The values of {@code lock_timeout}, {@code statement_timeout} and {@code transaction_timeout}, in
 * the syntax of {@code SET}. An empty value or 0 disables a timeout.
 */
public record TimeoutSettings(String lock, String statement, String transaction) {}
