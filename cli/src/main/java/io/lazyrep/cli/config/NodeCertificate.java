package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.transport.TlsFiles;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.SignatureException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The certificate of a node, which its peers are known to accept. */
public record NodeCertificate(SslContext serverContext, Instant expiry) {
  /**
   * Loads the files of {@code node}, and tests them with the handshake of a peer, in memory. A
   * mistake would otherwise appear only in the logs of other machines.
   */
  public static NodeCertificate load(TlsFiles files, NodeConfig node) {
    TextFiles.requirePrivate(files.getKey(node.id()));
    SslContext serverContext = files.createServerContext(node.id());
    EmbeddedChannel server = new EmbeddedChannel();
    EmbeddedChannel client = new EmbeddedChannel();
    SslHandler verifier =
        files.createClientContext().newHandler(client.alloc(), node.host(), node.port());
    try {
      server.pipeline().addLast(serverContext.newHandler(server.alloc()));
      client.pipeline().addLast(verifier);
      while (!client.outboundMessages().isEmpty() && !verifier.handshakeFuture().isDone()) {
        forwardRecords(client, server);
        forwardRecords(server, client);
      }
      X509Certificate certificate =
          (X509Certificate) verifier.engine().getSession().getPeerCertificates()[0];
      return new NodeCertificate(serverContext, certificate.getNotAfter().toInstant());
    } catch (RuntimeException | SSLPeerUnverifiedException failure) {
      throw new CommandException(
          ("%s cannot be used by %s on host %s: %s. Copy this node's own certificate and key, or"
                  + " delete the certificate and run 'lazyrep certificates'")
              .formatted(
                  files.getCertificate(node.id()),
                  node.id(),
                  node.host(),
                  describeFailure(files, node, failure)),
          failure);
    } finally {
      client.releaseOutbound();
      server.releaseOutbound();
    }
  }

  private static void forwardRecords(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.<Object>readOutbound());
    }
  }

  private static String describeFailure(TlsFiles files, NodeConfig node, Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String message = String.valueOf(cause.getMessage());
    if (cause instanceof CertificateExpiredException
        || cause instanceof CertificateNotYetValidException) {
      return "it is not valid at " + Instant.now() + " (" + message + ")";
    } else if (cause instanceof CertPathBuilderException
        || cause instanceof CertPathValidatorException
        || cause instanceof SignatureException) {
      return "it is not signed by " + files.getAuthorityCertificate() + " (" + message + ")";
    } else if (cause instanceof CertificateException) {
      return "it was issued for another host (" + message + ")";
    }
    return "it does not work with the key " + files.getKey(node.id()) + " (" + message + ")";
  }
}
