package io.lazyrep.core.activity;

import org.jspecify.annotations.Nullable;

/** What the backend of the session {@code processId} waits for on a replica. Null while it runs. */
public record BackendActivity(int processId, SessionActivity.@Nullable Wait currentWait) {}
