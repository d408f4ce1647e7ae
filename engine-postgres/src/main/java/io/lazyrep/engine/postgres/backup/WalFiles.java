package io.lazyrep.engine.postgres.backup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** The segment files in the WAL {@code directory} of a running server. */
record WalFiles(Path binDirectory, Path directory, int timeline, long segmentBytes) {
  long getSegmentIndex(long lsn) {
    return lsn / segmentBytes;
  }

  String formatName(long segmentIndex) {
    long segmentsPerGroup = (1L << Integer.SIZE) / segmentBytes;
    return "%08X%08X%08X".formatted(timeline, segmentIndex / segmentsPerGroup, segmentIndex % segmentsPerGroup);
  }

  /**
   * Starts {@code pg_waldump} on the records between two record boundaries. Without segment names,
   * it would read the segment size from any file, including a preallocated one that has only zeros.
   */
  Process startReader(long startLsn, long endLsn) throws IOException {
    return new ProcessBuilder(
            binDirectory.resolve("pg_waldump").toString(),
            "--quiet",
            "--path=" + directory,
            "--start=" + formatLsn(startLsn),
            "--end=" + formatLsn(endLsn),
            formatName(getSegmentIndex(startLsn)),
            formatName(getSegmentIndex(endLsn - 1)))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** {@code reader} is a result of {@link #startReader} that has exited. */
  static void requireSuccess(Process reader) throws IOException {
    if (reader.exitValue() != 0) {
      throw new IOException(
          "the WAL of the image is unreadable: "
              + new String(reader.getErrorStream().readAllBytes(), StandardCharsets.UTF_8).strip());
    }
  }

  static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }
}
