package io.cutcheck.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressLineTest {
  private final StringWriter err = new StringWriter();
  private long nanos;

  @Test
  void itShowsTheRateOfTheLastMinuteAndTheTimeLeft() {
    ProgressLine progress = barOf(1000);
    assertThat(advance(progress, 1, Duration.ofMillis(100))).endsWith(" 1 of 1,000 runs  ");
    assertThat(advance(progress, 599, Duration.ofMillis(100)))
        .isEqualTo("[#######-----] 600 of 1,000 runs  10 a second, about 40 seconds left");
    assertThat(advance(progress, 40, Duration.ofSeconds(2)))
        .endsWith("30 a minute, about 12 minutes left");
    assertThat(advance(progress, 1, Duration.ofHours(2)))
        .endsWith("0.5 an hour, about 718 hours left");
    assertThat(advance(progress, 359, Duration.ZERO)).endsWith(" 1000 of 1,000 runs  ");
  }

  @Test
  void aLargeBatchHasRoomForAllOfIt() {
    assertThat(advance(barOf(100_000), 10_000, Duration.ofMillis(10)))
        .endsWith("10000 of 100,000 runs  100 a second, about 15 minutes left");
  }

  private ProgressLine barOf(int runs) {
    return new ProgressLine(new PrintWriter(err), runs, "run", true, () -> nanos);
  }

  /** Returns the line that is then on the screen. */
  private String advance(ProgressLine progress, int runs, Duration each) {
    for (int i = 0; i < runs; i++) {
      nanos += each.toNanos();
      err.getBuffer().setLength(0);
      progress.advance();
    }
    return err.toString().replace("\r\033[K", "");
  }
}
