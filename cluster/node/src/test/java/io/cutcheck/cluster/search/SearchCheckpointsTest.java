package io.cutcheck.cluster.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.CheckId;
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
      var store = new CheckpointStore(node.catalog(), node.store());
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
    }
  }
}
