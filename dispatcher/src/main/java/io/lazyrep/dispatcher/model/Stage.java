package io.lazyrep.dispatcher.model;

/** The parts of a batch's latency. Each has a histogram, with one sample per visit. */
public enum Stage {
  /** An update waits for admission control. */
  ADMISSION,
  /** It waits for a lease, an advisory lock, a permit, a group or the backoff before a retry. */
  QUEUE,
  BARRIER,
  /** From routing until the result, which includes the replica's wait for the required version. */
  REPLICA,
  CERTIFICATION
}
