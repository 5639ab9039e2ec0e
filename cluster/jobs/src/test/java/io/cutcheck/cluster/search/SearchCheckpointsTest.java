package io.cutcheck.cluster.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.jobs.CheckpointStore;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.query.Question;
import io.cutcheck.query.meter.SafePoint;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SearchCheckpointsTest {
  @Test
  void aBudgetResumesOnlyWhatLiesWithinItAndLeavesALaterCheckpointAlone(@TempDir Path folder)
      throws Exception {
    try (var node = LoneStore.start(folder)) {
      node.record(node.catalog().runs().read("run"), node.keep("run", "logs"));
      var store = new CheckpointStore(node.catalog(), node.store(), () -> 0);
      var context =
          new QuestionContext(
              new CheckId("run", "suite"),
              node.catalog().runs().read("run"),
              Question.adHoc("possibly true"),
              null,
              SafePoint.ON_INTERRUPT,
              _ -> {});
      Supplier<SearchCheckpoints> search = () -> new SearchCheckpoints(store, context, "key");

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
  void thoseOfEndedJobsMakeWayAndThoseOfOpenOnesStayWithinTheSpace(@TempDir Path folder)
      throws Exception {
    try (var node = LoneStore.start(folder)) {
      Catalog catalog = node.catalog();
      node.record(catalog.runs().read("run"), node.keep("run", "logs"));
      RunEntry run = catalog.runs().read("run");
      Blob trace = run.record().trace();
      var store = new CheckpointStore(catalog, node.store(), () -> 2500);
      var open = CheckRecord.pending("q", new JobClaim(node.self(), JobOrigin.AD_HOC, 0, null));

      CheckId first = CheckId.adHoc("run", "first");
      catalog.change(run).add(first, open).commit();
      store.save(first, trace, "a", new byte[900]);
      store.save(first, trace, "a", new byte[1000]);
      for (int i = 0; i < 5; i++) {
        store.save(CheckId.adHoc("run", "ended"), trace, "e" + i, new byte[1000 + i]);
      }
      assertThat(catalog.checkpoints().oldestFirst())
          .extracting(entry -> entry.checkpoint().key())
          .containsExactly("a", "e4");
      assertThat(store.load(run, "e3")).isEmpty();

      store.save(first, trace, "b", new byte[1100]);
      assertThatThrownBy(() -> store.save(first, trace, "c", new byte[1000]))
          .hasMessageContaining("--query-space");
      store.save(new CheckId("run", "suite"), trace, "c", new byte[1000]);
      assertThat(store.load(run, "a").orElseThrow()).hasSize(1000);
      assertThat(store.load(run, "e4")).isEmpty();
    }
  }

  @Test
  void thoseOfDeletedRunsTakeNoRoom(@TempDir Path folder) throws Exception {
    try (var node = LoneStore.start(folder)) {
      Catalog catalog = node.catalog();
      node.store().bind();
      var store = new CheckpointStore(catalog, node.store(), () -> 1500);
      var open = CheckRecord.pending("q", new JobClaim(node.self(), JobOrigin.AD_HOC, 0, null));
      int logs = 0;
      for (String name : new String[] {"one", "other", "other", "one"}) {
        node.record(catalog.runs().read(name), node.keep(name, "logs " + logs++));
        RunEntry run = catalog.runs().read(name);
        CheckId job = CheckId.adHoc(name, "endless");
        catalog.change(run).add(job, open).commit();

        assertThat(store.load(run, "key")).isEmpty();
        store.save(job, run.record().trace(), "key", new byte[1000]);
        assertThat(catalog.checkpoints().oldestFirst()).hasSize(1);
        assertThat(catalog.runs().delete(catalog.runs().read(name))).isTrue();
      }
    }
  }
}
