package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import org.jspecify.annotations.Nullable;

/**
 * Forwards one client's connection to a certifier that the client cannot reach. It buffers at most
 * the client's unanswered requests, because the client closes a connection that stays silent.
 */
final class RelaySession implements LinkHandler<CertifierResponse, CertifierRequest> {
  private final Link<CertifierResponse> clientLink;
  private final Cancellable connection;
  private @Nullable Link<CertifierRequest> targetLink;

  RelaySession(Reactor reactor, Link<CertifierResponse> clientLink, String targetId) {
    this.clientLink = clientLink;
    connection = reactor.connect(CertifierRequest.PROTOCOL, targetId, this);
  }

  /** The client sends nothing until the target has answered the probe. */
  void forwardRequest(CertifierRequest request) {
    if (targetLink != null) {
      targetLink.send(request);
    }
  }

  void close() {
    connection.cancel();
  }

  @Override
  public void onOpen(Link<CertifierRequest> link) {
    targetLink = link;
    link.send(CertifierRequest.Heartbeat.PROBE);
  }

  @Override
  public void onMessage(Link<CertifierRequest> link, CertifierResponse response) {
    clientLink.send(response);
  }

  /** Messages may be lost, which the client learns from the end of its own connection. */
  @Override
  public void onClose(Link<CertifierRequest> link) {
    close();
    clientLink.close();
  }
}
