package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsTest {
  private static final List<Object> PARTS =
      List.of(
          "", "\0", "\0a", "a", "a\0", "a\0b", "a\1", "ab", "é", Long.MIN_VALUE, -1L, 0L, 1L, 256L);

  @Test
  void keysSortAsTheirTuplesAndBeginOnlyLongerOnes() {
    var keys = new ArrayList<Key>();
    for (Object first : PARTS) {
      keys.add(Key.EMPTY.with(first));
      PARTS.forEach(second -> keys.add(Key.EMPTY.with(first, second)));
    }

    assertThat(keys).isSorted().doesNotHaveDuplicates();
    assertThat(PARTS.stream().map(part -> Key.EMPTY.with(part, 7L).parts().getFirst()))
        .isEqualTo(PARTS);
    for (Object first : PARTS) {
      assertThat(keys.stream().filter(key -> key.startsWith(Key.EMPTY.with(first))))
          .hasSize(PARTS.size() + 1);
    }
  }

  @Test
  void aTransactionReadsAsItsChangesWouldLeaveTheRows() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var base = new MemoryRows();
      IntStream.range(0, 80).forEach(_ -> base.apply(List.of(change(random, 1))));
      MemoryRows expected = base.copy();
      var tx = new Transaction(base, 1);
      for (int step = random.nextInt(200); step > 0; step--) {
        Row change = change(random, 7);
        tx.write(change.key(), change.value());
        expected.apply(List.of(change));
      }
      Key from = key(random);
      Key before = key(random);
      int limit = 1 + random.nextInt(20);

      assertThat(tx.scan(from, before, limit))
          .as("seed %d", seed)
          .isEqualTo(expected.scan(from, before, limit));
      assertThat(tx.stream(Key.EMPTY, before)).isEqualTo(expected.scan(Key.EMPTY, before, 1000));
      assertThat(tx.get(from)).isEqualTo(expected.get(from));
    }
  }

  @Test
  void rememberedScansChangeNoAnswer() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var base = new MemoryRows();
      IntStream.range(0, seed).forEach(_ -> base.apply(List.of(change(random, 1))));
      var rows = new ScannedRows(base);
      for (int step = 0; step < 100; step++) {
        Key from = random.nextBoolean() ? key(random) : key(random).successor();
        Key before = key(random);
        int limit = random.nextInt(8);
        assertThat(rows.get(from)).isEqualTo(base.get(from));
        assertThat(rows.scan(from, before, limit))
            .as("seed %d", seed)
            .isEqualTo(base.scan(from, before, limit));
      }
    }
  }

  /** Writes a row, and then thinks better of it. */
  public record Regret() implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      tx.write(Key.EMPTY.with("row"), new byte[1]);
      throw Refusal.busy("not now");
    }
  }

  @Test
  void aRefusedCommandChangesNothing() {
    var catalog = new MemoryCatalog();

    assertThatThrownBy(() -> catalog.execute(new Regret()))
        .isInstanceOf(Unavailable.class)
        .matches(failure -> Refusal.is(Refusal.Kind.BUSY, failure));
    assertThat(catalog.<byte[]>inspect(rows -> rows.get(Key.EMPTY.with("row")))).isNull();
  }

  private static Key key(Random random) {
    return Key.EMPTY.with(random.nextInt(100));
  }

  private static Row change(Random random, int deletionsInTen) {
    boolean deletes = random.nextInt(10) < deletionsInTen;
    return new Row(key(random), deletes ? null : new byte[] {(byte) random.nextInt()});
  }
}
