package io.lazyrep.certifier.consensus.rpc;

import io.lazyrep.certifier.consensus.restart.GenerationReport;
import io.lazyrep.certifier.consensus.restart.NodeReport;

/** The result of a {@link PeerRequest}. Byte arrays are JRaft's protobuf messages. */
public sealed interface PeerResponse {
  record ProbeResponse(NodeReport report) implements PeerResponse {}

  /** For {@code nonce}, see {@link RestartRule#getVoteNonce}. */
  record VoteResponse(long nonce, byte[] message) implements PeerResponse {}

  record RaftResponse(byte[] message) implements PeerResponse {}

  /** The call was refused or lost. It may have had an effect. */
  record Failure(String reason) implements PeerResponse {}

  record GenerationResponse(GenerationReport report) implements PeerResponse {}

  record HandoverResponse() implements PeerResponse {}
}
