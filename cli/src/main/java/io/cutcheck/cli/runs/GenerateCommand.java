package io.cutcheck.cli.runs;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.OutputFolder;
import io.cutcheck.convert.Conversions;
import io.cutcheck.generate.Damage;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import io.cutcheck.trace.RejectedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "generate",
    description = "Write a seeded run, its suite.toml, and its planted truth as expected.json.",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck generate --seed 7 --processes 512 --events 2000000 --out r7",
      "  cutcheck generate --shape sharded --processes 64 --events 100000 --out s1",
      "  cutcheck generate --shape hot --cuts 1000000000 --processes 8 --out hard",
      "  cutcheck generate --broken causal_cycle --out bad.tar"
    })
public final class GenerateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Decides the traffic, and what is planted. Default: 1.")
  private long seed = 1;

  @Option(names = "--processes", paramLabel = "N", description = "Default: 16.")
  private int processes = 16;

  @Option(names = "--events", paramLabel = "E", description = "Default: 10000.")
  private int events = 10_000;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, or a file that ends in .tar.")
  private Path out;

  @Option(
      names = "--shape",
      description =
          "payments (the default); sharded, with timed leases and transactions in maps; the"
              + " extremes lopsided, chain, silent and flood; or hot, which has 90%% of its cuts in"
              + " one region and needs a search. Or a service: the lock services ordered,"
              + " unacknowledged, wait_die, footman, unordered and pigeons; the stores primary,"
              + " quorum and clients_only; or transactions.")
  private Shape shape = Shape.PAYMENTS;

  @Option(
      names = "--cuts",
      paramLabel = "C",
      description = "About how many cuts a hot run has; the exact number is printed.")
  private Long cuts;

  // Gains a test that a search misses no cut (not measured). Off because a search may then stop
  // early, so it no longer times the whole space. Turn it on to test coverage. See
  // journal/planted-truth.md.
  @Option(
      names = "--needle",
      description = "Make a hot run's queries hold, at one cut; or plant a bug in a service.")
  private boolean needle;

  @Option(
      names = "--keys",
      paramLabel = "K",
      description = "How many keys a service has. Default: 10000.")
  private Integer keys;

  @Option(
      names = "--broken",
      paramLabel = "CODE",
      description = "Damage the logs, so that they are rejected with this code.")
  private Damage damage;

  @Option(
      names = "--zstd",
      negatable = true,
      description = "Compress the logs. Default: above 100000 events.")
  private Boolean compress;

  @Option(
      names = "--encoding",
      paramLabel = "jsonl|columns",
      description = "How the logs are written. Default: jsonl.")
  private ConvertCommand.Encoding encoding = ConvertCommand.Encoding.JSONL;

  @Override
  public Integer call() throws IOException, RejectedRun {
    if (shape != Shape.HOT && (needle && !shape.isService() || cuts != null)) {
      throw new UsageError("--cuts and --needle go with --shape hot; --needle also with a service");
    }
    if (keys != null && !shape.isService()) {
      throw new UsageError("--keys goes with a service, such as --shape primary");
    }
    boolean asColumns = encoding == ConvertCommand.Encoding.COLUMNS;
    if (asColumns && damage != null) {
      throw new UsageError("--broken goes with --encoding jsonl");
    }
    boolean asTar = out.toString().endsWith(".tar");
    if (!asTar) {
      OutputFolder.requireEmpty(out);
    }
    GeneratedRun run;
    try {
      run = Generator.generate(recipe());
    } catch (IllegalArgumentException e) {
      throw new UsageError("generate: " + e.getMessage());
    }
    if (asColumns) {
      run =
          new GeneratedRun(
              run.recipe(), Conversions.toColumns(run.logs()), run.queries(), run.cuts());
    }
    Path written = asTar ? run.writeTar(out) : run.writeTo(out);
    spec.commandLine().getErr().printf("%s: %d processes, %d events%n", written, processes, events);
    run.cuts().ifPresent(spec.commandLine().getOut()::println);
    return ExitCode.OK.number();
  }

  private Recipe recipe() {
    Recipe usual = Recipe.of(seed, processes, events);
    return new Recipe(
        seed,
        processes,
        events,
        shape,
        compress == null ? usual.compress() : compress,
        cuts == null ? usual.cuts() : cuts,
        needle,
        keys == null ? usual.keys() : keys,
        Optional.ofNullable(damage));
  }
}
