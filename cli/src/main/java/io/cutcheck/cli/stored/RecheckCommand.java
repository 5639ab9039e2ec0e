package io.cutcheck.cli.stored;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cli.options.SuiteFile;
import io.cutcheck.cli.options.SuiteOverrideOptions;
import io.cutcheck.cli.output.GateAnswer;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.GateClient;
import io.cutcheck.cluster.gate.BatchService.Listed;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recheck",
    description = "Ask a suite of the stored runs of many batches.",
    customSynopsis = "cutcheck recheck [BATCH...] --suite FILE --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck recheck '2027-01-*' --suite new.toml --wait --server http://a:7700")
public final class RecheckCommand extends ClientCommand {
  @Mixin private BatchChoice batches;

  @Option(
      names = "--suite",
      required = true,
      paramLabel = "FILE",
      description = "A TOML file of queries. It is stored as submit stores it.")
  private Path file;

  @Mixin private SuiteOverrideOptions options;

  // Gains each batch's counts and an exit code (not measured). Off, as in submit, because months of
  // runs may take hours. Turn it on wherever the exit code gates something. See journal/teams.md.
  @Option(names = "--wait", description = "Print each batch's counts, and exit as check does.")
  private boolean await;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    SuiteFile asked = SuiteFile.read(file, options.overrides());
    List<String> names = batches.among(cluster).stream().map(Listed::name).toList();
    String suite = asked.store(cluster, file, options.anyGiven());
    err().println("cutcheck: the suite is stored under the name \"" + suite + "\"");
    for (String batch : names) {
      int runs = cluster.checkBatch(batch, suite, options.anyGiven()).path("runs").asInt();
      err().println("cutcheck: asked " + TextFormat.count(runs, "run") + " of " + batch);
    }
    for (String batch : await ? names : List.<String>of()) {
      var client = new GateClient(cluster, batch);
      client.awaitVerdicts(suite);
      report(new GateAnswer(client.read(suite, GateClient.Reference.NONE)), out);
    }
  }

  /** No failure is excused, and no night is recorded. */
  private void report(GateAnswer answer, PrintWriter out) {
    JsonNode digest = answer.digest();
    out.println(
        "%s: %s, %s failed, %s rejected, undecided or warned, %s passed"
            .formatted(
                digest.path("batch").asText(),
                TextFormat.count(digest.path("runs").asInt(), "run"),
                TextFormat.number(digest.path("failed").asInt()),
                TextFormat.number(
                    digest.path("doubtful").asLong() + digest.path("running").asLong()),
                TextFormat.number(digest.path("passed").asInt())));
    answer.shortfall().ifPresent(why -> out.println("  " + why));
    answer
        .unreached()
        .forEach(it -> out.println(TextFormat.printable("  " + it + " held in no run")));
    exitWith(ExitCode.numbered(answer.stateWithoutGate().exit()));
  }
}
