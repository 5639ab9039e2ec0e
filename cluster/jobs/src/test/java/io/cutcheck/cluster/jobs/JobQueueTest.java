package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.simulation.RowFixtures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order in which a machine starts the jobs that it has been granted. */
class JobQueueTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 30})
  void noNewerRunPassesAFirstCheckThatIsPutBackInLine(long cost) throws Exception {
    var rows = new RowFixtures(new MemoryCatalog());
    rows.addSuite("suite", "[q]\nquery = 'possibly true'\n", 1);
    var queue = new JobQueue();
    var byAge = new ArrayList<QueuedJob>();
    for (int number = 99; number > 55; number--) {
      rows.addRun("run-" + number, List.of("a"));
      CheckId id = rows.assign("run-" + number, "suite", JobClaim.of(JobOrigin.UPLOAD));
      JobRecord record = JobRecord.recent(rows.catalog(), id).orElseThrow();
      byAge.add(new QueuedJob(record, false, cost, Clock.SYSTEM));
      queue.enqueue(byAge.getLast(), WorkClass.UPLOAD);
      Clock.SYSTEM.sleep(Duration.ofMillis(1));
    }
    var line = JobQueue.Line.of(byAge.getFirst(), WorkClass.UPLOAD);

    queue.enqueue(queue.take(line), WorkClass.UPLOAD);

    for (QueuedJob job : byAge) {
      assertThat(queue.take(line).id()).isEqualTo(job.id());
    }
  }
}
