package io.lazyrep.transport;

import io.lazyrep.core.config.ClusterConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * The PEM files of a cluster that uses TLS.
 *
 * <p>TLS authenticates the accepting node by its host. The connecting side authenticates inside the
 * encrypted connection, with the cluster secret or a SQL password, and so needs no certificate.
 */
public record TlsFiles(Path directory) {
  private static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");

  /** Returns nothing if {@code cluster} does not use TLS. */
  public static Optional<TlsFiles> find(ClusterConfig cluster) {
    String directory = cluster.get(TlsSettings.DIRECTORY);
    return directory.isEmpty() ? Optional.empty() : Optional.of(new TlsFiles(Path.of(directory)));
  }

  public Path getAuthorityCertificate() {
    return directory.resolve("ca.crt");
  }

  /** Needed only to issue certificates. */
  public Path getAuthorityKey() {
    return directory.resolve("ca.key");
  }

  public Path getCertificate(String nodeId) {
    return directory.resolve(nodeId + ".crt");
  }

  public Path getKey(String nodeId) {
    return directory.resolve(nodeId + ".key");
  }

  /** Throws UncheckedIOException, with the path, if a file is missing or invalid. */
  public SslContext createServerContext(String nodeId) {
    return build(
        getCertificate(nodeId) + " and " + getKey(nodeId),
        () ->
            SslContextBuilder.forServer(getCertificate(nodeId).toFile(), getKey(nodeId).toFile()));
  }

  /** Trusts only the authority's certificates for the host that is connected to. */
  public SslContext createClientContext() {
    return build(
        getAuthorityCertificate().toString(),
        () ->
            SslContextBuilder.forClient()
                .trustManager(getAuthorityCertificate().toFile())
                .endpointIdentificationAlgorithm("HTTPS"));
  }

  private static SslContext build(String paths, Supplier<SslContextBuilder> loader) {
    try {
      return loader.get().protocols(PROTOCOLS).build();
    } catch (SSLException | IllegalArgumentException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new UncheckedIOException(
          "cannot load " + paths + " (see 'lazyrep certificates'): " + cause.getMessage(),
          new IOException(exception));
    }
  }
}
