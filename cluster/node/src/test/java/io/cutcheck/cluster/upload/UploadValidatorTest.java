package io.cutcheck.cluster.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UploadValidatorTest {
  private static final long MIB = 1 << 20;
  private static final long NODE_BYTES = 1024 * MIB;
  private static final RunSource LOGS =
      RunSource.ofLogs(
          "large", Map.of("p.jsonl", "{\"set\":{\"x\":1,\"y\":2,\"z\":3}}\n".repeat(2_000_000)));

  /**
   * The reader counts what it may come to hold, and for some runs that is well over the estimate.
   */
  @Test
  void aRunThatOutgrowsItsReservationIsStillReadOnceAndBesideACheck() throws Exception {
    long overSlack = countedByTheReader() - UploadValidator.SLACK_BYTES;
    assertThat(overSlack).as("what makes this run large enough").isGreaterThan(8 * MIB);
    long estimate = overSlack * 2 / 3;

    var scheduler = new Scheduler(1, NODE_BYTES, Processor.SYSTEM, Clock.SYSTEM);
    var stages = new StageTimes(new SimpleMeterRegistry(), Clock.SYSTEM);
    var validator = new UploadValidator(scheduler, null, Limits.DEFAULT, stages);
    var readings = new AtomicInteger();
    try (Permit check = scheduler.request(WorkClass.UPLOAD, NODE_BYTES / 2, 1);
        var _ = validator.validate(LOGS, estimate, readings::incrementAndGet)) {
      assertThat(readings).hasValue(1);
      assertThat(check.isPreempted()).isFalse();
    }
  }

  @Test
  void aRunIsNotRejectedForAHeapThatAnotherWorkerHasFilled() throws Exception {
    long counted = countedByTheReader();
    var scheduler = new Scheduler(2, counted * 18 / 10, Processor.SYSTEM, Clock.SYSTEM);
    var stages = new StageTimes(new SimpleMeterRegistry(), Clock.SYSTEM);
    Limits limits = Limits.DEFAULT.withMemoryBytes(counted * 12 / 10);
    var validator = new UploadValidator(scheduler, null, limits, stages);
    var isFull = new AtomicBoolean(true);
    RunSource braked =
        LOGS.withProgressHook(
            () -> {
              if (isFull.getAndSet(false)) {
                throw new OutOfMemoryError("the heap is nearly full");
              }
            });

    Permit check = scheduler.request(WorkClass.RECHECK, counted / 4, 1);
    Runnable makeWay =
        () -> {
          if (check.isPreempted()) {
            isFull.set(false);
            check.close();
          }
        };
    try (var run = validator.validate(braked, counted, makeWay)) {
      assertThat(run.trace().memoryBytes()).isPositive();
    }
  }

  /** The least limit on memory under which the run is read, to within 2 MiB. */
  private static long countedByTheReader() throws IOException {
    long tooLittle = 0;
    long enough = NODE_BYTES / 4;
    while (enough - tooLittle > 2 * MIB) {
      long limit = (tooLittle + enough) / 2;
      try {
        Traces.read(LOGS, Limits.DEFAULT.withMemoryBytes(limit));
        enough = limit;
      } catch (RejectedRun tooLarge) {
        tooLittle = limit;
      }
    }
    return enough;
  }
}
