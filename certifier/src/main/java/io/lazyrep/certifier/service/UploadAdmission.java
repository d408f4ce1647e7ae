package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.writeset.TransactionId;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides during one leader term which fragments are logged. Every certifier must apply a logged
 * upload, also after a restart, so all open uploads together must fit the smallest heap.
 */
final class UploadAdmission {
  /** A writeset is in memory twice while it is decoded and encoded, in at most half of the heap. */
  private static final int HEAP_BYTES_PER_UPLOAD_BYTE = 4;

  private final long ownHeapBytes;
  private final Map<String, Long> heapBytesByNodeId = new HashMap<>();

  /** The sizes of the uploads whose first fragment is proposed and not yet applied. */
  private final Map<TransactionId, Integer> proposedSizes = new HashMap<>();

  UploadAdmission(long ownHeapBytes) {
    this.ownHeapBytes = ownHeapBytes;
  }

  void recordHeapSize(Command.ReportHeapSize report) {
    heapBytesByNodeId.put(report.nodeId(), report.heapBytes());
  }

  /** Returns the command to log. {@code appliedSizes} has the size of each upload in the state. */
  Command admitFragment(Command.Fragment fragment, Map<TransactionId, Integer> appliedSizes) {
    long limitBytes =
        heapBytesByNodeId.values().stream().reduce(ownHeapBytes, Math::min)
            / HEAP_BYTES_PER_UPLOAD_BYTE;
    if (fragment.totalBytes() > limitBytes) {
      return new Command.Abort(fragment.id(), Verdict.Cause.TOO_LARGE);
    }
    if (fragment.offset() > 0 || appliedSizes.containsKey(fragment.id())) {
      return fragment;
    }

    Map<TransactionId, Integer> sizes = new HashMap<>(appliedSizes);
    sizes.putAll(proposedSizes);
    sizes.put(fragment.id(), fragment.totalBytes());
    if (sizes.values().stream().mapToLong(Integer::longValue).sum() > limitBytes) {
      // The state rejects a fragment without predecessors, and the client starts again later.
      return new Command.Fragment(
          fragment.id(), fragment.totalBytes(), fragment.totalBytes(), new byte[0]);
    }
    proposedSizes.put(fragment.id(), fragment.totalBytes());
    return fragment;
  }

  void recordApplied(Command command) {
    if (command instanceof Command.Fragment fragment && fragment.offset() == 0) {
      proposedSizes.remove(fragment.id());
    }
  }
}
