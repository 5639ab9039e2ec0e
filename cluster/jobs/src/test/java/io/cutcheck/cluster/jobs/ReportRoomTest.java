package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.store.RunStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportRoomTest {
  @Test
  void uploadsAreRefusedWhileTheQueuedJobsNeedTheDiskForTheirReports(@TempDir Path folder)
      throws Exception {
    try (var node = LoneNode.start(folder)) {
      node.rows().addSuite("suite", "", 2);
      for (String run : List.of("a", "b", "c", "d")) {
        node.addRun(run, run);
        node.rows().assign(run, "suite", JobClaim.of(JobOrigin.UPLOAD));
      }
      RunStore store = node.store();
      var room = new ReportRoom(node.catalog(), store, () -> 1, node.tasks().clock());
      room.noteReport(store.scratch().bytesAboveReserve() / 2);

      room.review();

      assertThatThrownBy(() -> node.addRun("refused", "logs")).hasMessageContaining("disk is full");
      assertThat(store.save("a", node.rows().run("a").logs(), new byte[9]).blob().bytes())
          .isEqualTo(9);

      var job = new CheckId(node.rows().run("a").id(), "a", "suite@v1");
      assertThat(
              new CheckpointStore(node.catalog(), store, () -> 0)
                  .save(job, "key", 1, 0, new byte[9]))
          .isTrue();

      var ofMany = new ReportRoom(node.catalog(), store, () -> 100, node.tasks().clock());
      ofMany.noteReport(store.scratch().bytesAboveReserve() / 2);
      ofMany.review();
      assertThat(node.addRun("taken", "logs").name()).isEqualTo("taken");
    }
  }
}
