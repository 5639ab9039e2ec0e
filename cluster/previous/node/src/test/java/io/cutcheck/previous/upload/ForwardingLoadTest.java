package io.cutcheck.previous.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ForwardingLoadTest {
  private static final long RUN = 200;

  private long nanos;

  @Test
  void aNodeKeepsNoMoreForwardedCopiesThanItHasUploadsOfItsOwn() {
    var quiet = new ForwardingLoad(1, () -> 0);
    assertThat(quiet.mayKeepCopy()).isFalse();
    quiet.recordOwnUpload();
    assertThat(quiet.mayKeepCopy()).isTrue();
    quiet.recordCopyKept();
    assertThat(quiet.mayKeepCopy()).isFalse();
  }

  @Test
  void passingOnARunNowAndThenChangesNothing() {
    ForwardingLoad load = after(1, Duration.ofSeconds(2));
    assertThat(load.effectiveBacklog(0)).isZero();
    assertThat(load.effectiveBacklog(RUN)).isEqualTo(RUN);
  }

  @Test
  void aHotNodeLooksBusyAtAnEmptyGateUntilTheTrafficStops() {
    ForwardingLoad load = after(1, Duration.ofMillis(150));
    assertThat(load.effectiveBacklog(0)).isGreaterThan(2 * RUN);
    assertThat(load.effectiveBacklog(RUN)).isGreaterThan(load.effectiveBacklog(0) + 2 * RUN);
    nanos += Duration.ofSeconds(5).toNanos();
    assertThat(load.effectiveBacklog(0)).isZero();
  }

  @Test
  void theSameTrafficIsNothingToManyCores() {
    assertThat(after(16, Duration.ofMillis(150)).effectiveBacklog(0)).isZero();
  }

  private ForwardingLoad after(int cores, Duration betweenRuns) {
    var load = new ForwardingLoad(cores, () -> nanos);
    for (int i = 0; i < 100; i++) {
      nanos += betweenRuns.toNanos();
      load.recordForwarded(RUN);
    }
    return load;
  }
}
