package io.cutcheck.detect.history;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Searches depth first for a linearization of one key, after Wing and Gong, and Lowe ("Testing for
 * linearizability", 2017). Each operation is tried as late as it can be, and one that only looks is
 * taken as soon as it fits, which loses nothing. In one schedule, a write that nothing finds need
 * not be placed in advance: when it is due, it is <em>hidden</em> just before the last write, if it
 * was open then. A prefix is given up if one with the same answered operations and state has been.
 * It is known by a hash, so only the checker's word makes a failure certain. Cost: linear in the
 * operations, and exponential in how many are concurrent.
 */
final class OrderSearch {
  static final int MOST_KEPT = EngineLimits.GENERATED_ROWS;

  private static final int STEPS_PER_MOVE = 12;
  private static final int STEPS_PER_ENTRY = 60;
  private static final int NONE = -1;

  // A prefix tries its moves in stages. The last three are of operations without an answer.
  private static final int DUE = 0;
  private static final int OPEN = 1;
  private static final int FOR_DUE = 2;
  private static final int FOR_OPEN = 3;
  private static final int FOR_UNANSWERED = 4;

  /** How it treats the operations without an answer. */
  enum Mode {
    /** It keeps no account of which ones a failed prefix had used, so it may miss an order. */
    GREEDY,
    /** They may take effect many times, so only a failure means anything. */
    REPEATING,
    EXACT
  }

  private final KeyHistory history;
  private final Machine machine;
  private final Mode mode;
  private final Meter meter;
  private final OrderPrefix prefix;
  private final Unanswered unanswered;
  private final Shortcuts shortcuts;
  private final Lookers lookers;
  private final Furthest furthest = new Furthest();
  private final boolean isOneSchedule;

  /** Null, but for a greedy search of a queue. */
  private final QueueGuide guide;

  /**
   * By the hash of a prefix that is given up, its last entry: a use, a last write, and the entry
   * before.
   */
  private final Long2IntOpenHashMap givenUp = new Long2IntOpenHashMap();

  private final IntArrayList entries = IntArrayList.of(0);

  /**
   * For each shorter prefix on the way: its length, stage, cursor and last write; and its state.
   */
  private final IntArrayList frames = new IntArrayList();

  private final LongArrayList states = new LongArrayList();

  private long state;
  private int stage;
  private int cursor;

  /** What was due when the prefix took its last write. */
  private int lastWrite = NONE;

  private long steps;
  private int anchor = NONE;

  /** It passes once all before this one are taken. */
  private int goal;

  OrderSearch(KeyHistory history, Machine machine, Mode mode, Meter meter) {
    meter.charge(4L * history.rows().length);
    this.history = history;
    this.machine = machine;
    this.mode = mode;
    this.meter = meter;
    this.guide =
        mode == Mode.GREEDY && machine instanceof QueueMachine queue
            ? new QueueGuide(history, queue)
            : null;
    this.prefix = new OrderPrefix(history, machine, guide);
    this.unanswered = new Unanswered(history, machine);
    this.shortcuts = new Shortcuts(history, machine, prefix, this::isOptional);
    this.lookers = new Lookers(history, machine, prefix, this::isOptional);
    this.isOneSchedule = Arrays.equals(history.from(), history.to());
    this.state = machine.start();
    this.goal = history.answered();
  }

  /**
   * Asks only about what follows an answered operation whose state is certain. Whatever may precede
   * that one need not take effect, so again only a failure means anything.
   *
   * @param last it passes as soon as it gets beyond this one
   */
  void startAfter(int operation, int last) {
    anchor = operation;
    goal = last + 1;
    state = machine.certainlyAfter(anchor);
    for (int other = 0; other <= anchor; other++) {
      if (other == anchor || history.requires(anchor, other)) {
        prefix.take(other);
      }
    }
  }

  Furthest furthest() {
    return furthest;
  }

  /**
   * Call it once.
   *
   * @param patience it stops when it has got no further for so many steps
   */
  SearchResult run(long patience) {
    int best = NONE;
    long bestAt = meter.used();
    boolean isAlive = lookers.takeAll(state);
    while (!isAlive || prefix.due() < goal) {
      if (isAlive && prefix.due() > best) {
        best = prefix.due();
        bestAt = meter.used();
      } else if (meter.used() - bestAt > patience) {
        return SearchResult.STALLED;
      }
      meter.charge(
          STEPS_PER_MOVE + shortcuts.steps + (steps + lookers.steps) * (1 + machine.cost(state)));
      steps = 0;
      shortcuts.steps = 0;
      lookers.steps = 0;
      if (isAlive && move()) {
        isAlive = lookers.takeAll(state) && !isGivenUp() && !starves();
      } else if (frames.isEmpty()) {
        return SearchResult.FAILS;
      } else {
        retreat();
        isAlive = true;
      }
    }
    return SearchResult.PASSES;
  }

  /** Once it has passed, the rows of its order. */
  int[] order() {
    int[] order = prefix.inOrder(0);
    Arrays.setAll(order, at -> history.rows()[order[at]]);
    return order;
  }

  private void advance(int operation, long next, boolean hides) {
    frames.add(prefix.taken.size());
    frames.add(stage);
    frames.add(cursor);
    frames.add(lastWrite);
    states.add(state);
    lastWrite = isOneSchedule && !hides && machine.overwrites(operation) ? prefix.due() : lastWrite;
    prefix.take(operation, hides);
    state = next;
    stage = DUE;
    cursor = 0;
  }

  private void retreat() {
    state = states.popLong();
    lastWrite = frames.popInt();
    cursor = frames.popInt();
    stage = frames.popInt();
    prefix.shortenTo(frames.popInt());
    if (stage >= FOR_DUE && mode != Mode.REPEATING) {
      unanswered.giveBack();
    }
  }

  /** Makes the next move from this prefix, if there is one. */
  private boolean move() {
    int due = prefix.due();
    while (stage == DUE && cursor < 2) {
      if (cursor++ == 0 ? tryAnswered(due) : tryPassingOver(due)) {
        return true;
      }
    }
    if (stage == DUE) {
      stage = OPEN;
      cursor = prefix.firstOpen();
    }
    while (stage == OPEN && cursor != NONE) {
      int operation = cursor;
      cursor = prefix.openAfter(operation);
      if (operation != due && tryAnswered(operation)) {
        return true;
      }
    }
    if (stage == OPEN) {
      giveUp();
      stage = FOR_DUE;
      cursor = 0;
    }
    for (; stage <= FOR_UNANSWERED; stage++, cursor = 0) {
      for (int group = unanswered.groupFrom(cursor, due);
          group != NONE;
          group = unanswered.groupFrom(cursor, due)) {
        cursor = group + 1;
        if (tryUnanswered(group)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean tryAnswered(int operation) {
    long next = machine.onlyLooks(operation) ? Machine.REFUSED : allowedAfter(operation);
    boolean isEarly = isOneSchedule && operation != prefix.due();
    if (next == Machine.REFUSED
        || isEarly
            && (machine.overwrites(operation) && stageThatWants(next, FOR_UNANSWERED) == NONE
                || shortcuts.hasEarlierTwin(operation))) {
      return false;
    }
    advance(operation, next, false);
    return true;
  }

  private boolean tryPassingOver(int operation) {
    if (!isOptional(operation)
        && !(machine.overwrites(operation) && history.from()[operation] <= lastWrite)) {
      return false;
    }
    advance(operation, state, true);
    return true;
  }

  private boolean isOptional(int operation) {
    return anchor != NONE && !history.requires(operation, anchor);
  }

  private boolean tryUnanswered(int group) {
    int operation = unanswered.next(group);
    long next = allowedAfter(operation);
    if (next == Machine.REFUSED || next == state || stageThatWants(next, stage) != stage) {
      return false;
    }
    if (mode != Mode.REPEATING) {
      unanswered.use(group);
    }
    advance(operation, next, false);
    return true;
  }

  private long allowedAfter(int operation) {
    steps++;
    long next =
        guide != null && guide.forbids(operation, state, prefix.due())
            ? Machine.REFUSED
            : lookers.after(state, operation);
    return next == Machine.REFUSED || lookers.lackedBy(operation, prefix.due()) != NONE
        ? Machine.REFUSED
        : next;
  }

  /**
   * The first stage, up to the last, that has an operation which could find a state. What is not
   * due can be put off unless the next operation does.
   */
  private int stageThatWants(long next, int last) {
    if (wants(prefix.due(), next)) {
      return FOR_DUE;
    }
    for (int open = last > FOR_DUE ? prefix.firstOpen() : NONE;
        open != NONE;
        open = prefix.openAfter(open)) {
      if (wants(open, next)) {
        return FOR_OPEN;
      }
    }
    for (int group = last > FOR_OPEN ? unanswered.groupFrom(0, prefix.due()) : NONE;
        group != NONE;
        group = unanswered.groupFrom(group + 1, prefix.due())) {
      if (wants(unanswered.next(group), next)) {
        return FOR_UNANSWERED;
      }
    }
    return NONE;
  }

  private boolean wants(int operation, long next) {
    steps++;
    try {
      return !machine.overwrites(operation) && machine.after(next, operation) != Machine.REFUSED;
    } catch (ValueOverflow _) {
      return true; // It may be unable to follow. If it can, the move itself overflows.
    }
  }

  /** Whether the last move has left a state, or hidden one, that can't come again in time. */
  private boolean starves() {
    int moved = prefix.taken.getInt(frames.getInt(frames.size() - 4));
    long lost = states.topLong() != state ? states.topLong() : machine.certainlyAfter(moved);
    int starved = lost == state || lost == Machine.REFUSED ? NONE : shortcuts.starved(lost);
    if (starved == NONE || starved >= goal) {
      return false;
    }
    furthest.offer(prefix, state, starved);
    return true;
  }

  private long hash() {
    return prefix.hash() + HashCommon.murmurHash3(~state);
  }

  private void giveUp() {
    furthest.offer(prefix, state, prefix.due());
    if (entries.size() > 3 * MOST_KEPT) {
      throw new SearchTooLarge();
    }
    int earlier = givenUp.put(hash(), entries.size());
    entries.add(unanswered.present());
    entries.add(lastWrite);
    entries.add(earlier);
    shortcuts.steps += STEPS_PER_ENTRY;
  }

  private boolean isGivenUp() {
    for (int entry = givenUp.get(hash()); entry != 0; entry = entries.getInt(entry + 2)) {
      int work =
          lastWrite > entries.getInt(entry + 1)
              ? -1
              : mode == Mode.EXACT ? unanswered.covers(entries.getInt(entry)) : 1;
      shortcuts.steps += Math.abs(work);
      if (work > 0) {
        return true;
      }
    }
    return false;
  }
}
