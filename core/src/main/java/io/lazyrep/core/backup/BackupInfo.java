package io.lazyrep.core.backup;

import io.lazyrep.core.writeset.LogPosition;

/**
 * What the certifier log records about a base backup.
 *
 * @param id names its directory on the certifiers
 * @param position the exact state that it holds
 * @param logBytes the bytes that the cluster had committed, since its creation, at about that state
 */
public record BackupInfo(String id, LogPosition position, long sizeBytes, long logBytes) {}
