package io.lazyrep.core.writeset;

/** One {@code NOTIFY}, which listeners receive in commit order. */
public record Notification(String channel, String payload) {}
