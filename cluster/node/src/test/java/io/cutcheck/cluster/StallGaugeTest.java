package io.cutcheck.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallGaugeTest {
  private long now;
  private Duration cpu = Duration.ZERO;
  private final StallGauge gauge = new StallGauge(0, () -> cpu);

  private void naps(int count, long millisEach, long cpuMillisEach) {
    for (int nap = 0; nap < count; nap++) {
      now += Duration.ofMillis(millisEach).toNanos();
      cpu = cpu.plusMillis(cpuMillisEach);
      gauge.wake(now);
    }
  }

  @Test
  void aTenthOfACoreIsStarvationUntilItEnds() {
    naps(6, 100, 10);
    assertThat(gauge.isStarved()).isTrue();
    naps(200, 20, 20);
    assertThat(gauge.isStarved()).isFalse();
  }

  @Test
  void neitherAPauseNorTheCollectorNorACrowdedMachineIs() {
    naps(1, 5000, 0);
    assertThat(gauge.isStarved()).isFalse();
    naps(20, 100, 100);
    assertThat(gauge.isStarved()).isFalse();
    naps(100, 45, 5);
    assertThat(gauge.isStarved()).isFalse();
  }

  @Test
  void itIsSteadyOnlyAfterAMinuteWithNoLongStall() {
    naps(2900, 20, 0);
    assertThat(gauge.isSteady()).isFalse();
    naps(200, 20, 0);
    assertThat(gauge.isSteady()).isTrue();
    naps(1, 300, 300);
    naps(2900, 20, 0);
    assertThat(gauge.isSteady()).isFalse();
  }
}
