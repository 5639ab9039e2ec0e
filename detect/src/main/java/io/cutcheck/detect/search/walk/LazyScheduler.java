package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.CutCursor;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.Schedule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** Runs an order without cycles lazily: no event before something that was asked for needs it. */
public final class LazyScheduler {
  private final EventOrder order;
  private final SearchSpace whole;
  private final CutCursor cursor;
  private final IntConsumer onEvent;
  private final IntArrayList wanted = new IntArrayList();

  LazyScheduler(EventOrder order, IntConsumer onEvent) {
    this.order = order;
    this.whole = SearchSpace.of(order);
    this.cursor = CutCursor.atLeast(whole);
    this.onEvent = onEvent;
  }

  /** The whole schedule in which a {@link FalseCutWalker} steps these lanes in turn. */
  public static Schedule replay(Program program, BitSet risky, int[] lanes) {
    SearchSpace space = program.space();
    Schedule.Builder schedule = new Schedule.Builder();
    EventOrder order = space.order();
    LazyScheduler lazy =
        new LazyScheduler(order, e -> schedule.run(order.events().processOf(e), 1));
    FalseCutWalker stepper =
        new FalseCutWalker(program, risky, move -> lazy.runThrough(space.eventOf(move)));
    boolean avoids = stepper.start();
    for (int lane : lanes) {
      avoids &= stepper.step(lane);
      stepper.walker().forget();
    }
    if (!avoids) {
      throw new IllegalStateException("an avoiding schedule could not be repeated");
    }
    lazy.finish();
    return schedule.build();
  }

  /** Runs the event, after all that it needs. */
  void runThrough(int event) {
    Edges needs = whole.needs();
    wanted.push(event);
    while (!wanted.isEmpty()) {
      int process = whole.laneOf(wanted.topInt());
      int next = cursor.position(process);
      if (next > wanted.topInt()) {
        wanted.popInt();
      } else if (cursor.allows(next)) {
        cursor.place(process, next + 1);
        cursor.forget();
        onEvent.accept(next);
      } else {
        for (int edge = needs.first(next); edge < needs.first(next + 1); edge++) {
          wanted.push(needs.target(edge));
        }
      }
    }
  }

  void finish() {
    for (int rank = 0; rank < order.openCount(); rank++) {
      runThrough(order.eventAt(rank));
    }
  }
}
