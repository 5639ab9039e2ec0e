package io.cutcheck.verify.batch;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** What all the operators of one block's join share. For one thread. */
public final class BlockContext {
  /** What a call costs beyond its rows. */
  private static final int STEPS_PER_CALL = 8;

  public final Run run;
  public final RunColumns columns;

  /** The order that the language's {@code before} asks about. */
  public final Precedence events;

  /** The order that cuts keep to: the same, or that of a schedule. */
  public final Precedence order;

  public final Meter meter;
  public final Sizes sizes;

  /** By process, its first event. */
  public final int[] first;

  /** All cases lie in this box. */
  public CutInterval box;

  /** The names of the outermost block. */
  public List<Name> outerNames = List.of();

  /** For a name that only numbers some values, how many those are. */
  public Map<Name, Integer> domainSizes = Map.of();

  /**
   * Those of them that a {@code for} binds. They stand for their messages whether or not the cut
   * has these, and only the cases that every schedule passes matter.
   */
  public List<Name> fixedMessages = List.of();

  /** Each operator is done with it before it calls another. */
  final BatchSearch search;

  private final IntSupplier numbers;
  private final Map<StatePath, StateLocator> locators = new HashMap<>();
  private int operators;

  /**
   * Any sizes from 2 on give the same answers. Tests lower them, so that small runs reach all code.
   *
   * @param batch the most rows in a batch
   * @param zone the most rows in a zone that is not divided, and the most parts of one that is
   */
  public record Sizes(int batch, int zone) {
    private static final int BATCH_ROWS = 512;
    private static final int MOST_ZONE_PARTS = 8;
    public static final Sizes USUAL = new Sizes(BATCH_ROWS, MOST_ZONE_PARTS);

    /** A small run would spend more on making each operator's arrays than on filling them. */
    public static Sizes of(Run run) {
      return new Sizes(Math.min(BATCH_ROWS, 64 + run.events() / 256 * 2), MOST_ZONE_PARTS);
    }
  }

  /**
   * @param numbers gives numbers that no name has
   */
  public BlockContext(
      RunColumns columns,
      Precedence events,
      Precedence order,
      Sizes sizes,
      IntSupplier numbers,
      Meter meter) {
    this.run = columns.run();
    this.columns = columns;
    this.events = events;
    this.order = order;
    this.sizes = sizes;
    this.numbers = numbers;
    this.search = new BatchSearch(sizes.batch);
    this.meter = meter;
    this.first = IntStream.rangeClosed(0, run.processes()).map(run::first).toArray();
  }

  /** A context for another block in the same box, which may take only so many steps. */
  public BlockContext within(long steps) {
    var other = new BlockContext(columns, events, order, sizes, numbers, meter.share(steps));
    other.box = box;
    return other;
  }

  /** Whether each of the run's processes has one state in the box. Ticks may have more. */
  public boolean hasOneCut() {
    return Arrays.equals(box.lower(), 0, run.processes(), box.upper(), 0, run.processes());
  }

  /** A slot, or the number of a name, that nothing else has. */
  public int newSlot() {
    return numbers.getAsInt();
  }

  public RowBatch newBatch() {
    return new RowBatch(sizes.batch);
  }

  /** A batch of one case, which binds nothing and has all the cuts of the box. */
  public RowBatch unit() {
    RowBatch unit = newBatch();
    unit.size = 1;
    return unit;
  }

  /** Counts the work of one loop over a batch. */
  public void charge(long steps) {
    meter.charge(STEPS_PER_CALL + steps);
  }

  /** Each operator is done with it before it calls another. */
  StateLocator locator(StatePath path) {
    return locators.computeIfAbsent(path, _ -> new StateLocator(this, path));
  }

  void countOperator() {
    if (++operators > CheckerLimits.JOIN_OPERATORS) {
      throw new CheckerLimitReached("the query is too large for the checker to join");
    }
  }
}
