package io.cutcheck.cli.stored;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "compare",
    description = "Show how failure rates, peaks and seeds differ between two batches.",
    customSynopsis = "cutcheck compare BEFORE AFTER --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck compare 2027-01-04 pr-412 --server http://a:7700")
public final class CompareCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "BEFORE", description = "A batch.")
  private String before;

  @Parameters(index = "1", paramLabel = "AFTER", description = "Another.")
  private String after;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "A stored suite (default: each that either batch was checked against).")
  private String suite;

  @Option(
      names = "--by",
      split = ",",
      paramLabel = "TAG",
      description = "The tags that pair runs (default: seed). Runs without them go by name.")
  private List<String> keys = List.of("seed");

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "How many seeds each list names (default: 20).")
  private int limit = 20;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    if (limit < 1) {
      throw new UsageError("cutcheck: --limit must be 1 or more");
    }
    var further = new LinkedHashSet<String>();
    Map<String, String> old = versions(cluster, before, further);
    Map<String, String> now = versions(cluster, after, further);
    // A batch that was not asked the other's suite then shows its runs as undecided.
    old.forEach(now::putIfAbsent);
    now.forEach(old::putIfAbsent);
    if (old.isEmpty()) {
      throw new UsageError("cutcheck: no run of %s or %s is checked".formatted(before, after));
    }
    for (var version : old.entrySet()) {
      compare(
          BatchVerdicts.find(cluster, before, version.getValue()),
          BatchVerdicts.find(cluster, after, now.get(version.getKey())),
          out);
    }
    for (String version : further) {
      compare(
          BatchVerdicts.find(cluster, before, version),
          BatchVerdicts.find(cluster, after, version),
          out);
    }
  }

  /**
   * By each suite's bare name, the version that it stands for in the batch. Any other is added to
   * {@code further}.
   */
  private Map<String, String> versions(ClusterClient cluster, String batch, Set<String> further)
      throws IOException, InterruptedException {
    var versions = new LinkedHashMap<String, String>();
    for (String version : suite == null ? cluster.suitesOf(batch) : List.of(suite)) {
      if (versions.putIfAbsent(SuiteVersion.bareName(version), version) != null) {
        further.add(version);
      }
    }
    return versions;
  }

  private void compare(BatchVerdicts old, BatchVerdicts now, PrintWriter out)
      throws IOException, InterruptedException {
    List<String> lines = new BatchComparison(old, now, keys, limit).lines();
    out.println("%s (%s) -> %s (%s)".formatted(before, old.version(), after, now.version()));
    for (BatchVerdicts side : List.of(old, now)) {
      if (side.lack().isPresent()) {
        out.println("  " + side.batch().batch() + " is short: " + side.lack().get());
        exitWith(ExitCode.INCOMPLETE);
      }
    }
    lines.forEach(line -> out.println("  " + TextFormat.printable(line).replace('\n', ' ')));
  }
}
