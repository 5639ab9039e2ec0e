package io.cutcheck.cli.server;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.DurationConverter;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.StepCountConverter;
import io.cutcheck.cluster.HeapWatchdog;
import io.cutcheck.cluster.Node;
import io.cutcheck.cluster.NodeSettings;
import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.coordination.UnresolvedKeepers;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.WrongStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one node of a cluster, until it is stopped.",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck node --data /var/lib/cutcheck --copies 1",
      "  cutcheck node --data /var/lib/cutcheck --host a.example \\",
      "    --credentials secrets/ --keepers a.example,b.example,c.example",
      "",
      "A new cluster of several nodes serves once `cutcheck cluster init` has founded it."
    })
public final class NodeCommand implements Callable<Integer> {
  private static final String DEFAULT = " (default: ${DEFAULT-VALUE}).";

  private static final int KEEPER_PORTS = 4;
  private static final long MOST_REPAIR_MIB = 100_000;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "The node's folder.")
  private Path data;

  @Option(names = "--port", paramLabel = "P", description = "The HTTP port" + DEFAULT)
  private int port = 7700;

  @Mixin private CoordinationFlags coordination;

  @Mixin private CheckingOptions checking;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "Copies of each run; a majority must have it to acknowledge" + DEFAULT)
  private int copies = 3;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      defaultValue = "14d",
      converter = DurationConverter.class,
      description = "How long runs are kept" + DEFAULT)
  private Duration retention;

  // Gains most of the disk where few runs fail. Off because a run that is gone can't be asked a new
  // question. Turn it on, on every node, for a farm. See journal/large-batches.md.
  @Option(
      names = "--retention-passed",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "A shorter time for runs that passed with no warning. Their counts stay.")
  private Duration passedRetention;

  @Option(
      names = "--repair-after",
      paramLabel = "TIME",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "How long a node may be gone before its copies are made anew" + DEFAULT)
  private Duration repairAfter;

  @Option(
      names = "--repair-rate",
      paramLabel = "MIB",
      description =
          "What a busy node sends and receives a second, for each core, to restore copies"
              + DEFAULT)
  private long repairMib = 12;

  @Option(
      names = "--disk-reserve",
      paramLabel = "MIB",
      description = "Disk space that uploads leave free (default: a tenth, at most 1024).")
  private long reserveMib = -1;

  @Option(
      names = "--query-space",
      paramLabel = "MIB",
      description =
          "Room in the catalog for the ad-hoc queries of all runs, and disk that their checkpoints"
              + " may take, as may those of suites. The suites' texts may take as much again, and"
              + " at least 256 MiB"
              + DEFAULT)
  private long querySpaceMib = 256;

  // Gains a bound on how long one query holds a core (not measured). Off because no limit suits
  // every suite. Give it if clients ask endless queries. See
  // journal/bugs/protected-query-holds-off-uploads.md.
  @Option(
      names = "--max-budget",
      paramLabel = "STEPS",
      converter = StepCountConverter.class,
      description = "Refuse suites and queries with a larger budget (default: no limit).")
  private long maxBudget = Long.MAX_VALUE;

  // Lets a node without credentials be reached under another name (not measured). Off because a web
  // page under such a name could then call the node. Give it for a proxy or an alias of your own.
  // See journal/bugs/page-on-another-port-passes.md.
  @Option(
      names = "--allow-host",
      split = ",",
      paramLabel = "NAME",
      description =
          "Further names by which clients reach a node that has no credentials. Write NAME:PORT for"
              + " a proxy that is not at port 80 or 443.")
  private List<String> allowedHosts = List.of();

  // Gains a check of what clients can't see: it caught a planted early acknowledgement in five
  // uploads, where 306 had looked right from outside. Off because the log and its memory only grow.
  // Give it in tests, to every node. See journal/real-systems.md.
  @Option(
      names = "--protocol-log",
      paramLabel = "DIR",
      description = "For tests: log the node's protocol here, to be checked by cutcheck itself.")
  private Optional<Path> protocolLog = Optional.empty();

  @Mixin private S3Options s3;

  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeSettings settings = settings();
    FatalErrors.arm();
    endIfKeeperAfterAll(coordination.unresolvedKeepers(settings.place()));
    try (var node = new Node(settings)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node)));
      HeapWatchdog.start(node::works);
      node.catchUp();
      Thread.currentThread().join();
    } catch (WrongStore e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
    return ExitCode.OK.number();
  }

  /** Only a start makes a keeper. */
  private static void endIfKeeperAfterAll(UnresolvedKeepers keepers) {
    Thread.ofPlatform()
        .name("looking up the keepers")
        .daemon()
        .start(
            () -> {
              try {
                keepers
                    .awaitOwn()
                    .map(own -> "the keeper " + own + " is this node, but did not resolve at first")
                    .map(IllegalStateException::new)
                    .ifPresent(why -> FatalErrors.lost(Thread.currentThread(), why));
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }

  private static void stop(Node node) {
    try (node) {
      node.handOver();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The settings of a node that is a whole cluster, on loopback. */
  static NodeSettings alone(Path data, int port, LimitOptions limits) throws IOException {
    NodeCommand command = new NodeCommand();
    command.port = port;
    command.copies = 1;
    String keeperPort = "" + FreePorts.freeBlock(KEEPER_PORTS);
    CommandLine.populateCommand(command, "--data=" + data, "--keeper-port", keeperPort);
    command.limits = limits;
    return command.settings();
  }

  private NodeSettings settings() throws IOException {
    try {
      checking.prepareProcess();
      // RocksDB gets its paths in the JVM's modified UTF-8, which spells these otherwise.
      if (!data.toAbsolutePath().toString().codePoints().allMatch(Character::isBmpCodePoint)) {
        throw new IllegalArgumentException(
            "the catalog's database can't open a path with a character beyond U+FFFF, such as an"
                + " emoji: give --data another folder, or a link to "
                + data.toAbsolutePath());
      }
      CoordinationOptions place = coordination.resolve(data, port);
      if (place.id().contains("/") || place.id().contains(",") || place.id().startsWith(".")) {
        NameRule.require(place.id());
      }
      if (copies > 1 && s3.settings().store().isEmpty()) {
        CoordinationFlags.requireKnownMachine(place);
      }
      if (repairMib < 1 || repairMib > MOST_REPAIR_MIB) {
        throw new IllegalArgumentException("--repair-rate must be from 1 to " + MOST_REPAIR_MIB);
      }
      protocolLog.ifPresent(folder -> ProtocolLog.start(folder, place.id()));
      return new NodeSettings(
          data,
          place,
          allowedHosts,
          new StoreSettings(
              copies,
              retention,
              passedRetention == null ? retention : passedRetention,
              repairAfter,
              reserveMib << 20),
          checking.cores() * repairMib << 20,
          s3.settings(),
          new CheckingSettings(
              checking.cores(),
              checking.memoryBytes(),
              querySpaceMib << 20,
              maxBudget,
              limits.limits(),
              checking.options()),
          checking.search());
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
  }
}
