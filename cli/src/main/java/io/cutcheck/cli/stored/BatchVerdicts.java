package io.cutcheck.cli.stored;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.GateClient;
import io.cutcheck.cluster.gate.batch.VerdictPage;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What one version of a suite has found in a cluster's batch. It is read a page at a time.
 *
 * @param id the batch's, when it was found
 * @param version null for none
 * @param lack why the batch may have had runs that have no rows
 */
record BatchVerdicts(
    GateClient batch,
    long id,
    String version,
    List<VerdictPage.Heading> questions,
    Optional<String> lack) {

  /** The suite may be null. */
  static BatchVerdicts find(ClusterClient cluster, String name, String suite)
      throws IOException, InterruptedException {
    var batch = new GateClient(cluster, name);
    VerdictPage first =
        HttpJson.MAPPER.treeToValue(batch.verdicts(suite, null, 1), VerdictPage.class);
    return new BatchVerdicts(batch, first.id(), first.suite(), first.questions(), lack(first));
  }

  private static Optional<String> lack(VerdictPage first) {
    if (first.shortfall() != null) {
      return Optional.of(first.shortfall().message());
    }
    if (first.inDoubt()) {
      return Optional.of("a forced rebuild, or a version before 2.1, may have lost runs of it");
    }
    int unnamed = first.rejections() - first.rejected().size();
    return unnamed > 0
        ? Optional.of(TextFormat.number(unnamed) + " of its rejected runs are not listed")
        : Optional.empty();
  }

  /** A row for each run and question. Rejected runs come last. */
  void read(Consumer<VerdictRow> each) throws IOException, InterruptedException {
    List<VerdictPage.Heading> asked =
        questions.isEmpty() ? Collections.singletonList(null) : questions;
    Map<String, String> rejected =
        readPages(
            page -> {
              for (VerdictPage.RunVerdicts run : page.runs()) {
                for (int at = 0; at < asked.size(); at++) {
                  each.accept(VerdictRow.of(run, asked.get(at), at));
                }
              }
            });
    rejected.forEach(
        (run, why) -> asked.forEach(it -> each.accept(VerdictRow.rejected(run, it, why))));
  }

  /** Returns why each rejected run was, by its name. */
  Map<String, String> readPages(Consumer<VerdictPage> each)
      throws IOException, InterruptedException {
    var rejected = new TreeMap<String, String>();
    String after = null;
    do {
      VerdictPage page = page(after);
      page.rejected().forEach(it -> rejected.put(it.run(), it.inWords()));
      each.accept(page);
      after = page.next();
    } while (after != null);
    return rejected;
  }

  /**
   * Whether some run, expired or not, has all of these, or all were rejected, so that nobody knows.
   */
  boolean mayHaveRunWith(Map<String, String> tags) throws IOException, InterruptedException {
    String after = null;
    do {
      VerdictPage page = page(after);
      if (after == null && page.runs().isEmpty() && page.rejections() > 0
          || page.runs().stream()
              .anyMatch(run -> run.tags().entrySet().containsAll(tags.entrySet()))) {
        return true;
      }
      after = page.next();
    } while (after != null);
    return false;
  }

  private VerdictPage page(String after) throws IOException, InterruptedException {
    VerdictPage page =
        HttpJson.MAPPER.treeToValue(batch.verdicts(version, after, null), VerdictPage.class);
    if (page.id() != id) {
      throw new IOException(batch.batch() + " was deleted and made again while it was read");
    }
    return page;
  }
}
