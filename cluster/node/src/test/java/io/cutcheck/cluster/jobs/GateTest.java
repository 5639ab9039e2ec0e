package io.cutcheck.cluster.jobs;

import static io.cutcheck.cluster.jobs.Priority.ACKNOWLEDGED;
import static io.cutcheck.cluster.jobs.Priority.INTERACTIVE;
import static io.cutcheck.cluster.jobs.Priority.ORDINARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.Gate.Ticket;
import io.cutcheck.testkit.Eventually;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GateTest {
  private Gate gate;

  @Test
  void adHocWorkStartsAtOnceAndAcknowledgedWorkGoesNext() throws Exception {
    gate = new Gate(1, 100);
    Ticket running = now(ORDINARY, 10);
    Future<Ticket> upload = inLine(ORDINARY, 10);
    Future<Ticket> job = inLine(ACKNOWLEDGED, 10);
    now(INTERACTIVE, 10).close();
    running.close();
    Ticket second = job.get();
    assertThat(gate.load().waiting()).isEqualTo(1);
    second.close();
    upload.get().close();
    assertThat(gate.load()).isEqualTo(new Gate.Load(0, 0, 0, 1, 100));
  }

  @Test
  void aLargeRunWaitsForMemoryAndSmallOnesDoNotOvertakeIt() throws Exception {
    gate = new Gate(4, 100);
    Ticket running = now(ORDINARY, 60);
    Future<Ticket> larger = inLine(ORDINARY, 500);
    assertRefused(ORDINARY, 1);
    running.close();
    assertThat(larger.get().memory()).isEqualTo(100);
  }

  @Test
  void workThatHasItsMemoryIsNeverBlockedByWorkThatWantsIt() throws Exception {
    gate = new Gate(1, 100);
    Ticket validated = now(ORDINARY, 80);
    validated.leaveCore();
    Future<Ticket> query = inLine(INTERACTIVE, 80);
    validated.awaitCore(ACKNOWLEDGED);
    validated.close();
    query.get();
  }

  @Test
  void longSearchesLeaveTheCoreAndHalfTheMemory() throws Exception {
    gate = new Gate(1, 100);
    assertThat(now(ORDINARY, 40).tryBecomeLong(40)).isTrue();
    Ticket second = now(ORDINARY, 40);
    assertThat(second.tryBecomeLong(40)).isFalse();
    second.close();

    inLine(ORDINARY, 90);
    assertThat(now(ORDINARY, Gate.ALONE).memory()).isEqualTo(60);
  }

  private Ticket now(Priority priority, long memory) throws Exception {
    return gate.enter(priority, memory, 1, Duration.ZERO);
  }

  private void assertRefused(Priority priority, long memory) {
    assertThatThrownBy(() -> now(priority, memory)).isInstanceOf(Unavailable.class);
  }

  private Future<Ticket> inLine(Priority priority, long memory) {
    int before = gate.load().waiting();
    var entry = new FutureTask<>(() -> gate.enter(priority, memory, 1, Gate.FOREVER));
    Thread.startVirtualThread(entry);
    Eventually.holds("it to wait", () -> gate.load().waiting() == before + 1);
    return entry;
  }
}
