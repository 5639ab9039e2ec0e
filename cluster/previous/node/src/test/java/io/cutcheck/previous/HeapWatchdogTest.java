package io.cutcheck.previous;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapWatchdogTest {
  private final AtomicBoolean works = new AtomicBoolean();
  private final HeapWatchdog watchdog = new HeapWatchdog(works::get);

  @Test
  void aNodeThatDoesNotWorkAfterItsHeapWasExhaustedIsGivenUp() {
    assertThat(watchdog.tick(true)).isTrue();
    assertThat(survives(HeapWatchdog.MOST_FAILURES)).isFalse();
  }

  @Test
  void anOutageAloneEndsNoNodeNorOneLongAfterARecovery() {
    assertThat(survives(1000)).isTrue();
    watchdog.tick(true);
    works.set(true);
    assertThat(survives(HeapWatchdog.TICKS_OF_PROBATION)).isTrue();
    works.set(false);
    assertThat(survives(1000)).isTrue();
  }

  private boolean survives(int ticks) {
    return IntStream.range(0, ticks).allMatch(_ -> watchdog.tick(false));
  }
}
