package io.lazyrep.bench.client;

import java.io.IOException;
import java.util.List;

/** Compares the checksums of all replicas. */
@FunctionalInterface
public interface ReplicaVerifier {
  /** Returns one message per difference, or an empty list if all replicas are identical. */
  List<String> findDifferences() throws IOException;
}
