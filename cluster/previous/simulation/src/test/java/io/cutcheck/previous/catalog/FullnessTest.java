package io.cutcheck.previous.catalog;

import static io.cutcheck.previous.catalog.Fullness.CROWDED;
import static io.cutcheck.previous.catalog.Fullness.FULL;
import static io.cutcheck.previous.catalog.Fullness.OVERFULL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What one node still writes when another says that its ZooKeeper server is short of room. */
class FullnessTest {
  private static final CheckId CHECK = new CheckId("run", "suite");

  private Catalog keeper;
  private Catalog catalog;
  private long nonces;

  @BeforeEach
  void open() throws Unavailable {
    var tree = new VersionedTree();
    keeper = LaggingSession.open(tree);
    catalog = LaggingSession.open(tree);
    Records.upload(catalog, CHECK, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"CROWDED", "FULL", "OVERFULL"})
  void eachKindOfCallIsRefusedFromItsLevelOn(Fullness level) throws IOException {
    say(level);
    Map<Fullness, List<CallIntent>> refusedFrom =
        Map.of(
            CROWDED,
            List.of(CallIntent.ask("run", CallIntent.subjectOf(CheckId.adHoc("run", "abc")))),
            FULL,
            List.of(
                CallIntent.upload("new", "batch"),
                CallIntent.bind("new", "other"),
                CallIntent.ask("run", "suite"),
                CallIntent.askBatch("night", "suite"),
                CallIntent.storeSuite("a"),
                CallIntent.editSuite("b"),
                CallIntent.mute("suite", "issue"),
                CallIntent.merge("suite")),
            OVERFULL,
            List.of(
                CallIntent.pin("run", true),
                CallIntent.pin("run", false),
                CallIntent.cancel("run", "suite"),
                CallIntent.cancelBatch("night", "suite"),
                CallIntent.deleteRun("unknown"),
                CallIntent.deleteBatch("unknown"),
                CallIntent.deleteSuite("unknown")));
    for (var kind : refusedFrom.entrySet()) {
      for (CallIntent intent : kind.getValue()) {
        if (level.compareTo(kind.getKey()) < 0) {
          announce(intent);
        } else {
          assertThatThrownBy(() -> announce(intent), "%s", intent.leaves())
              .isInstanceOf(Unavailable.class)
              .hasMessageContaining("heap of n7");
        }
      }
    }
  }

  @Test
  void aCallThatHasItsMarksAlreadyAddsNothingEither() throws IOException {
    var intent = CallIntent.upload("run", null);
    announce(intent);
    say(FULL);
    announce(intent);
    RunEntry run = catalog.runs().read("run");
    var tagged = run.record().with(RunAnnotations.NONE.withTags(Map.of("a", "b")));
    assertThatThrownBy(
            () ->
                catalog.marks().guarded(arrive(), intent, catalog.change(run).put(tagged)::commit))
        .hasMessageContaining("heap of n7");
  }

  @Test
  void jobsDeletionsAndDrainsGoOnHoweverFullItIs() throws IOException {
    say(OVERFULL);
    catalog.catchUp();
    CheckEntry job = catalog.checks().read(CHECK).orElseThrow();
    var done = job.record().withStatuses("n").with(null);
    assertThat(catalog.change(catalog.runs().read("run")).update(job, done).commit()).isTrue();
    announce(CallIntent.drain());
    announce(CallIntent.deleteBatch("night"));
    var deletion = CallIntent.deleteRun("run");
    announce(deletion);
    assertThat(catalog.marks().guarded(arrive(), deletion, () -> catalog.deleteRun("run")))
        .isPresent();
    announce(deletion);
  }

  @Test
  void aScanReadsOnlyAsFarAsItHasGot() throws Unavailable {
    List<String> names =
        IntStream.rangeClosed(0, RunTable.READS_AT_ONCE).mapToObj(i -> "run-" + i).toList();
    RunTable.Scan scan = catalog.runs().scan(names);
    assertThat(scan.next().exists()).isFalse();
    Records.upload(catalog, new CheckId(names.getLast(), "suite"), 2);
    for (String name : names.subList(1, names.size() - 1)) {
      assertThat(scan.next().name()).isEqualTo(name);
    }
    assertThat(scan.next().exists()).isTrue();
    assertThat(scan.next()).isNull();
  }

  private void say(Fullness level) throws Unavailable {
    keeper.catchUp();
    Znodes znodes = keeper.znodes();
    znodes.commit(
        List.of(
            znodes.create(CatalogPaths.FULL, null), znodes.create(level.notice("n7", 1), null)));
  }

  private void announce(CallIntent intent) throws Unavailable {
    catalog.marks().announce(arrive(), intent);
  }

  private CallArrival arrive() throws Unavailable {
    catalog.catchUp();
    return catalog.marks().arrival(++nonces);
  }
}
