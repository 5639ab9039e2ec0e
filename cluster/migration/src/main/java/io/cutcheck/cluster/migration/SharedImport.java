package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.Alarms;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueTable;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Writes the rows that belong to no run, batch or suite's text. */
record SharedImport(OldCatalog catalog) {
  /** What 2.1 recorded of the nodes' promises. */
  private record OldTerms(List<Terms.Promise> copies, List<Terms.Promise> retentionMillis) {}

  /** The old clock goes on, so that runs keep their ages. */
  void addCluster(Transaction tx, String id) {
    OldTree tree = catalog.tree();
    var ids = Stream.concat(Stream.of(id), catalog.predecessors().stream()).toList();
    UpgradeRow.TABLE.put(tx, new UpgradeRow(ids, false));
    ClusterState.advanceClock(tx, catalog.clock());
    Terms terms = Terms.NONE.withStore(id, catalog.location());
    tree.read("/terms", OldTerms.class)
        .map(old -> terms.withPromises(old.copies, old.retentionMillis, old.retentionMillis))
        .orElse(terms)
        .write(tx);
    tree.read("/draining", String[].class)
        .ifPresent(
            nodes -> new DrainList(Stream.of(nodes).sorted().toList(), List.of(), 0).write(tx));
    tree.children("/limits")
        .forEach(node -> NodeLimits.TABLE.put(tx, node.as(NodeLimits.class), node.name()));
    tree.children("/alarms")
        .forEach(
            alarm -> {
              String[] check = alarm.name().split(",");
              Alarms.raise(tx, new CheckId(0, check[0], check[1]), alarm.as(String.class));
            });
  }

  /** Each as {@code SUITE,ID}. */
  Stream<String> issues() {
    return catalog.tree().names("/issues").stream()
        .map(entry -> entry.replaceFirst("\\.(mute|merge)$", ""))
        .distinct();
  }

  /** Each of an issue's entries is a whole issue, but counts only for its own part. */
  void addIssue(Transaction tx, String key) {
    JsonNode plain = catalog.json("/issues/" + key).path("issue");
    JsonNode muting = catalog.json("/issues/" + key + ".mute");
    JsonNode muted = muting.path("issue");
    JsonNode merged = catalog.json("/issues/" + key + ".merge").path("issue");
    JsonNode first =
        Stream.of(plain, merged, muted).filter(JsonNode::isObject).findFirst().orElseThrow();
    // A mute gets its rates once the failures have their fingerprints.
    var mute =
        new IssueRow.Mute(
            muted.path("muteNote").textValue(),
            List.of(),
            Instant.ofEpochMilli(muting.path("changed").asLong()));
    var merge =
        new IssueRow.Merge(
            merged.path("mergedInto").textValue(), merged.path("mergeNote").textValue());
    IssueTable.put(
        tx,
        key.split(",")[0],
        IssueRow.of(
            first.path("id").asText(),
            first.path("fingerprints").valueStream().map(JsonNode::asText).toList(),
            muted.path("muted").asBoolean() ? mute : null,
            merge.into() == null ? null : merge));
  }
}
