package io.lazyrep.core.backup;

/**
 * A file or directory of an image, which is a physical copy of an engine's directory.
 *
 * @param path relative to that directory
 */
public record ImageFile(String path, boolean isDirectory, long sizeBytes) {}
