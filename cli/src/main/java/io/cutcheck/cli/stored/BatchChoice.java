package io.cutcheck.cli.stored;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.gate.BatchService.Listed;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.query.Glob;
import io.cutcheck.trace.RunTags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that choose some of a cluster's batches. A batch must meet each kind of them. */
final class BatchChoice {
  @Parameters(paramLabel = "BATCH", description = "A batch's name, or a pattern with * and ?.")
  private List<String> patterns = List.of();

  @Option(names = "--line", paramLabel = "NAME", description = "Only the batches of this line.")
  private String line;

  @Option(
      names = "--tag",
      paramLabel = "KEY=VALUE",
      description = "Only the batches in which some run has this tag. May be repeated.")
  private List<String> tagTexts = List.of();

  /** The oldest first. A misspelt name must not look like a batch without failures. */
  List<Listed> among(ClusterClient cluster) throws IOException, InterruptedException {
    Map<String, String> tags = tags();
    if (patterns.isEmpty() && line == null && tags.isEmpty()) {
      throw new UsageError("cutcheck: choose batches by name, --line or --tag; '*' is all of them");
    }
    List<Glob> globs = patterns.stream().map(Glob::new).toList();
    var unmatched = new ArrayList<>(globs);
    var chosen = new ArrayList<Listed>();
    for (JsonNode json : cluster.get("/v1/batches").path("batches")) {
      Listed batch = HttpJson.MAPPER.treeToValue(json, Listed.class);
      unmatched.removeIf(glob -> glob.matches(batch.name()));
      if ((globs.isEmpty() || globs.stream().anyMatch(glob -> glob.matches(batch.name())))
          && (line == null || line.equals(batch.line()))
          && (tags.isEmpty()
              || BatchVerdicts.find(cluster, batch.name(), null).mayHaveRunWith(tags))) {
        chosen.add(batch);
      }
    }
    if (!unmatched.isEmpty()) {
      throw new UsageError("cutcheck: there is no batch " + unmatched.getFirst().pattern());
    }
    if (chosen.isEmpty()) {
      throw new UsageError(
          "cutcheck: --line or --tag has left no batch; see cutcheck list batches");
    }
    return chosen.reversed();
  }

  private Map<String, String> tags() {
    try {
      return RunTags.parse(tagTexts);
    } catch (IllegalArgumentException e) {
      throw new UsageError("cutcheck: " + e.getMessage());
    }
  }
}
