package io.cutcheck.cli.options;

import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ReceiptFolder;
import io.cutcheck.cluster.client.ReceiptStore;
import io.cutcheck.cluster.security.Tls;
import io.cutcheck.cluster.security.TokenText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How a client command reaches a cluster. A token is never an argument, which others could see. */
public final class ServerOptions {
  private static final String TOKEN_VARIABLE = "CUTCHECK_TOKEN";

  @Spec private CommandSpec spec;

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

  public List<URI> urls() {
    if (urls.isEmpty()) {
      throw new UsageError("--server needs one or more URLs, such as http://127.0.0.1:7700");
    }
    return urls;
  }

  public ClusterClient connect(List<URI> servers, Duration patience) {
    try {
      return new ClusterClient(servers, token(), tls(), patience, receipts());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null for the system's authorities. */
  public SSLContext tls() throws IOException {
    return authority == null ? null : Tls.trusting(authority);
  }

  private ReceiptStore receipts() {
    Path home = folderIn("HOME").orElse(Path.of(System.getProperty("user.home")));
    Path folder =
        folderIn("XDG_STATE_HOME")
            .orElse(home.resolve(".local/state"))
            .resolve("cutcheck/receipts");
    return new ReceiptFolder(
        folder,
        why ->
            spec.commandLine()
                .getErr()
                .println(
                    "cutcheck: warning: receipts can't be kept in %s (%s), so a later command would not notice if the cluster lost this one's calls. Set XDG_STATE_HOME to a folder that lasts"
                        .formatted(folder, why)));
  }

  private static Optional<Path> folderIn(String variable) {
    return Optional.ofNullable(System.getenv(variable)).map(Path::of).filter(Path::isAbsolute);
  }

  /** Null if there is none. A secret that was made from a file keeps the line's end. */
  public String token() throws IOException {
    String text =
        tokenFile == null
            ? System.getenv(TOKEN_VARIABLE)
            : new String(Files.readAllBytes(tokenFile), StandardCharsets.UTF_8);
    if (text != null && !TokenText.isValid(text.strip())) {
      throw new UsageError(
          "cutcheck: %s does not hold a token alone: %s"
              .formatted(tokenFile == null ? TOKEN_VARIABLE : tokenFile, TokenText.RULE));
    }
    return text == null ? null : text.strip();
  }
}
