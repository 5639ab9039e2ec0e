package io.cutcheck.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.InputFiles;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.SuiteOptions;
import io.cutcheck.cluster.Node;
import io.cutcheck.cluster.NodeSettings;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.UploadOptions;
import io.cutcheck.cluster.client.UploadResult;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.RunResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * Serves the web page for local runs. It starts a cluster of one node, in this process and a
 * temporary folder, so that it can use the same page as a real cluster.
 */
@Command(
    name = "view",
    description = "Look at runs in a browser: verdicts, diagrams and a query box.",
    customSynopsis = "cutcheck view RUN... [--suite FILE | --query TEXT] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck view examples/leases --suite examples/leases/suite.toml")
public final class ViewCommand implements Callable<Integer> {
  private static final String BATCH = "local";
  private static final String SUITE = "suite";
  private static final int LONGEST_NAME = 100;

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "RUN",
      description = "A folder of logs, or a tar of one.")
  private List<Path> runs;

  @Mixin private SuiteOptions questions;

  @Option(names = "--port", paramLabel = "P", description = "On loopback (default: a free one).")
  private int port;

  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<String> suite = questions.toml();
    Map<String, Path> named = named(runs);
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "error");
    Path data = Files.createTempDirectory("cutcheck-view");
    try {
      int at = port == 0 ? FreePorts.freeBlock(1) : port;
      NodeSettings settings = NodeCommand.alone(data, at, limits);
      try (var node = new Node(settings)) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, data)));
        node.catchUp();
        if (upload(settings.place().url(), named, suite) == 0) {
          return ExitCode.INVALID.number();
        }
        Thread.currentThread().join();
      }
    } finally {
      delete(data);
    }
    return ExitCode.OK.number();
  }

  /** A folder may be called anything, and two may be called the same; a stored run may not. */
  public static Map<String, Path> named(List<Path> runs) {
    Map<String, Path> named = new LinkedHashMap<>();
    for (Path run : runs) {
      String own = InputFiles.run(run).name();
      String stem = own.substring(0, Math.min(own.length(), LONGEST_NAME));
      stem = NameRule.isValid(stem) ? stem : "run-" + stem.replaceAll("[^A-Za-z0-9_.-]", "_");
      String name = stem;
      for (int place = named.size() + 1; named.containsKey(name); place++) {
        name = stem + "@" + place;
      }
      named.put(name, run);
    }
    return named;
  }

  /** Prints the address as soon as it has something to show. Returns how many runs are stored. */
  private int upload(URI url, Map<String, Path> named, Optional<String> toml)
      throws IOException, InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    int stored = 0;
    try (ClusterClient client = new ClusterClient(List.of(url))) {
      if (toml.isPresent()) {
        client.putSuite(SUITE, toml.get());
      }
      var options =
          new UploadOptions(
              toml.isPresent() ? SUITE : null, BATCH, Map.of(), false, ignore.files());
      for (Map.Entry<String, Path> run : named.entrySet()) {
        UploadResult upload = client.upload(run.getKey(), run.getValue(), options);
        if (upload instanceof UploadResult.Rejected rejected
            && RunResult.parse(rejected.report().toString().getBytes(UTF_8))
                instanceof Rejection why) {
          why.problems()
              .forEach(problem -> err.println(TextFormat.printable(run.getKey() + ": " + problem)));
        } else if (stored++ == 0) {
          String place = named.size() == 1 ? "runs/" + run.getKey() : "batches/" + BATCH;
          spec.commandLine().getOut().println(url.resolve("/#/" + place));
          err.println("Open that in a browser. Ctrl-C stops it.");
        }
      }
    }
    return stored;
  }

  private static void stop(Node node, Path data) {
    node.close();
    delete(data);
  }

  private static synchronized void delete(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException _) {
      // It is gone already, or is left to whatever cleans the temporary folder.
    }
  }
}
