package io.lazyrep.core.backup;

import io.lazyrep.core.writeset.LogPosition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of an image. Their contents, in order, are addressed as a sequence of blocks.
 *
 * @param position null while only the base files are listed
 */
public record ImageManifest(String id, List<ImageFile> files, @Nullable LogPosition position) {
  /** Starts the id of an image that a command has uploaded as the first state of a cluster. */
  public static final String SEED_PREFIX = "seed-";

  public boolean isSeed() {
    return id.startsWith(SEED_PREFIX);
  }

  public long getSizeBytes() {
    return files.stream().mapToLong(ImageFile::sizeBytes).sum();
  }

  /**
   * Appends files, which keeps the indexes of the listed files' blocks.
   *
   * @param newPosition null unless {@code addedFiles} are the final files
   */
  public ImageManifest appendFiles(List<ImageFile> addedFiles, @Nullable LogPosition newPosition) {
    return new ImageManifest(
        id, Stream.concat(files.stream(), addedFiles.stream()).toList(), newPosition);
  }
}
