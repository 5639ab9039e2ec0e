package io.cutcheck.detect.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Expr.Fold;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LocalIntervalsTest {
  private static final int STATES = 12;

  @ParameterizedTest
  @EnumSource(names = {"ANY", "SUM", "MIN", "MAX"})
  void mergingOnTheWayChangesNoFold(Fold fold) {
    var random = new Random(3);
    for (int round = 0; round < 2_000; round++) {
      var plain = new LocalIntervals(0);
      var merged = new LocalIntervals(0);
      for (int left = random.nextInt(12); left > 0; left--) {
        int start = random.nextInt(STATES);
        int end = random.nextInt(6) == 0 ? LocalIntervals.FOREVER : start + 1 + random.nextInt(3);
        long value = random.nextInt(5) - 2;
        plain.add(start, end, value);
        merged.add(start, end, value);
        merged = random.nextInt(3) == 0 ? merged.merged(fold) : merged;
      }
      assertThat(values(merged, fold)).isEqualTo(values(plain, fold));
      if (fold != Fold.SUM) {
        assertThat(values(merged, Fold.ANY)).isEqualTo(values(plain, Fold.ANY));
      }
    }
  }

  private static long[] values(LocalIntervals intervals, Fold fold) {
    return IntStream.range(0, STATES + 4).mapToLong(intervals.fold(fold)::valueAt).toArray();
  }
}
