package io.cutcheck.cli.server;

import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.HttpUrlConverter;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cluster.HeapWatchdog;
import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.s3.S3Service;
import io.cutcheck.cluster.worker.Worker;
import io.cutcheck.cluster.worker.WorkerSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "worker",
    description =
        "Check a cluster's runs, until it is stopped. It keeps nothing, opens no port, and may be"
            + " killed at any moment.",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = {
      "  cutcheck worker --server https://a.example:7700,https://b.example:7700 \\",
      "    --cacert ca.pem --token-file worker.token"
    })
public final class WorkerCommand implements Callable<Integer> {
  private static final int MOST_HOST_CHARACTERS = 64;

  @Mixin private ServerOptions server;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "What the cluster calls it. No two may share one (default: the host and a random"
              + " number).")
  private String name;

  @Mixin private CheckingOptions checking;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description =
          "A folder of its own, for the runs that it is checking (default: a temporary one).")
  private Path scratch;

  // Saves the nodes all reading of logs (not measured). Off because the worker then needs the right
  // to read the bucket. Give it where the nodes have --store. See journal/one-queue.md.
  @Option(
      names = "--store",
      paramLabel = "s3://BUCKET[/PREFIX]",
      description = "The nodes' --store, to read logs straight from there.")
  private Optional<String> store = Optional.empty();

  @Option(
      names = "--store-endpoint",
      converter = HttpUrlConverter.class,
      paramLabel = "URL",
      description = "The service that has that bucket, if it is not AWS.")
  private Optional<URI> endpoint = Optional.empty();

  // Without it the nodes' logs lack the units of the searches that a worker has led. Off because
  // the log and its memory only grow. Give it wherever the nodes have it.
  @Option(
      names = "--protocol-log",
      paramLabel = "DIR",
      description = "For tests: log the worker's protocol here, beside the nodes'.")
  private Optional<Path> protocolLog = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkerSettings settings = settings();
    protocolLog.ifPresent(folder -> ProtocolLog.start(folder, settings.name()));
    FatalErrors.arm();
    try (var worker = new Worker(settings)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(worker, settings.scratch())));
      HeapWatchdog.start(worker::isInTouch);
      throw new IOException(worker.awaitRefusal());
    }
  }

  private void stop(Worker worker, Path folder) {
    try (worker) {
      worker.handOver();
      if (scratch == null) {
        PathUtils.deleteDirectory(folder);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(WorkerCommand.class)
          .warn("can't remove {}: {}", folder, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private WorkerSettings settings() throws IOException {
    try {
      checking.prepareProcess();
      return new WorkerSettings(
          name == null ? usualName() : name,
          server.urls(),
          server.token(),
          server.tls(),
          scratch == null ? Files.createTempDirectory("cutcheck-worker-") : scratch,
          store.isEmpty()
              ? Optional.empty()
              : Optional.of(new S3Service(endpoint).open(S3Location.parse(store.get()))),
          checking.cores(),
          checking.memoryBytes(),
          checking.options(),
          checking.search());
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
  }

  /** Looking the host up could take long, and the name is only for people. */
  private static String usualName() {
    String host =
        Objects.toString(System.getenv("HOSTNAME"), "")
            .replaceAll("[^A-Za-z0-9]+", "-")
            .replaceFirst("^-", "");
    return ("%." + MOST_HOST_CHARACTERS + "s-%08x")
        .formatted(host.isEmpty() ? "host" : host, new SecureRandom().nextInt());
  }
}
