package io.cutcheck.detect.loops;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.loops.EventBlock.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Lists the generators that look at one event at a time, all in one pass over the logs and without
 * a join. Each filter is evaluated for all of a block's events that are still selected.
 */
public final class EventScan {
  public static final int MOST_ROWS = EventBlock.SIZE;

  private static final int[] ALL = IntStream.range(0, EventBlock.SIZE).toArray();

  /** Some rows of one generator and one process. The arrays are used again. */
  public static final class Rows {
    public final int generator;

    /** By part of the row. */
    public final long[][] values;

    public final boolean[] areText;
    public final int[] events = new int[EventBlock.SIZE];
    public int process;
    public int count;

    private Rows(int generator, int width) {
      this.generator = generator;
      this.values = new long[width][];
      this.areText = new boolean[width];
    }
  }

  private record Lister(Rows rows, int[] processes, List<Term> filters, List<Term> parts) {}

  private final Trace trace;
  private final EventBlock block;
  private final List<Lister> listers = new ArrayList<>();
  private final int[] places = new int[EventBlock.SIZE];
  private long terms;

  public EventScan(Trace trace, StringCodes codes) {
    this.trace = trace;
    this.block = new EventBlock(trace, codes);
  }

  /** 0 for the event's own state, 1 for the one before, and -1 for any other. */
  public static int stepsBack(Expr.StateRef state) {
    return switch (state) {
      case Expr.StateRef.Bound _ -> 0;
      case Expr.StateRef.Previous(Expr.StateRef.Bound _) -> 1;
      default -> -1;
    };
  }

  /** False if the generator is of another kind. */
  public boolean add(int number, Expr.Aggregate generator) {
    if (generator.clauses().size() > 1
        || !(generator.domain() instanceof Expr.Domain.EventStates events)) {
      return false;
    }
    List<Expr> parts = generator.body().children();
    List<Expr> filters =
        generator.filter().orElse(null) instanceof Expr.And and
            ? and.operands()
            : generator.filter().stream().toList();
    List<Expr> all = Lists.concat(parts, filters).stream().flatMap(Expr::descendants).toList();
    if (!all.stream().allMatch(EventBlock::takes)
        || Lists.any(generator.body().states(), it -> stepsBack(it) < 0)) {
      return false;
    }
    Rows rows = new Rows(number, parts.size());
    for (int at = 0; at < parts.size(); at++) {
      rows.areText[at] = block.isText(parts.get(at));
    }
    all.forEach(it -> terms += it instanceof Expr.InList list ? list.literals().size() : 1);
    listers.add(
        new Lister(
            rows,
            events.glob().placesIn(trace.processNames()),
            Lists.map(filters, block::compile),
            Lists.map(parts, block::compile)));
    return true;
  }

  public void run(Meter meter, Consumer<Rows> action) {
    for (int process = 0; process < trace.processNames().size() && !listers.isEmpty(); process++) {
      int length = trace.events().countOf(process);
      for (int state = 0; state < length; state += EventBlock.SIZE) {
        int size = Math.min(EventBlock.SIZE, length - state);
        meter.charge(size * (2 + terms / 8));
        block.load(process, state, size);
        for (Lister lister : listers) {
          if (Arrays.binarySearch(lister.processes, process) >= 0 && select(lister, size)) {
            action.accept(filled(lister, process, trace.events().first(process) + state));
          }
        }
      }
    }
  }

  private boolean select(Lister lister, int size) {
    System.arraycopy(ALL, 0, places, 0, size);
    int count = size;
    for (Term filter : lister.filters) {
      long[] passes = filter.at(places, count);
      int kept = 0;
      for (int at = 0; at < count; at++) {
        places[kept] = places[at];
        kept += (int) passes[at];
      }
      count = kept;
    }
    lister.rows.count = count;
    return count > 0;
  }

  private Rows filled(Lister lister, int process, int first) {
    Rows rows = lister.rows;
    rows.process = process;
    for (int at = 0; at < rows.count; at++) {
      rows.events[at] = first + places[at];
    }
    Arrays.setAll(rows.values, part -> lister.parts.get(part).at(places, rows.count));
    return rows;
  }
}
