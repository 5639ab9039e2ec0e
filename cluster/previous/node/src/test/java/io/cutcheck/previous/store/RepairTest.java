package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.Neighbour;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.store.ReplicaRepair.State;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who loses its place among a run's replicas, who doesn't, and that every file moves along. */
class RepairTest {
  private static final String RUN = "run";
  private static final CheckId CHECK = CheckId.checkpoint(RUN, "key");
  private static final int ALL = Integer.MAX_VALUE;

  private final Map<String, Neighbour> nodes = new LinkedHashMap<>();
  @TempDir private Path folder;
  private LoneStore founder;
  private Catalog catalog;

  @BeforeEach
  void start() throws IOException {
    founder = LoneStore.start(folder);
    catalog = founder.catalog();
    for (String id : List.of("a", "b", "c", "d", "e", "f", "full")) {
      nodes.put(id, new Neighbour(founder, folder, id, id.equals("full") ? Long.MAX_VALUE : 0));
    }
    awaitMembers();
  }

  @AfterEach
  void stop() throws IOException {
    for (Neighbour node : nodes.values()) {
      node.close();
    }
    founder.close();
  }

  @Test
  void aNodeWithBadLinksEvictsNobody() throws Exception {
    record("a", "b", "c");
    keep("logs", "d");
    List.of("a", "b", "c").forEach(id -> nodes.get(id).lose(1));
    assertThat(repairFrom("d")).isEqualTo(State.WHOLE);
    assertThat(replicas()).containsExactly("a", "b", "c");
  }

  @Test
  void aReplicaThatIsSilentToASecondNodeTooIsReplaced() throws Exception {
    record("a", "b", "c");
    nodes.get("c").lose(ALL);
    assertThat(repairFrom("a")).isEqualTo(State.WHOLE);
    assertThat(replicas()).hasSize(3).contains("a", "b").doesNotContain("c");
  }

  @Test
  void silentReplicasThatHaveTheOnlyCopiesOfAFileStay() throws Exception {
    record("a", "b", "c");
    name(catalog.runs().read(RUN), keep("report", "b", "c"));
    nodes.get("b").lose(ALL);
    nodes.get("c").lose(ALL);
    assertThat(repairFrom("a")).isEqualTo(State.LACKING);
    assertThat(replicas()).containsExactly("a", "b", "c");
  }

  @Test
  void aReplicaWhoseDiskIsFullIsReplacedOnItsOwnWord() throws Exception {
    record("a", "b", "full");
    assertThat(repairFrom("a")).isEqualTo(State.WHOLE);
    assertThat(replicas()).hasSize(3).contains("a", "b").doesNotContain("full");
  }

  @Test
  void holdersThatAreGoneAreReplacedWithoutAWitness() throws Exception {
    record("a", "b", "c");
    nodes.remove("b").close();
    nodes.remove("c").close();
    awaitMembers();
    assertThat(repairFrom("a")).isEqualTo(State.WHOLE);
    assertThat(replicas()).hasSize(3).contains("a").doesNotContain("b", "c");
  }

  /** The two that are about to be replaced are a majority for a writer that does reach them. */
  @Test
  void aFileThatIsAddedWhileTheReplicasChangeIsNotLeftBehind() throws Exception {
    record("a", "b", "c");
    RunEntry before = catalog.runs().read(RUN);
    Blob report = keep("report", "b", "c");
    nodes.get("b").lose(ALL);
    nodes.get("c").lose(ALL);
    var added = new AtomicBoolean();
    for (String recruit : List.of("d", "e", "f")) {
      nodes.get(recruit).onCall(() -> added.set(added.get() || name(before, report)));
    }
    repairFrom("a");
    assertThat(added).isTrue();
    assertThat(catalog.checks().read(CHECK)).as("the record of the file").isPresent();

    nodes.get("b").lose(0);
    nodes.get("c").lose(0);
    assertThat(repairFrom("a")).isEqualTo(State.WHOLE);
    assertThat(replicas()).allMatch(id -> nodes.get(id).store().disk().files(RUN).contains(report));
  }

  private State repairFrom(String id) throws Exception {
    Neighbour node = nodes.get(id);
    return new ReplicaRepair(
            catalog,
            node.peers(),
            node.store().replicator(),
            new RepairQueue(Clock.SYSTEM, _ -> true),
            Duration.ZERO)
        .repair(RUN);
  }

  private void record(String... replicas) throws IOException {
    Blob trace =
        keep("logs", Stream.of(replicas).filter(id -> !id.equals("full")).toArray(String[]::new));
    var record = new RunRecord(trace, List.of(replicas), List.of(), 1, 1, 1, true, "", 0, 0);
    assertThat(catalog.change(catalog.runs().read(RUN)).put(record).commit()).isTrue();
  }

  private boolean name(RunEntry run, Blob file) throws IOException {
    return catalog.change(run).add(CHECK, CheckRecord.checkpoint(file)).commit();
  }

  private Blob keep(String content, String... ids) throws IOException {
    for (String id : ids) {
      nodes.get(id).keep(RUN, content);
    }
    return Sha256.of(content.getBytes(UTF_8));
  }

  private List<String> replicas() throws IOException {
    return catalog.runs().read(RUN).record().replicas();
  }

  private void awaitMembers() {
    for (Neighbour node : nodes.values()) {
      Eventually.holds("the members", () -> node.peers().all().size() == nodes.size() + 1);
    }
  }
}
