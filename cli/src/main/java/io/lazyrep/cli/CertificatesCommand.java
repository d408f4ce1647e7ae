package io.lazyrep.cli;

import io.lazyrep.cli.config.Certificates;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "certificates",
    description =
        "Creates the missing TLS certificates of a cluster in its tls.directory, and a certificate authority if there is none.")
final class CertificatesCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file.")
  private Path configFile = Path.of("");

  @Option(
      names = "--client-name",
      paramLabel = "HOST",
      description =
          "A further name or address by which clients reach the dispatchers, such as a load balancer's.")
  private List<String> clientNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = ConfigReader.read(configFile);
    TlsFiles files =
        TlsFiles.find(cluster)
            .orElseThrow(
                () ->
                    new CommandException(
                        "add tls.directory = \"tls\" under [settings] in " + configFile));
    List<Path> written = Certificates.createMissing(cluster, files, clientNames);
    written.forEach(file -> System.out.println("wrote " + file));
    if (written.isEmpty()) {
      System.out.println("Every node has a certificate. To replace one, delete it first.");
    }
    return 0;
  }
}
