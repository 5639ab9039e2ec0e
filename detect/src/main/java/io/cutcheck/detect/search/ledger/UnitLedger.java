package io.cutcheck.detect.search.ledger;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.TreeMap;

/**
 * The state of one search over boxes: what is covered, and a queue of open units.
 *
 * <p>Outcomes may arrive in any order and any number of times, but they are <em>booked</em> in the
 * order of the queue, and only booking spends the budget, accepts a witness or makes new units. So
 * the sequence of ledgers depends on nothing but the question, and every open unit is one that a
 * single thread would run too: all of them can run at once. What a unit leaves is divided only
 * while the queue is short. Cold regions drain from the queue, the hot one divides to fill it, and
 * memory stays flat.
 *
 * <p>Invariant: the covered stretches and the open units tile the space.
 */
public final class UnitLedger {
  private static final long FORMAT = 1;
  private static final int MAX_OPEN_UNITS = 256;
  private static final int FEW_OPEN_UNITS = 32;
  private static final int MAX_NEW_BOXES = 3;
  private static final long STEPS_OF_A_LARGE_UNIT = 1 << 25;

  /** Units start small and grow with the steps spent, so that a small budget is used well too. */
  private static final int SPENT_PER_UNIT_STEP = 16;

  private final long leastStepLimit;
  private final NavigableMap<Long, SearchUnit> open = new TreeMap<>();
  private final Map<Long, UnitResult> arrived = new HashMap<>();
  private final CoverageCheck covered;
  private WorkTotals tally;
  private long nextSerial;

  public UnitLedger(long leastStepLimit) {
    this(leastStepLimit, new CoverageCheck(), WorkTotals.NOTHING, 0);
    enqueue(SplitPath.ROOT, 0, leastStepLimit);
  }

  private UnitLedger(
      long leastStepLimit, CoverageCheck covered, WorkTotals tally, long nextSerial) {
    this.leastStepLimit = leastStepLimit;
    this.covered = covered;
    this.tally = tally;
    this.nextSerial = nextSerial;
  }

  /** Why a search is over. */
  public sealed interface Result {}

  public record Witness(int[] positions) implements Result {}

  public record AllCovered() implements Result {}

  public record OutOfBudget() implements Result {}

  /** The open units with at least this serial number, in order. */
  public SequencedCollection<SearchUnit> openFrom(long serial) {
    return open.tailMap(serial, true).sequencedValues();
  }

  public WorkTotals tally() {
    return tally;
  }

  /** About how much of the work is done, if each open unit goes on at the pace of its parent. */
  public double share() {
    return tally.steps()
        / (tally.steps() + open.values().stream().mapToDouble(SearchUnit::guess).sum());
  }

  /** Keeps the outcome until its turn, unless its unit is not open. */
  public void receive(UnitResult outcome) {
    if (open.containsKey(outcome.serial())) {
      arrived.putIfAbsent(outcome.serial(), outcome);
    }
  }

  /**
   * Books all that has arrived and whose turn it is. A unit that overruns the budget stays open.
   */
  public Optional<Result> book(long budget) {
    while (!open.isEmpty()) {
      UnitResult outcome = arrived.get(open.firstKey());
      if (outcome == null) {
        return Optional.empty();
      }
      if (outcome.tally().steps() > budget - tally.steps()) {
        return Optional.of(new OutOfBudget());
      }
      if (outcome.end() instanceof UnitResult.Found found) {
        return Optional.of(new Witness(found.positions()));
      }
      book(open.pollFirstEntry().getValue(), arrived.remove(outcome.serial()));
    }
    checkTiling();
    return Optional.of(new AllCovered());
  }

  private void book(SearchUnit unit, UnitResult outcome) {
    tally = tally.plus(outcome.tally());
    if (outcome.end() instanceof UnitResult.Stopped(SplitPath stop)) {
      if (!stop.follows(unit.path(), unit.floor())) {
        throw new IllegalStateException("unit " + unit.serial() + " stopped outside its boxes");
      }
      covered.add(unit.start(), SearchPosition.start(stop));
      double part = stop.offsetBelow(unit.floor()) - unit.path().offsetBelow(unit.floor());
      divide(stop, unit.floor(), outcome.tally().steps() / Math.max(part, Double.MIN_NORMAL));
    } else {
      covered.add(unit.start(), unit.end());
    }
  }

  /**
   * The largest boxes that are left become units, and the rest goes on as one.
   *
   * @param pace the steps that all of the box at the floor would take
   */
  private void divide(SplitPath stop, int floor, double pace) {
    int room = MAX_OPEN_UNITS - 1 - open.size();
    int boxes = Math.min(room, open.size() < FEW_OPEN_UNITS ? MAX_NEW_BOXES : 1);
    int rest = floor;
    for (int depth = floor; depth < stop.depth() && boxes > 0; depth++) {
      if (!SplitPath.isWith(stop.splitAt(depth))) {
        rest = depth + 1;
        enqueue(stop.sibling(depth), rest, Math.scalb(pace, floor - rest));
        boxes--;
      }
    }
    enqueue(stop, rest, Math.scalb(pace, floor - rest) * (1 - stop.offsetBelow(rest)));
  }

  private void enqueue(SplitPath path, int floor, double guess) {
    long grown = Math.min(STEPS_OF_A_LARGE_UNIT, tally.steps() / SPENT_PER_UNIT_STEP);
    long stepLimit = Math.max(leastStepLimit, grown);
    open.put(nextSerial, new SearchUnit(nextSerial, path, floor, stepLimit, (long) guess));
    nextSerial++;
  }

  private void checkTiling() {
    CoverageCheck all = covered.copy();
    open.values().forEach(unit -> all.add(unit.start(), unit.end()));
    if (!all.isWhole()) {
      throw new IllegalStateException("the units of a search leave a gap");
    }
  }

  /** A checkpoint of all that is booked. */
  public byte[] toBytes() {
    WireWriter wire = new WireWriter().put(FORMAT).put(leastStepLimit);
    covered.write(wire);
    tally.write(wire);
    wire.put(nextSerial);
    open.values().forEach(unit -> wire.put(unit.toBytes()));
    return wire.toBytes();
  }

  /** Refuses a checkpoint whose units do not tile the space. */
  public static UnitLedger of(byte[] checkpoint) {
    ByteBuffer in = ByteBuffer.wrap(checkpoint);
    if (in.getLong() != FORMAT) {
      throw new IllegalArgumentException("not the checkpoint of a ledger");
    }
    UnitLedger ledger =
        new UnitLedger(in.getLong(), CoverageCheck.read(in), WorkTotals.read(in), in.getLong());
    while (in.hasRemaining()) {
      SearchUnit unit = SearchUnit.of(WireWriter.bytes(in));
      ledger.open.put(unit.serial(), unit);
    }
    ledger.checkTiling();
    return ledger;
  }
}
