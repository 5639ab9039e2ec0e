package io.cutcheck.detect.search.levels;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Spill;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lost row would be a wrong {@code held}. */
class LevelStoreTest {
  private static final int LANES = 100;

  @ParameterizedTest
  @CsvSource({"1, 12", "1, 18", "1, 63", "2, 6", "2, 63", "5, 3", "40, 1"})
  void thePartsHoldEveryRowOnceAndInOrder(int words, int bits) {
    Random random = new Random(words * 100L + bits);
    LevelStore frontiers = new LevelStore(LANES, words, Spill.inMemory().open());
    SortedSet<long[]> added = new TreeSet<>(Arrays::compare);
    for (int batch = 0; batch < 40; batch++) {
      CutRows rows = new CutRows(words);
      for (int left = random.nextInt(1 << batch % 14); left > 0; left--) {
        long[] row = new long[words];
        Arrays.setAll(row, _ -> extremeOrAny(random) >>> Long.SIZE - bits);
        rows.add(row);
        added.add(row);
      }
      PackedCuts.pack(rows).forEach(frontiers::add);
    }
    frontiers.advance();
    List<CutRows> parts = new ArrayList<>();
    frontiers
        .parts()
        .forEachRemaining(part -> parts.add(LevelPart.of(part.toBytes(), words).cuts()));
    List<long[]> found = new ArrayList<>();
    for (CutRows part : parts) {
      for (int row = 0; row < part.size(); row++) {
        found.add(part.read(row, new long[words]));
      }
    }
    assertThat(parts).hasSizeGreaterThan(3);
    assertThat(Arrays.deepEquals(found.toArray(), added.toArray())).isTrue();
  }

  private static long extremeOrAny(Random random) {
    return random.nextInt(20) == 0 ? -random.nextInt(2) : random.nextLong();
  }
}
