package io.cutcheck.cli;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.security.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** How a client command reaches a cluster. A token is never an argument, which others could see. */
final class ServerOptions {
  @Option(
      names = "--server",
      split = ",",
      converter = HttpUrlConverter.class,
      paramLabel = "URL",
      description = "Nodes of the cluster. Give several, to get past one that is down.")
  private List<URI> urls = List.of();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the bearer token. Default: the variable CUTCHECK_TOKEN.")
  private Path tokenFile;

  @Option(
      names = "--cacert",
      paramLabel = "FILE",
      description = "The certificate of the cluster's authority, for https.")
  private Path authority;

  List<URI> urls() {
    if (urls.isEmpty()) {
      throw new UsageError("--server needs one or more URLs, such as http://127.0.0.1:7700");
    }
    return urls;
  }

  ClusterClient connect(List<URI> servers, Duration patience) {
    try {
      String token =
          tokenFile == null ? System.getenv("CUTCHECK_TOKEN") : Files.readString(tokenFile).strip();
      return new ClusterClient(
          servers, token, authority == null ? null : Tls.trusting(authority), patience);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
