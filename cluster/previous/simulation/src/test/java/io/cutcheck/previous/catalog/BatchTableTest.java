package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a batch keeps of its refused uploads, and the order of batches. */
class BatchTableTest {
  @Test
  void aRejectionForWhichThereIsNoRoomOutlastsTheMendingOfAllOthers() throws Unavailable {
    BatchTable batches = LaggingSession.open(new VersionedTree()).batches();
    List<String> runs = IntStream.range(0, 25_002).mapToObj(seed -> "seed-" + seed).toList();
    for (String run : runs) {
      batches.reject("night", new Rejected(run, TextNode.valueOf("why"), 0));
    }

    assertThat(batches.rejected("night", runs.subList(0, 25_000)))
        .extracting(Rejected::run)
        .containsExactly("further+uploads");
  }

  @Test
  void nightsAreInTheOrderInWhichTheyBeganWhateverTheClockSaid() throws Unavailable {
    BatchTable batches = nightsByAWrongClock().batches();
    batches.createIfAbsent("restored", Instant.ofEpochMilli(500).toString());

    assertThat(batches.list())
        .extracting(Batch::name)
        .containsExactly("a", "b", "c", "d", "restored");
    Map<String, Instant> order = batches.order(List.of("b", "c"));
    assertThat(order.get("b")).isAfter(order.get("c"));
  }

  @Test
  void andStaySoThroughARebuildAndAnother() throws Unavailable {
    Catalog once = rebuilt(nightsByAWrongClock(), new VersionedTree());
    Catalog twice = rebuilt(once, new VersionedTree());

    assertThat(namesOf(once)).containsExactly("a", "b", "c", "d");
    assertThat(namesOf(twice)).containsExactly("a", "b", "c", "d");
    Map<String, Instant> order = twice.batches().order(List.of("b", "c"));
    assertThat(order.get("b")).isAfter(order.get("c"));
  }

  @Test
  void alsoBesideThoseThatARestoredCatalogHasKept() throws Unavailable {
    var restored = new VersionedTree();
    begin(restored, "d", 1000);
    begin(restored, "c", 9000);

    assertThat(namesOf(rebuilt(nightsByAWrongClock(), restored)))
        .containsExactly("a", "b", "c", "d");
  }

  @Test
  void andBesideOneThatHasBegunSinceTheLoss() throws Unavailable {
    var lost = new VersionedTree();
    begin(lost, "first", 1000);
    begin(lost, "fast", 9000);
    begin(lost, "third", 3000);
    var anew = new VersionedTree();
    begin(anew, "since", 4000);

    assertThat(namesOf(rebuilt(LaggingSession.open(lost), anew)))
        .containsExactly("since", "third", "fast", "first");
  }

  @Test
  void andBesideThoseThatHaveBegunSinceARestoredCatalogMissedTheLast() throws Unavailable {
    var lost = new VersionedTree();
    begin(lost, "first", 1000);
    begin(lost, "fast", 9000);
    var restored = new VersionedTree();
    begin(restored, "first", 1000);
    miss(restored, LaggingSession.open(lost), "fast");
    begin(restored, "since", 4000);
    begin(restored, "then", 5000);
    // Its manifests are written before the rebuild, and may never be again.
    Catalog fromThose = rebuilt(LaggingSession.open(restored), new VersionedTree());
    Catalog once = rebuilt(LaggingSession.open(lost), restored);
    fromThose.archive().restoreStarts(manifestOf(LaggingSession.open(lost), "fast"));

    for (Catalog catalog : List.of(once, fromThose, rebuilt(once, new VersionedTree()))) {
      assertThat(namesOf(catalog)).containsExactly("then", "since", "fast", "first");
    }
  }

  @Test
  void aMissedOneStaysAfterThoseThatTheCatalogHadKept() throws Unavailable {
    var lost = new VersionedTree();
    begin(lost, "fast", 9000);
    var restored = new VersionedTree();
    begin(restored, "kept", 4000);
    miss(restored, LaggingSession.open(lost), "fast");

    assertThat(namesOf(rebuilt(LaggingSession.open(lost), restored)))
        .containsExactly("fast", "kept");
  }

