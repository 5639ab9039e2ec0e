package io.cutcheck.cluster.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.CheckpointStore;
import io.cutcheck.cluster.jobs.LoneNode;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.cluster.simulation.Recount;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.query.Question;
import io.cutcheck.query.meter.SafePoint;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SearchCheckpointsTest {
  @Test
  void aBudgetResumesOnlyWhatLiesWithinItAndLeavesALaterCheckpointAlone(@TempDir Path folder)
      throws Exception {
    try (var node = LoneNode.start(folder)) {
      Supplier<SearchCheckpoints> search = searchesOn(node);

      SearchCheckpoints first = search.get();
      assertThat(first.load(1000)).isEmpty();
      first.save(new Checkpoint(500, new byte[] {5}));
      first.save(new Checkpoint(400, new byte[] {4}));

      SearchCheckpoints smaller = search.get();
      assertThat(smaller.load(300)).isEmpty();
      smaller.save(new Checkpoint(200, new byte[] {2}));

      assertThat(search.get().load(300).orElseThrow()).containsExactly(2);
      assertThat(search.get().load(9000).orElseThrow()).containsExactly(5);

      SearchCheckpoints refusing = search.get();
      refusing.load(9000);
      refusing.refuse();
      refusing.save(new Checkpoint(100, new byte[] {1}));
      assertThat(search.get().load(9000).orElseThrow()).containsExactly(1);
    }
  }

  @Test
  void aHolderThatIsBehindTakesNothingBackAndOneWithASmallerBudgetKeepsItsOwn(@TempDir Path folder)
      throws Exception {
    try (var node = LoneNode.start(folder)) {
      Supplier<SearchCheckpoints> search = searchesOn(node);
      SearchCheckpoints paused = search.get();
      SearchCheckpoints smaller = search.get();
      SearchCheckpoints ahead = search.get();
      paused.load(1000);
      smaller.load(300);
      ahead.load(1000);

      ahead.save(new Checkpoint(500, new byte[] {5}));
      paused.save(new Checkpoint(100, new byte[] {1}));
      smaller.save(new Checkpoint(200, new byte[] {2}));

      assertThat(search.get().load(1000).orElseThrow()).containsExactly(5);
      assertThat(search.get().load(300).orElseThrow()).containsExactly(2);
      assertThat(paused.save(new Checkpoint(600, new byte[] {6}))).isTrue();
      assertThat(search.get().load(1000).orElseThrow()).containsExactly(6);
    }
  }

  @Test
  void thoseOfEndedJobsMakeWayAndThoseOfOpenOnesStayWithinTheSpace(@TempDir Path folder)
      throws Exception {
    try (var node = LoneNode.start(folder)) {
      long run = node.addRun("run", "logs").id();
      var store = new CheckpointStore(node.catalog(), node.store(), () -> 2500);
      CheckId first = ask(node, "run");

      store.save(first, "a", 0, 0, new byte[900]);
      store.save(first, "a", 0, 0, new byte[1000]);
      for (int i = 0; i < 5; i++) {
        store.save(
            new CheckId(run, "run", CheckId.adHocName("ended")), "e" + i, 0, 0, new byte[1000 + i]);
      }
      assertThat(keysOfQueries(node)).containsExactly("a", "e4");
      assertThat(store.load(first, "e3")).isEmpty();

      store.save(first, "b", 0, 0, new byte[1100]);
      assertThatThrownBy(() -> store.save(first, "c", 0, 0, new byte[1000]))
          .hasMessageContaining("--query-space");
      store.save(new CheckId(run, "run", "suite@v1"), "c", 0, 0, new byte[1000]);
      assertThat(store.load(first, "a").orElseThrow()).hasSize(1000);
      assertThat(store.load(first, "e4")).isEmpty();
      assertThat(node.catalog().inspect(Recount::problems)).isEmpty();
    }
  }

  @Test
  void thoseOfDeletedRunsTakeNoRoom(@TempDir Path folder) throws Exception {
    try (var node = LoneNode.start(folder)) {
      var store = new CheckpointStore(node.catalog(), node.store(), () -> 1500);
      int logs = 0;
      for (String name : new String[] {"one", "other", "other", "one"}) {
        long run = node.addRun(name, "logs " + logs++).id();
        CheckId job = ask(node, name);
        assertThat(store.load(job, "key")).isEmpty();
        store.save(job, "key", 0, 0, new byte[1000]);
        assertThat(keysOfQueries(node)).hasSize(1);
        assertThat(node.catalog().execute(new DeleteRun(node.rows().now(), name))).isTrue();
      }
    }
  }

  private static CheckId ask(LoneNode node, String run) throws Unavailable {
    var query = new AskQuery(node.rows().now(), run, "q", Long.MAX_VALUE);
    return node.catalog().execute(query).orElseThrow().id();
  }

  private static List<String> keysOfQueries(LoneNode node) {
    return node.catalog()
        .inspect(rows -> Checkpoints.oldestFirst(rows, true).map(saved -> saved.key()).toList());
  }

  private static Supplier<SearchCheckpoints> searchesOn(LoneNode node) throws Exception {
    RunRow run = node.addRun("run", "logs");
    var store = new CheckpointStore(node.catalog(), node.store(), () -> 0);
    var context =
        new QuestionContext(
            new CheckId(run.id(), "run", "suite@v1"),
            run,
            Question.adHoc("possibly true"),
            null,
            SafePoint.ON_INTERRUPT,
            _ -> {},
            new AtomicBoolean());
    return () -> new SearchCheckpoints(store, context, "key");
  }
}
