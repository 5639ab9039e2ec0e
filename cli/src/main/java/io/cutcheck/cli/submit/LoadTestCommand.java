package io.cutcheck.cli.submit;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cluster.night.NightDriver;
import io.cutcheck.cluster.night.NightPlan;
import io.cutcheck.cluster.night.NightRecord;
import io.cutcheck.cluster.night.RunCache;
import io.cutcheck.cluster.night.UploadPacing;
import io.cutcheck.generate.Shape;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "load-test",
    description =
        "Load a cluster with a night of generated runs, and compare every verdict with the planted"
            + " truth.",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck load-test --server http://127.0.0.1:7700 --seed 3 --runs 200",
      "On each of 50 machines, and then on one:",
      "  cutcheck load-test --runs 20000 --full-size --share 7/50 --dir runs --prepare",
      "  cutcheck load-test --runs 20000 --full-size --share 7/50 --dir runs \\",
      "    --server $URLS --start-at 1799020800 --json > share7.json",
      "  cutcheck load-test --merge share*.json"
    })
public final class LoadTestCommand implements Callable<Integer> {
  private static final Pattern SHARE = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  @Spec private CommandSpec spec;
  @Mixin private ServerOptions servers;

  @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
  private long seed = 1;

  @Option(names = "--runs", paramLabel = "N", description = "In the whole night. Default: 200.")
  private int runs = 200;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Of a full-size run. Default: 512.")
  private int processes = 512;

  @Option(
      names = "--events",
      paramLabel = "E",
      description = "Of a full-size run. Default: 2000000.")
  private int events = 2_000_000;

  @Option(
      names = "--shape",
      description =
          "payments (the default), or sharded, whose suite is about keys, history and time.")
  private Shape shape = Shape.PAYMENTS;

  // Gains the heaviest night (not measured as a gain). Off because the usual night has one
  // full-size run in 16. Turn it on to size a cluster for the worst case. See journal/scale.md for
  // the nights that were run.
  @Option(names = "--full-size", description = "Make every run full size, not one in 16.")
  private boolean fullSize;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      description = "Also starts each run's name. Default: night-SEED, or sharded-SEED.")
  private String batch;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description = "Drive only share I of N, from 1/N to N/N.")
  private String share = "1/1";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep the generated runs here, and use those that are here already.")
  private Path dir;

  @Option(names = "--prepare", description = "Only generate the runs, into --dir.")
  private boolean prepareOnly;

  // Saves the disk for a whole night's runs (not measured). Off because generating then slows the
  // night that is being timed. Turn it on if they don't fit. journal/scale.md chose to generate
  // ahead.
  @Option(
      names = "--stream",
      description =
          "Generate each run when it is due, not all ahead: saves disk, but slows the night.")
  private boolean stream;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Upload nothing before then.")
  private long startAt;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Runs a second, for all shares together. Default: as fast as they are decided.")
  private double rate;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description =
          "The most runs that this share has open. Default: its part of two a core, or 512 with"
              + " --rate.")
  private int parallel;

  // Gains a test of one hot node. Off because the usual night spreads its uploads. Give it to see
  // what one address in every client costs. journal/hot-node.md has the measurements.
  @Option(
      names = "--skew",
      paramLabel = "PART",
      description = "Send this part of the uploads, such as 0.8, to the first server.")
  private double skew;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for one run, or for a silent cluster. Default: 600.")
  private int timeoutSeconds = 600;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cluster's cores. Default: what its nodes report.")
  private int cores;

  @Option(names = "--json", description = "Print the record, with every run, which --merge reads.")
  private boolean json;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Only add up the records of a night's shares.")
  private List<Path> shares;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try {
      if (prepareOnly) {
        if (dir == null) {
          throw new UsageError("--prepare needs --dir");
        }
        NightDriver.prepare(plan(), RunCache.keptIn(dir));
        return ExitCode.OK.number();
      }
      NightRecord record = shares == null ? drive() : merge();
      PrintWriter out = spec.commandLine().getOut();
      if (json) {
        out.println(record.toJson());
      }
      LoadTestSummary.print(record, json ? spec.commandLine().getErr() : out);
      return LoadTestSummary.exitCode(record).number();
    } catch (IllegalArgumentException e) {
      throw new UsageError("load-test: " + e.getMessage());
    }
  }

  private NightPlan plan() {
    Matcher parts = SHARE.matcher(share);
    if (!parts.matches()) {
      throw new UsageError("--share is written like 3/10, not " + share);
    }
    return new NightPlan(
        batch != null ? batch : (shape == Shape.SHARDED ? "sharded-" : "night-") + seed,
        seed,
        runs,
        processes,
        events,
        shape,
        fullSize,
        Integer.parseInt(parts.group(1)),
        Integer.parseInt(parts.group(2)));
  }

  private NightRecord drive() throws IOException, InterruptedException, ExecutionException {
    NightPlan plan = plan();
    UploadPacing pace =
        new UploadPacing(
            Instant.ofEpochSecond(startAt),
            rate,
            parallel,
            skew,
            Duration.ofSeconds(timeoutSeconds));
    PrintWriter err = spec.commandLine().getErr();
    try (RunCache cache = dir == null ? RunCache.temporary() : RunCache.keptIn(dir);
        NightDriver night = new NightDriver(plan, pace, cache, servers.urls(), servers::connect)) {
      int clusterCores = cores > 0 ? cores : night.clusterCores();
      if (!stream) {
        err.println("generating the runs");
        NightDriver.prepare(plan, cache);
      }
      if (startAt > 0 && Instant.now().isAfter(pace.start())) {
        err.println("warning: this share starts late, as --start-at has passed");
      }
      err.println("uploading");
      return night.drive(clusterCores, run -> LoadTestSummary.printTrouble(run, err));
    }
  }

  private NightRecord merge() throws IOException {
    List<NightRecord> records = new ArrayList<>();
    for (Path file : shares) {
      records.add(NightRecord.parse(Files.readString(file)));
    }
    return NightRecord.merge(records);
  }
}
