package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Parts of the components of {@link TiedEvents}, with no pass over the run. It joins only the two
 * ends of each barred message, the events around each forbidden state, and those that keep a {@link
 * LevelPair} level.
 */
public final class DirectTies {
  private static final int STEPS_PER_MESSAGE = 12;

  private final Run run;
  private final IntUnaryOperator levelled;
  private final Int2ObjectMap<Local> guards = new Int2ObjectOpenHashMap<>(2);

  /** A forest, in which each event leads to a lower number. */
  private final Int2IntOpenHashMap links = new Int2IntOpenHashMap();

  /** For the cuts at which this condition is true. */
  public DirectTies(GroundTerm condition, Optional<LevelPair> level, Run run, Meter meter) {
    this.run = run;
    this.levelled =
        event -> level.isEmpty() ? event : level.get().representative(event, run, meter);
    for (GroundTerm conjunct : condition.conjuncts()) {
      if (conjunct instanceof Local guard) {
        guards.put(guard.process(), guard);
      }
    }
    for (GroundTerm conjunct : condition.conjuncts()) {
      int[] messages = barredBy(conjunct);
      meter.charge(1 + (long) STEPS_PER_MESSAGE * messages.length);
      for (int message : messages) {
        int one = componentOf(run.send(message));
        int other =
            run.receive(message) == Run.LOST
                ? TiedEvents.IN_NONE
                : componentOf(run.receive(message));
        if (one != other) {
          links.put(Math.max(one, other), Math.min(one, other));
        }
      }
    }
  }

  /** The messages of which a condition says that none is in flight. */
  public static int[] barredBy(GroundTerm condition) {
    return condition instanceof Threshold(Traffic traffic, long bound, boolean reached)
            && !reached
            && bound == 1
            && traffic.min() == 0
        ? traffic.messages()
        : IntArrays.EMPTY_ARRAY;
  }

  /** Whether some event is both in all those cuts and in none. */
  public boolean leaveNoCut() {
    return links.containsKey(TiedEvents.IN_ALL);
  }

  public int componentOf(int event) {
    int at = levelled.applyAsInt(event);
    at = at < 0 ? at : firstOfItsLeap(at);
    while (links.containsKey(at)) {
      int next = links.get(at);
      int further = links.getOrDefault(next, next);
      links.put(at, further);
      at = further;
    }
    return at;
  }

  /** An event that starts from a forbidden state comes with the one that left the allowed ones. */
  private int firstOfItsLeap(int event) {
    Local guard = guards.get(run.processOf(event));
    if (guard == null) {
      return event;
    }
    int state = run.number(event);
    int piece = guard.pieceAt(guard.isTrueAt(state) ? state - 1 : state);
    if (guard.values()[piece] != 0) {
      return event;
    } else if (piece == guard.first() || piece == guard.last()) {
      return piece == guard.first() ? TiedEvents.IN_ALL : TiedEvents.IN_NONE;
    }
    return event - state + guard.states()[piece];
  }
}
