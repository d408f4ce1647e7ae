package io.lazyrep.core.runtime;

/**
 * A named pair of message types. Each type is a record or a sealed interface of records that {@code
 * Codec} can encode.
 *
 * @param <Q> the messages that the connecting side sends
 * @param <R> the messages that the accepting side sends
 */
public record Protocol<Q, R>(String name, Class<Q> requestType, Class<R> responseType) {}
