package io.cutcheck.cli;

import io.cutcheck.cli.output.TerminalColors;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.local.LocalCluster;
import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Demonstrates checking on a small cluster, by running the commands that a user would type. */
@Command(name = "demo", description = "Find a planted violation, on a three-node cluster.")
final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int PROCESSES = 16;
  private static final int EVENTS = 10_000;
  private static final String VIOLATED = "split_outcome";
  private static final Set<String> ASKED =
      Set.of("two_lease_holders", VIOLATED, "money_not_conserved");

  @Spec private CommandSpec spec;

  // Saves starting a cluster (not measured). Off because the demo is there to show one. Turn it on
  // where ports or memory are short. No journal entry covers it.
  @Option(names = "--local", description = "Check in this process, with no cluster.")
  private boolean local;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The nodes serve HTTP on P to P+2 (default: free ports).")
  private Integer port;

  @Option(
      names = "--keeper-port",
      paramLabel = "K",
      description = "Their ZooKeeper servers take K to K+11 (default: free ports).")
  private Integer keeperPort;

  @Override
  public Integer call() throws IOException {
    Path folder = Files.createTempDirectory("cutcheck-demo");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(folder)));
    try {
      // The demo goes as expected when the verdicts don't.
      return (show(folder) == ExitCode.UNEXPECTED.number() ? ExitCode.OK : ExitCode.FAILED)
          .number();
    } finally {
      remove(folder);
    }
  }

  private int show(Path folder) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        """
        A simulated payment store of %d processes has logged %s events. Two things in
        them look risky, though nothing went wrong as the run happened to go:
        - Leases pass between replicas by the clock, with no message. That is safe if
          each successor waits longer than the clocks can differ, which is 10 ms.
        - One shard aborts a transaction on a timeout, and corrects that just before
          the other shard commits it. That is safe only if the other had to wait.
        """,
        PROCESSES, TextFormat.number(EVENTS));
    Path run = plantedRun().writeTo(folder.resolve("payments"));
    Path suite = run.resolve("suite.toml");
    int exit = local ? type("check", run, "--suite", suite) : submit(folder, run, suite);
    out.println("\nNext: docs/tutorial.md goes from your first log to your first witness.");
    return exit;
  }

  private int submit(Path folder, Path run, Path suite) throws IOException {
    Path cluster = folder.resolve("cluster");
    var up = new ArrayList<Object>(List.of("cluster", "up", "--nodes", NODES, "--dir", cluster));
    up.addAll(List.of("--port", port == null ? FreePorts.freeBlock(NODES) : port));
    if (keeperPort != null) {
      up.addAll(List.of("--keeper-port", keeperPort));
    }
    if (type(up.toArray()) != 0) {
      return ExitCode.FAILED.number();
    }
    String servers =
        LocalCluster.read(cluster).urls().stream()
            .map(URI::toString)
            .collect(Collectors.joining(","));
    int exit = type("submit", run, "--server", servers, "--suite", suite, "--wait");
    type("cluster", "down", "--dir", cluster);
    return exit;
  }

  /** The first seed in which, of the three questions asked, only the one is violated. */
  private static GeneratedRun plantedRun() {
    return LongStream.iterate(1, seed -> seed + 1)
        .mapToObj(
            seed -> Generator.generate(Recipe.of(seed, PROCESSES, EVENTS).shaped(Shape.SHARDED)))
        .map(run -> new GeneratedRun(run.recipe(), run.logs(), asked(run), OptionalLong.empty()))
        .filter(run -> run.queries().stream().allMatch(DemoCommand::isAsPlanned))
        .findFirst()
        .orElseThrow();
  }

  private static List<GeneratedQuery> asked(GeneratedRun run) {
    return run.queries().stream().filter(query -> ASKED.contains(query.name())).toList();
  }

  private static boolean isAsPlanned(GeneratedQuery query) {
    return (query.held() != query.heldWhenHealthy()) == query.name().equals(VIOLATED);
  }

  /** Shows a command, and runs it. */
  private int type(Object... words) {
    String[] arguments = Stream.of(words).map(Object::toString).toArray(String[]::new);
    PrintWriter out = spec.commandLine().getOut();
    out.println(
        "\n"
            + TerminalColors.ofStandardOutput()
                .strong("$ cutcheck " + String.join(" ", arguments)));
    return Main.run(out, spec.commandLine().getErr(), arguments);
  }

  /** Leaves no node running and no file behind, even if the demo is interrupted. */
  private synchronized void remove(Path folder) {
    try {
      Path cluster = folder.resolve("cluster");
      if (LocalCluster.existsIn(cluster)) {
        LocalCluster.read(cluster).down();
      }
      if (Files.exists(folder)) {
        try (Stream<Path> files = Files.walk(folder)) {
          for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(file);
          }
        }
      }
    } catch (IOException | InterruptedException e) {
      spec.commandLine().getErr().println("cutcheck: could not clean up " + folder + ": " + e);
    }
  }
}
