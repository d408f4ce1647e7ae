package io.lazyrep.core.certification.message;

import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.runtime.Protocol;
import java.util.List;

/** Messages from a {@link RemoteCertifierClient} to a certifier. */
public sealed interface CertifierRequest {
  Protocol<CertifierRequest, CertifierResponse> PROTOCOL =
      new Protocol<>("certifier", CertifierRequest.class, CertifierResponse.class);

  /**
   * The first message of a connection, which is then repeated. It renews the client's locks and is
   * answered with a {@link CertifierResponse.Leadership}.
   */
  record Heartbeat(long clientId) implements CertifierRequest {
    /** Asks only for the answer, and leaves the connection without a client. */
    public static final Heartbeat PROBE = new Heartbeat(0);
  }

  /**
   * Instead of the first heartbeat: the receiver connects to the certifier {@code nodeId}, sends it
   * a {@link Heartbeat#PROBE}, and from then on forwards all messages in both directions.
   */
  record Relay(String nodeId) implements CertifierRequest {}

  /**
   * Ignored unless the receiver leads in {@code term}, which keeps a client's commands in order.
   *
   * @param requestId increases with each new command of a client
   */
  record Submit(long term, long requestId, Command command) implements CertifierRequest {}

  /** The leader answers with its versions, and every other node with its term. */
  record ReadBarrier(long round, long knownVersion, long rowTableMask, List<HeldLock> checkedLocks)
      implements CertifierRequest {
    /** The {@code knownVersion} of a request that only checks locks. */
    public static final long NO_VERSIONS = Long.MAX_VALUE;
  }

  /** The leader may delay the log entry until {@code entryIntervalNanos} after its previous one. */
  record PacedSubmit(Submit submit, long entryIntervalNanos) implements CertifierRequest {}
}
