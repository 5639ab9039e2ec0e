package io.cutcheck.verify.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small runs never have ranges long enough for the upper levels of the tree. */
class RangeExtremesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 17, 64, 65, 200, 512, 1500})
  void givesTheExtremesOfAnyRange(int size) {
    var random = new Random(size);
    // What lies beyond the size must not count.
    long[] values = random.longs(size + 9).toArray();
    var extremes = new RangeExtremes(values, size);
    for (int trial = 0; trial < 2_000; trial++) {
      int from = random.nextInt(size);
      int to = trial % 4 == 0 ? size : random.nextInt(from, size) + 1;
      assertThat(extremes.extreme(true, from, to))
          .isEqualTo(Arrays.stream(values, from, to).max().orElseThrow());
      assertThat(extremes.extreme(false, from, to))
          .isEqualTo(Arrays.stream(values, from, to).min().orElseThrow());
    }
  }
}
