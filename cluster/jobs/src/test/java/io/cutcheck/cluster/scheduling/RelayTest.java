package io.cutcheck.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** Tasks that count to three, on real threads, and pass the turn after each step. */
class RelayTest {
  private static final int STEPS = 3;

  private final Scheduler scheduler = new Scheduler(1, 300, Processor.SYSTEM, Clock.SYSTEM);
  private final List<String> steps = Collections.synchronizedList(new ArrayList<>());
  private final List<Integer> line =
      Collections.synchronizedList(new ArrayList<>(List.of(0, 1, 2)));

  @Test
  void suspendedTasksGoOnWhereTheyWere() throws Exception {
    run(50, (_, _) -> {});

    assertThat(String.join(" ", steps)).isEqualTo("a1 b1 c1 a2 b2 c2 a3 b3 c3");
  }

  @Test
  void withNoMemoryToSpareATaskBeginsAgain() throws Exception {
    run(150, (_, _) -> {});

    assertThat(String.join(" ", steps)).isEqualTo("a1 b1 c1 a1 a2 a3 b1 b2 b3 c1 c2 c3");
  }

  @Test
  void suspendedTasksGiveTheirMemoryToOtherWork() throws Exception {
    run(
        50,
        (step, _) -> {
          if (step.equals("c1") && steps.size() == 3) {
            try (Permit upload = scheduler.request(WorkClass.UPLOAD, 200, 1)) {
              assertThat(upload.awaitAdmission(Duration.ofSeconds(30))).isTrue();
            }
          }
        });

    assertThat(steps).containsSubsequence("a1", "a1", "a3").containsSubsequence("b1", "b1", "b3");
  }

  @Test
  void cancellingEndsTheSuspendedTasksToo() throws Exception {
    run(
        50,
        (step, permit) -> {
          if (step.equals("b2")) {
            permit.cancel();
          }
        });

    assertThat(String.join(" ", steps)).isEqualTo("a1 b1 c1 a2 b2");
  }

  private interface AfterStep {
    void run(String step, Permit permit) throws InterruptedException;
  }

  private void run(long bytesEach, AfterStep after) throws Exception {
    try (Permit permit = scheduler.request(WorkClass.RECHECK, 100, 1)) {
      WorkerThread.call(
          permit,
          () -> {
            Relay.run(permit, relay -> loop(relay, permit, bytesEach, after));
            return null;
          });
    }
    assertThat(scheduler.load()).isEqualTo(new Scheduler.Load(0, 0, 1, 300));
  }

  private void loop(Relay relay, Permit permit, long bytesEach, AfterStep after) {
    while (relay.hasBaton()
        && !line.isEmpty()
        && !permit.isCancelled()
        && !relay.resume(line.getFirst())) {
      try {
        count(line.getFirst(), relay, permit, bytesEach, after);
      } catch (CancellationException _) {
        // It begins again at its next turn.
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** A task that has had to begin again keeps its turn, so that all of them end. */
  private void count(int task, Relay relay, Permit permit, long bytesEach, AfterStep after)
      throws InterruptedException {
    String name = Character.toString('a' + task);
    boolean yields = !steps.contains(name + 1);
    for (int step = 1; step <= STEPS; step++) {
      steps.add(name + step);
      after.run(name + step, permit);
      permit.reach();
      if (yields && step < STEPS && line.size() > 1) {
        line.add(line.removeFirst());
        relay.suspend(task, line.getFirst(), bytesEach);
      }
    }
    line.removeFirst();
  }
}
