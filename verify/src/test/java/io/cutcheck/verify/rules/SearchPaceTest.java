package io.cutcheck.verify.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.Verifier;
import io.cutcheck.verify.limits.SearchTooLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A search is given up when, and only when, its pace shows that it can't finish. */
class SearchPaceTest {
  private static final long STEPS_PER_CASE = 1_000_000;

  /** The search may look like taking 2,400 cases more. */
  @ParameterizedTest
  @CsvSource({
    "2900, false, 2900",
    "2900, true, 2900",
    "4000, false, 600",
    "4000, true, 600",
    "50000, false, 600",
    "50000, true, 75"
  })
  void closesSoManyCases(int cases, boolean isEven, int expected) {
    Meter meter = Meter.unlimited();
    var progress =
        new SearchPace(meter, new SearchPace.Allowance(4 * Verifier.STEPS, isEven), cases);
    try {
      for (int closed = 0; closed < cases; closed++) {
        meter.charge(STEPS_PER_CASE);
        progress.divided(0);
      }
    } catch (SearchTooLong _) {
      // The meter shows when.
    }
    assertThat(meter.used() / STEPS_PER_CASE).isEqualTo(expected);
  }
}
