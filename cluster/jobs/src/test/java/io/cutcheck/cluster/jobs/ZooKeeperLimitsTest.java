package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogJson;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RequestSizes;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.catalog.ZnodeOp;
import io.cutcheck.cluster.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a real ZooKeeper server has stored, no request or answer grows with it. */
class ZooKeeperLimitsTest {
  private static final String EMOJI = "\uD83D\uDE00";
  private static final JobClaim CLAIM = new JobClaim("dead", JobOrigin.AD_HOC, 0, null);

  private LoneStore node;
  private Catalog catalog;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
    node.record(catalog.runs().read("run"), node.keep("run", "logs"));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aRunWhoseRecordsTogetherPassAnyAnswersLimitIsReadAndDeleted() throws Unavailable {
    // As large as earlier versions stored a query of emoji.
    store(100, "\1".repeat(32 << 10));

    assertThat(catalog.checks().of("run")).hasSize(100).isSortedAccordingTo(byName());
    assertThat(catalog.deleteRun("run")).isPresent();
    assertThat(catalog.asked().bytes()).isZero();
  }

  @Test
  void eachRequestReadsOneRecordAndAnyIndexesAroundIt() {
    var paths = List.of("/runs/0a", "/runs/0a/r", "/jobs/n1", "/runs/0a/r/+q", "/suites/s");

    assertThat(RequestSizes.reads(paths))
        .containsExactly(paths.subList(0, 3), paths.subList(3, 4), paths.subList(4, 5));
  }

  @Test
  void manyLongQueriesAreMovedInRequestsThatADefaultServerTakes() throws Unavailable {
    store(50, "x".repeat(60_000));
    var sizes = new ArrayList<Long>();
    Catalog watched = beforeEachCommit(operations -> sizes.add(RequestSizes.of(operations)));
    RunEntry run = watched.runs().read("run");
    var moves = new ArrayList<RunTransaction>();
    for (CheckEntry check : watched.checks().of("run")) {
      moves.add(watched.change(run).update(check, check.record().with(CLAIM.movedTo("heir"))));
    }

    assertThat(RunTransaction.commitTogether(moves)).isTrue();

    assertThat(catalog.queues().of("heir")).hasSize(50);
    assertThat(sizes).allMatch(bytes -> bytes < 1 << 20);
  }

  @Test
  void aChangeThatTheServerWouldNotTakeIsRefusedUnsent() {
    assertThatThrownBy(() -> catalog.suites().put("huge", "x".repeat(17 << 20)))
        .hasMessageContaining("/suites/huge", "jute.maxbuffer");
  }

  @Test
  void aRunsQuotaCountsStoredBytesAndHoldsAgainstNodesThatAskAtOnce() throws Unavailable {
    String text = EMOJI.repeat(8000) + "\"".repeat(16_000);

    IntStream.range(0, 80)
        .boxed()
        .gather(Gatherers.mapConcurrent(16, number -> ask(submitter(), number + text)))
        .toList();

    assertThat(catalog.checks().of("run")).hasSize((2 << 20) / 64_002);
  }

  @Test
  void theClustersQuotaCountsEscapesToo() throws Unavailable {
    store(1, "\"".repeat(60_000));

    assertThat(catalog.asked().bytes()).isGreaterThan(120_000);
  }

  @Test
  void aQueryIsAskedAgainAfterAnEarlierVersionLeftItsEntryBehind() throws Unavailable {
    var entry = new ZnodeOp(ZnodeOp.Type.CREATE, "/asked/256/run,+0", new byte[0], -1);
    assertThat(node.coordination().tree().commit(List.of(entry))).isTrue();

    store(1, "short");
  }

  @Test
  void textIsStoredAtItsOwnLengthAndComesBackTheSame() throws IOException {
    for (String text : List.of(EMOJI.repeat(9000), "x" + EMOJI.repeat(9000))) {
      assertThat(CatalogJson.toBytes(text)).hasSizeLessThan(36_010);
      for (String odd : List.of("", "\uD83D", "\uD83Dx", "\uDE00\uD83D" + EMOJI)) {
        byte[] stored = CatalogJson.toBytes(text + odd);
        assertThat(CatalogJson.MAPPER.readValue(stored, String.class)).isEqualTo(text + odd);
      }
    }
  }

