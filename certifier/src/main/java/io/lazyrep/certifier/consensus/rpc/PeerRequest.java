package io.lazyrep.certifier.consensus.rpc;

import io.lazyrep.certifier.consensus.restart.GenerationProbe;
import io.lazyrep.certifier.consensus.restart.Probe;

/** The body of a call from one certifier to another. Byte arrays are JRaft's protobuf messages. */
public sealed interface PeerRequest {
  record ProbeRequest(Probe probe) implements PeerRequest {}

  /** A vote or pre-vote request. For {@code nonce}, see {@link RestartRule#getElectionNonce}. */
  record VoteRequest(long nonce, byte[] message) implements PeerRequest {}

  record AppendRequest(byte[] message) implements PeerRequest {}

  record InstallSnapshotRequest(byte[] message) implements PeerRequest {}

  record FileRequest(byte[] message) implements PeerRequest {}

  record GenerationRequest(GenerationProbe probe) implements PeerRequest {}

  /** The leader of {@code term} asks the receiver to succeed it. */
  record HandoverRequest(long term) implements PeerRequest {}

  /** A pre-vote that follows a {@link HandoverRequest}, which a live leader does not prevent. */
  record SuccessorPreVoteRequest(byte[] message) implements PeerRequest {}
}
