package io.cutcheck.cluster.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ForwardingLoadTest {
  private static final long RUN = 200;

  private long nanos;

  @Test
  void passingOnARunNowAndThenChangesNothing() {
    ForwardingLoad strain = after(1, Duration.ofSeconds(2));
    assertThat(strain.stretch(0)).isZero();
    assertThat(strain.stretch(RUN)).isEqualTo(RUN);
  }

  @Test
  void aHotNodeLooksBusyAtAnEmptyGateUntilTheTrafficStops() {
    ForwardingLoad strain = after(1, Duration.ofMillis(150));
    assertThat(strain.stretch(0)).isGreaterThan(2 * RUN);
    assertThat(strain.stretch(RUN)).isGreaterThan(strain.stretch(0) + 2 * RUN);
    nanos += Duration.ofSeconds(5).toNanos();
    assertThat(strain.stretch(0)).isZero();
  }

  @Test
  void theSameTrafficIsNothingToManyCores() {
    assertThat(after(16, Duration.ofMillis(150)).stretch(0)).isZero();
  }

  private ForwardingLoad after(int cores, Duration betweenRuns) {
    var strain = new ForwardingLoad(cores, () -> nanos);
    for (int i = 0; i < 100; i++) {
      nanos += betweenRuns.toNanos();
      strain.passingOn(RUN);
    }
    return strain;
  }
}
