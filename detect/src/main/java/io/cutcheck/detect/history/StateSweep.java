package io.cutcheck.detect.history;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Looks for an answer that no order gets past, even if each open operation could take effect any
 * number of times. It keeps the set of states that the key may be in, and for each open operation
 * the set that it may be in once that has taken effect. With many clients and few values, a failure
 * is nearly always of this kind: a value that nothing could have stored in time. Cost: the answers
 * times the open operations times the states.
 */
final class StateSweep {
  static final int NONE = -1;

  private static final long STEPS_PER_TRY = 6;

  private final KeyHistory history;
  private final Machine machine;
  private final Unanswered unanswered;
  private final OrderPrefix prefix;

  /** A set has a bit for each place here. */
  private final LongArrayList states = new LongArrayList();

  private final Long2IntOpenHashMap places = new Long2IntOpenHashMap();
  private final List<BitSet> successors = new ArrayList<>();
  private final Int2ObjectOpenHashMap<BitSet> onceTaken = new Int2ObjectOpenHashMap<>();
  private final IntArrayList open = new IntArrayList();

  StateSweep(KeyHistory history, Machine machine) {
    this.history = history;
    this.machine = machine;
    this.unanswered = new Unanswered(history, machine);
    this.prefix = new OrderPrefix(history, machine, null);
  }

  /**
   * Call it once. {@link #NONE} if it finds none within so many steps.
   *
   * @param anchor an answered operation whose state is certain, after which it starts; or none
   */
  int firstBlocked(int anchor, long steps, Meter meter) {
    meter.charge(6L * history.rows().length);
    BitSet possible = new BitSet();
    possible.set(placeOf(anchor == NONE ? machine.start() : machine.certainlyAfter(anchor)));
    for (int other = 0; other <= anchor; other++) {
      if (other == anchor || history.requires(anchor, other)) {
        prefix.take(other);
      }
    }
    for (long start = meter.used();
        prefix.due() < history.answered() && meter.used() - start < steps; ) {
      int due = prefix.due();
      listOpen(due);
      BitSet reached = explore(possible, meter);
      possible =
          anchor == NONE || history.requires(due, anchor)
              ? close(onceTaken.get(due), meter)
              : reached;
      if (possible.isEmpty()) {
        return due;
      }
      onceTaken.remove(due);
      for (BitSet taken : onceTaken.values()) {
        close(taken, meter).and(possible);
      }
      prefix.take(due);
    }
    return NONE;
  }

  private void listOpen(int due) {
    open.clear();
    for (int operation = prefix.firstOpen();
        operation != NONE;
        operation = prefix.openAfter(operation)) {
      open.add(operation);
    }
    for (int group = unanswered.groupFrom(0, due);
        group != NONE;
        group = unanswered.groupFrom(group + 1, due)) {
      open.add(unanswered.next(group));
    }
  }

  /** Tries each open operation in each state that can be reached from these, and returns those. */
  private BitSet explore(BitSet from, Meter meter) {
    BitSet reached = (BitSet) from.clone();
    IntArrayList left = IntArrayList.toList(from.stream());
    while (!left.isEmpty()) {
      int place = left.popInt();
      long state = states.getLong(place);
      meter.charge(open.size() * (STEPS_PER_TRY + machine.cost(state)));
      successors.get(place).clear();
      for (int operation : open) {
        BitSet taken =
            operation < history.answered()
                ? onceTaken.computeIfAbsent(operation, _ -> new BitSet())
                : reached;
        long after = machine.after(state, operation);
        if (after != Machine.REFUSED) {
          int next = placeOf(after);
          if (!reached.get(next)) {
            reached.set(next);
            left.push(next);
          }
          successors.get(place).set(next);
          taken.set(next);
        }
      }
    }
    return reached;
  }

  private int placeOf(long state) {
    if (!places.containsKey(state)) {
      places.put(state, states.size());
      states.add(state);
      successors.add(new BitSet());
    }
    return places.get(state);
  }

  /** Adds all that its states lead to, and returns it. */
  private BitSet close(BitSet set, Meter meter) {
    for (int known = -1; known < set.cardinality(); ) {
      known = set.cardinality();
      meter.charge(known * (2L + states.size() / Long.SIZE));
      for (int place = set.nextSetBit(0); place >= 0; place = set.nextSetBit(place + 1)) {
        set.or(successors.get(place));
      }
    }
    return set;
  }
}
