package io.cutcheck.cli.stored;

import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cli.output.TableFormat;
import io.cutcheck.cli.output.TerminalText;
import io.cutcheck.cli.stored.VerdictRow.Standing;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.gate.BatchService.Listed;
import io.cutcheck.cluster.gate.batch.VerdictPage;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Print a row for each batch, run and question, as CSV or JSON Lines.",
    customSynopsis = "cutcheck export [BATCH...] --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck export --line main --server http://a:7700 > nights.csv")
public final class ExportCommand extends ClientCommand {
  private static final List<String> COLUMNS =
      List.of(
          "batch created line base suite version run tags question owner expect status outcome value doubted detail"
              .split(" "));

  /** Stands for the run and the question in a batch's own row. */
  private static final String ALL = "(all)";

  private record Part(Listed batch, BatchVerdicts verdicts, String suite) {}

  @Mixin private BatchChoice batches;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "A stored suite (default: each version that a batch was checked against).")
  private String suite;

  @Option(names = "--json", description = "Print one JSON object a line, and not CSV.")
  private boolean json;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    var parts = new ArrayList<Part>();
    for (Listed batch : batches.among(cluster)) {
      List<String> suites = suite == null ? cluster.suitesOf(batch.name()) : List.of(suite);
      for (String name : suites.isEmpty() ? Collections.<String>singletonList(null) : suites) {
        String bare = name == null ? null : SuiteVersion.bareName(name);
        parts.add(new Part(batch, BatchVerdicts.find(cluster, batch.name(), name), bare));
      }
    }
    TableFormat format = json ? TableFormat.JSONL : TableFormat.CSV;
    out.print(format.header(COLUMNS));
    // DuckDB guesses types from the first rows, and fails where a name like 17 or 2027-01-04 has
    // misled it. So these come first: they have every batch's name, and a run that is no number.
    parts.forEach(
        part ->
            out.print(TerminalText.of(format.row(COLUMNS, values(part, ownRow(part.verdicts))))));
    for (Part part : parts) {
      part.verdicts.read(row -> out.print(TerminalText.of(format.row(COLUMNS, values(part, row)))));
      if (out.checkError()) {
        throw new IOException("could not write all rows");
      }
    }
  }

  private static VerdictRow ownRow(BatchVerdicts batch) {
    return batch
        .lack()
        .map(
            why ->
                new VerdictRow(ALL, Map.of(), null, "short", Standing.UNDECIDED, null, false, why))
        .orElseGet(() -> new VerdictRow(ALL, Map.of(), null, "whole", null, null, false, null));
  }

  private static List<Object> values(Part part, VerdictRow row) {
    VerdictPage.Heading question = row.question();
    return Arrays.asList(
        part.batch.name(),
        part.batch.created(),
        part.batch.line(),
        part.batch.base(),
        part.suite,
        part.verdicts.version(),
        row.run(),
        // As text in JSON Lines too, since DuckDB refuses an object's key that the first rows lack.
        HttpJson.MAPPER.getNodeFactory().pojoNode(row.tags()).toString(),
        question == null ? ALL : question.name(),
        question == null || question.owner().isEmpty() ? null : question.owner(),
        question == null ? null : question.expect(),
        row.status(),
        row.outcome() == null ? null : row.outcome().word(),
        row.value(),
        row.doubted(),
        row.detail());
  }
}
