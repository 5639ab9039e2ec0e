package io.cutcheck.detect.search.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The ledger over lopsided trees of boxes, with a network and owners that do their worst. */
class LedgerSimulationTest {
  private static final int HISTORIES = 5_000;

  /** The numbers below {@code size}, split unevenly down to single ones. One may be the needle. */
  private record Tree(long seed, int size, int needle) {
    UnitResult run(SearchUnit unit) {
      IntArrayList splits = new IntArrayList(unit.path().splits());
      long visited = 0;
      UnitResult.End end = null;
      long steps = 0;
      while (end == null) {
        int[] box = boxOf(splits);
        if (steps++ == unit.stepLimit()) {
          end = new UnitResult.Stopped(new SplitPath(splits.toIntArray()));
        } else if (box[1] - box[0] > 1) {
          int split = new SplittableRandom(seed + splits.hashCode()).nextInt(box[0] + 1, box[1]);
          splits.push(SplitPath.split(split, false));
        } else if (box[0] == needle) {
          end = new UnitResult.Found(new int[] {needle});
        } else {
          visited++;
          while (splits.size() > unit.floor() && SplitPath.isWith(splits.topInt())) {
            splits.popInt();
          }
          if (splits.size() == unit.floor()) {
            end = new UnitResult.Covered();
          } else {
            splits.push(splits.popInt() | 1);
          }
        }
      }
      return new UnitResult(
          unit.serial(), new WorkTotals(steps, 0, BigInteger.valueOf(visited)), end);
    }

    private int[] boxOf(IntArrayList splits) {
      int[] box = {0, size};
      splits.forEach(split -> box[SplitPath.isWith(split) ? 0 : 1] = SplitPath.moveOf(split));
      return box;
    }
  }

  @Test
  void everyHistoryEndsAsTheUndisturbedOne() {
    int[] ends = new int[3];
    for (int seed = 0; seed < HISTORIES; seed++) {
      Random random = new Random(seed);
      int size = 1 + random.nextInt(seed % 250 == 0 ? 8_000 : 150);
      Tree tree = new Tree(seed, size, random.nextInt(3 * size));
      int stepLimit = 1 + random.nextInt(8);
      long budget = random.nextInt(8 * size);
      UnitLedger calm = new UnitLedger(stepLimit);
      UnitLedger.Result result = runCalmly(tree, calm, budget);
      assertThat(runWildly(tree, stepLimit, budget, random))
          .as("seed %d", seed)
          .isEqualTo(told(calm, result));
      if (result instanceof UnitLedger.AllCovered) {
        assertThat(tree.needle()).as("seed %d", seed).isGreaterThanOrEqualTo(size);
        assertThat(calm.tally().cuts()).as("seed %d", seed).isEqualTo(size);
      }
      ends[
          result instanceof UnitLedger.AllCovered
              ? 0
              : result instanceof UnitLedger.Witness ? 1 : 2]++;
    }
    assertThat(Arrays.stream(ends).min().orElseThrow()).isGreaterThan(HISTORIES / 10);
  }

  @Test
  void aLedgerWithAUnitRemovedOrRepeatedIsRefused() {
    Tree tree = new Tree(1, 1_000, -1);
    UnitLedger ledger = new UnitLedger(5);
    runCalmly(tree, ledger, 300);
    byte[] whole = ledger.toBytes();
    assertThat(UnitLedger.of(whole).toBytes()).isEqualTo(whole);
    List<SearchUnit> units = List.copyOf(ledger.openFrom(0));
    assertThat(units).hasSizeGreaterThan(10);
    byte[] head = Arrays.copyOf(whole, whole.length - checkpoint(new byte[0], units).length);
    for (SearchUnit unit : units) {
      List<SearchUnit> changed = new ArrayList<>(units);
      changed.remove(unit);
      assertThatThrownBy(() -> UnitLedger.of(checkpoint(head, changed)))
          .hasMessageContaining("gap");
      changed.add(unit);
      changed.add(new SearchUnit(Long.MAX_VALUE, unit.path(), unit.floor(), 5, 0));
      assertThatThrownBy(() -> UnitLedger.of(checkpoint(head, changed)))
          .hasMessageContaining("overlap");
    }
  }

  @Test
  void anOutcomeFromOutsideItsUnitIsRefused() {
    UnitLedger ledger = new UnitLedger(5);
    runCalmly(new Tree(1, 1_000, -1), ledger, 300);
    UnitLedger resumed = UnitLedger.of(ledger.toBytes());
    SearchUnit first = resumed.openFrom(0).getFirst();
    SplitPath elsewhere = first.path().sibling(0);
    resumed.receive(
        new UnitResult(first.serial(), WorkTotals.NOTHING, new UnitResult.Stopped(elsewhere)));
    assertThatThrownBy(() -> resumed.book(Long.MAX_VALUE)).hasMessageContaining("outside");
  }

  private static byte[] checkpoint(byte[] head, List<SearchUnit> units) {
    WireWriter wire = new WireWriter();
    units.forEach(unit -> wire.put(unit.toBytes()));
    byte[] tail = wire.toBytes();
    byte[] both = Arrays.copyOf(head, head.length + tail.length);
    System.arraycopy(tail, 0, both, head.length, tail.length);
    return both;
  }

  private static UnitLedger.Result runCalmly(Tree tree, UnitLedger ledger, long budget) {
    Optional<UnitLedger.Result> result = Optional.empty();
    while (result.isEmpty()) {
      ledger.receive(tree.run(ledger.openFrom(0).getFirst()));
      result = ledger.book(budget);
    }
    return result.get();
  }

  /** Outcomes are lost, repeated and reordered, and outlive the owners who asked for them. */
  private static String runWildly(Tree tree, int stepLimit, long budget, Random random) {
    UnitLedger ledger = new UnitLedger(stepLimit);
    List<byte[]> checkpoints = new ArrayList<>(List.of(ledger.toBytes()));
    List<byte[]> network = new ArrayList<>();
    int takeovers = random.nextInt(6);
    while (true) {
      int roll = random.nextInt(100);
      if (roll < 45) {
        List<SearchUnit> open = List.copyOf(ledger.openFrom(0));
        SearchUnit unit = open.get(random.nextInt(1 + random.nextInt(open.size())));
        network.add(tree.run(SearchUnit.of(unit.toBytes())).toBytes());
      } else if (roll < 95 && !network.isEmpty()) {
        int index = random.nextInt(network.size());
        byte[] outcome = roll < 55 ? network.get(index) : network.remove(index);
        if (roll < 87) {
          ledger.receive(UnitResult.of(outcome));
        }
        Optional<UnitLedger.Result> result = ledger.book(budget);
        if (result.isPresent()) {
          return told(ledger, result.get());
        }
      } else if (roll == 97) {
        checkpoints.add(ledger.toBytes());
      } else if (roll == 98 && takeovers-- > 0) {
        ledger = UnitLedger.of(checkpoints.get(random.nextInt(checkpoints.size())));
      }
    }
  }

  private static String told(UnitLedger ledger, UnitLedger.Result result) {
    String end =
        result instanceof UnitLedger.Witness(int[] positions)
            ? Arrays.toString(positions)
            : result.toString();
    return end + " after " + ledger.tally() + " with " + Arrays.hashCode(ledger.toBytes());
  }
}
