package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HybridTableTest {
  @ParameterizedTest
  @ValueSource(longs = {50, 3000, 40_000, Long.MAX_VALUE})
  void agreesWithAPlainMapWhileKeysMoveToTheArray(long range) {
    var random = new Random(range);
    var table = new HybridTable();
    var plain = new HashMap<Long, Integer>();
    for (int number = 0; number < 20_000; number++) {
      // Some keys differ from a small one only above their lowest 32 bits.
      long key = random.nextLong(-5, range) + (random.nextInt(10) == 0 ? 1L << 32 : 0);
      assertThat(table.get(key)).isEqualTo(plain.getOrDefault(key, HybridTable.ABSENT));
      plain.putIfAbsent(key, number);
      assertThat(table.intern(key, number)).isEqualTo(plain.get(key));
    }
    plain.forEach((key, number) -> assertThat(table.get(key)).isEqualTo(number));
  }
}