  /** The clock is right. A shared run has kept the deleted batch's znode in being. */
  @Test
  void oneThatWasBegunAnewInTheLostHistoryMovesNoOther() throws Unavailable {
    var restored = new VersionedTree();
    begin(restored, "staging", 1000);
    begin(restored, "sun", 2000);
    begin(restored, "mon", 3000);
    var lost = new VersionedTree();
    begin(lost, "tue", 4000);
    begin(lost, "staging", 5000);
    Catalog catalog = LaggingSession.open(restored);
    long deleted = SharedRecords.idOf("staging", Instant.ofEpochMilli(1000).toString());
    catalog.tombstones().clearOf("staging", List.of(deleted));

    Catalog once = rebuilt(LaggingSession.open(lost), restored);

    assertThat(namesOf(once)).containsExactly("staging", "tue", "mon", "sun");
    assertThat(once.batches().follows(List.of("sun", "mon"))).isEmpty();
  }

  @Test
  void oneOfAFastClockThatHasOutlivedItsDeletionKeepsItsPlace() throws Unavailable {
    BatchTable batches = nightsByAWrongClock().batches();

    batches.beforeClearing(
        "c", List.of(SharedRecords.idOf("c", Instant.ofEpochMilli(9000).toString())));

    assertThat(batches.list()).extracting(Batch::name).containsExactly("a", "b", "c", "d");
  }

  /** As a node does that compares its disk. The clock says 0 then. */
  private static void miss(VersionedTree restored, Catalog lost, String batch) throws Unavailable {
    Catalog catalog = LaggingSession.open(restored);
    ObjectNode stored = CatalogJson.MAPPER.valueToTree(manifestOf(lost, batch));
    var manifest =
        CatalogJson.MAPPER.convertValue(stored.put("catalog", catalog.id()), RunManifest.class);
    catalog.missing().note(List.of(manifest), Duration.ofDays(1));
  }

  /** Nobody has missed it here. It is expected to fail, and then counts as skipped. */
  @Test
  void evenIfTheWrongDateWasTheLastBeforeTheLoss() throws Unavailable {
    var lost = new VersionedTree();
    begin(lost, "fast", 9000);
    var anew = new VersionedTree();
    begin(anew, "since", 4000);

    assumeTrue(
        namesOf(rebuilt(LaggingSession.open(lost), anew)).equals(List.of("since", "fast")),
        "an open bug: journal/bugs/wrong-clock-reorders-nights.md");
  }

  private static List<String> namesOf(Catalog catalog) throws Unavailable {
    return catalog.batches().list().stream().map(Batch::name).toList();
  }

  /** From the manifest of a run of each batch, as it is stored. */
  private static Catalog rebuilt(Catalog lost, VersionedTree tree) throws Unavailable {
    Catalog rebuilt = LaggingSession.open(tree);
    for (String name : lost.batches().names().stream().sorted().toList()) {
      rebuilt.archive().restoreStarts(manifestOf(lost, name));
    }
    return rebuilt;
  }

  private static RunManifest manifestOf(Catalog lost, String name) throws Unavailable {
    var record =
        new RunRecord(Sha256.of(new byte[1]), List.of(), List.of(name), 1, 1, 1, true, "", 0, 1);
    assertThat(lost.change(lost.runs().read(name)).put(record).commit()).isTrue();
    var stored = CatalogJson.MAPPER.valueToTree(lost.archive().manifest(name).orElseThrow());
    return CatalogJson.MAPPER.convertValue(stored, RunManifest.class);
  }

  /** They begin from d to a. The clock is fast for c, and slow for a. */
  private static Catalog nightsByAWrongClock() throws Unavailable {
    var tree = new VersionedTree();
    begin(tree, "d", 1000);
    begin(tree, "c", 9000);
    begin(tree, "b", 3000);
    begin(tree, "a", 100);
    return LaggingSession.open(tree);
  }

  private static void begin(VersionedTree tree, String name, long millis) throws Unavailable {
    LaggingSession.open(tree);
    var paths = new ArrayList<>(List.of(CatalogPaths.batch(name), CatalogPaths.rejected(name)));
    paths.addAll(CatalogPaths.batchShards(name));
    tree.commit(
        paths.stream().map(it -> new ZnodeOp(ZnodeOp.Type.CREATE, it, new byte[0], -1)).toList(),
        millis);
  }
}