  @Test
  void aCheckTakesTheRoomOfItsVerdictsWhenItIsAsked() throws IOException {
    node.store().bind();
    var suite = new StringBuilder();
    for (int i = 0; i < 1000; i++) {
      suite.append("[q%d]\nquery = 'highest 1'\n".formatted(i));
    }
    catalog.suites().put("peaks", suite.toString());
    long before = node.coordination().catalogBytes();
    submitter().check(List.of("run"), "peaks");
    long asked = node.coordination().catalogBytes();
    assertThat(asked).isGreaterThan(before + 30_000);

    var id = new CheckId("run", "peaks");
    CheckEntry job = catalog.checks().read(id).orElseThrow();
    var moved = job.record().with(job.record().claim().movedTo("heir"));
    assertThat(catalog.change(catalog.runs().read("run")).update(job, moved).commit()).isTrue();
    assertThat(node.coordination().catalogBytes()).as("moved").isGreaterThan(before + 30_000);

    new JobCanceller(catalog, LoneStore.peers(node.coordination()), new SuiteCache(catalog))
        .cancel(List.of(id));
    submitter().check(List.of("run"), "peaks");
    asked = node.coordination().catalogBytes();
    job = catalog.checks().read(id).orElseThrow();
    List<Integer> places = IntStream.range(0, 1000).boxed().toList();
    var peaks = places.stream().collect(Collectors.toMap(place -> place, _ -> Long.MIN_VALUE));
    var done = new CheckRecord(null, null, null, "m".repeat(1000), false, places, peaks);
    assertThat(catalog.change(catalog.runs().read("run")).update(job, done).commit()).isTrue();
    assertThat(node.coordination().catalogBytes()).isLessThanOrEqualTo(asked);
  }

  /** Expected to fail. */
  @Test
  void aNodeKnowsWhatAnExternalEnsembleHolds(@TempDir Path folder) throws IOException {
    String server = "127.0.0.1:" + node.coordination().serverAddress().orElseThrow().port();
    var options = CoordinationFlags.parse("--zookeeper", server).resolve(folder, 1);
    try (Coordination other = Coordination.connect(options)) {
      if (other.catalogBytes() == 0) {
        abort("an open bug: journal/bugs/unseen-heap-is-not-guarded.md");
      }
    }
  }

  private static Comparator<CheckEntry> byName() {
    return Comparator.comparing(check -> check.id().name());
  }

  private void store(int count, String question) throws Unavailable {
    RunEntry run = catalog.runs().read("run");
    for (int i = 0; i < count; i++) {
      var record = CheckRecord.pending(question, CLAIM);
      assertThat(catalog.change(run).add(CheckId.adHoc("run", "" + i), record).commit()).isTrue();
    }
  }

  @SuppressWarnings("unchecked")
  private Catalog beforeEachCommit(Consumer<List<ZnodeOp>> listener) {
    ZnodeTree real = node.coordination().tree();
    Object tree =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ZnodeTree.class},
            (_, method, arguments) -> {
              if (method.getName().equals("commit")) {
                listener.accept((List<ZnodeOp>) arguments[0]);
              }
              return method.invoke(real, arguments);
            });
    return new Catalog((ZnodeTree) tree, Clock.SYSTEM);
  }

  /** Each stands for a node of its own. */
  private JobSubmitter submitter() {
    var peers = LoneStore.peers(node.coordination());
    var owners = new OwnerSelector(peers, node.store()::nodesFor, new Random());
    return new JobSubmitter(catalog, owners, Long.MAX_VALUE, Clock.SYSTEM);
  }

  private static boolean ask(JobSubmitter submitter, String question) {
    try {
      return submitter.ask("run", question).isPresent();
    } catch (Unavailable | InterruptedException refused) {
      return false;
    }
  }
}
