package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JobQueueTest {
  private static final RunFacts RUN = new RunFacts(Sha256.of(new byte[0]), 1, 1, 1, true);

  @Test
  void newerRunsPassAFirstCheckWhoseTraceWasDroppedForHalfAMinuteAtMost() throws Exception {
    Optional<Trace> kept = Optional.of(RandomRuns.of(1, 2, 4).trace());
    var queue = new JobQueue();
    enqueue(queue, "dropped", Optional.empty(), 0);
    for (int second = 9; second < 400; second += 9) {
      enqueue(queue, "newer-" + second, kept, second);
    }
    int passedBy = 0;
    while (!queue.take(JobQueue.Line.SMALL_UPLOAD).id().run().equals("dropped")) {
      passedBy++;
    }
    assertThat(passedBy).isEqualTo(3);
  }

  private static void enqueue(JobQueue queue, String run, Optional<Trace> trace, int second) {
    long now = Duration.ofSeconds(second).toNanos();
    queue.enqueue(
        QueuedJob.uploaded(new CheckId(1, run, "s"), RUN, trace, 1, now), WorkClass.UPLOAD);
  }
}
