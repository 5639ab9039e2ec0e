package io.cutcheck.detect.history;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Searches depth first for a linearization of one key, after Wing and Gong, and Lowe ("Testing for
 * linearizability", 2017). Each operation is tried as late as it can be, and one that only looks is
 * taken as soon as it fits, which loses nothing. A prefix is given up if one with the same answered
 * operations and state has been. It is known by a hash, so only the checker's word makes a failure
 * certain. Cost: linear in the operations, and exponential in how many are concurrent.
 */
final class OrderSearch {
  static final int MOST_KEPT = EngineLimits.GENERATED_ROWS;

  private static final int STEPS_PER_MOVE = 12;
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
  private final boolean[] looks;

  /**
   * By the hash of a prefix that is given up, its last entry. An entry is a use, and the one
   * before.
   */
  private final Long2IntOpenHashMap givenUp = new Long2IntOpenHashMap();

  private final IntArrayList entries = IntArrayList.of(0, 0);
  private final IntArrayList owed = new IntArrayList();

  /** For each shorter prefix on the way: its length, stage and cursor; and its state. */
  private final IntArrayList frames = new IntArrayList();

  private final LongArrayList states = new LongArrayList();

  private long state;
  private int stage;
  private int cursor;
  private long steps;

  /** The anchor, if the search starts after one. */
  private int anchor = NONE;

  /** It passes once all before this one are taken. */
  private int goal;

  private final Furthest furthest = new Furthest();

  OrderSearch(KeyHistory history, Machine machine, Mode mode, Meter meter) {
    meter.charge(4L * history.rows().length);
    this.history = history;
    this.machine = machine;
    this.mode = mode;
    this.meter = meter;
    this.prefix = new OrderPrefix(history);
    this.unanswered = new Unanswered(history, machine);
    this.state = machine.start();
    this.goal = history.answered();
    this.looks = new boolean[history.answered()];
    for (int operation = 0; operation < looks.length; operation++) {
      looks[operation] = machine.onlyLooks(operation);
    }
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
    long bestAt = 0;
    boolean isAlive = takeLookers();
    while (!isAlive || prefix.due() < goal) {
      if (isAlive && prefix.due() > best) {
        best = prefix.due();
        bestAt = meter.used();
      } else if (meter.used() - bestAt > patience) {
        return SearchResult.STALLED;
      }
      meter.charge(STEPS_PER_MOVE + steps * (1 + machine.cost(state)));
      steps = 0;
      if (isAlive && move()) {
        isAlive = takeLookers() && !isGivenUp();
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
    return prefix.taken.intStream().map(it -> history.rows()[it]).toArray();
  }

  private void advance(int operation, long next) {
    frames.add(prefix.taken.size());
    frames.add(stage);
    frames.add(cursor);
    states.add(state);
    prefix.take(operation);
    state = next;
    stage = DUE;
    cursor = 0;
  }

  private void retreat() {
    state = states.popLong();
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
      if (cursor++ == 0 ? tryAnswered(due) : trySkipping(due)) {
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
      while (cursor < unanswered.groups.length
          && history.from()[unanswered.groups[cursor][0]] <= due) {
        if (tryUnanswered(cursor++)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean tryAnswered(int operation) {
    long next = looks[operation] ? Machine.REFUSED : after(state, operation);
    if (next == Machine.REFUSED || !isFree(operation)) {
      return false;
    }
    advance(operation, next);
    return true;
  }

  private boolean trySkipping(int operation) {
    if (!isOptional(operation)) {
      return false;
    }
    advance(operation, state);
    return true;
  }

  private boolean isOptional(int operation) {
    return anchor != NONE && !history.requires(operation, anchor);
  }

  private boolean tryUnanswered(int group) {
    int operation = unanswered.next(group);
    long next = operation == NONE ? Machine.REFUSED : after(state, operation);
    if (next == Machine.REFUSED
        || next == state
        || !isFree(operation)
        || stageThatWants(next) != stage) {
      return false;
    }
    if (mode != Mode.REPEATING) {
      unanswered.use(group);
    }
    advance(operation, next);
    return true;
  }

  /** An operation without an answer can be left out, unless the next one depends on the state. */
  private int stageThatWants(long next) {
    if (wants(prefix.due(), next)) {
      return FOR_DUE;
    }
    for (int open = stage > FOR_DUE ? prefix.firstOpen() : NONE;
        open != NONE;
        open = prefix.openAfter(open)) {
      if (wants(open, next)) {
        return FOR_OPEN;
      }
    }
    for (int group = 0; stage > FOR_OPEN && group < unanswered.groups.length; group++) {
      int first = unanswered.groups[group][0];
      if (history.from()[first] > prefix.due()) {
        break;
      } else if (wants(first, next)) {
        return FOR_UNANSWERED;
      }
    }
    return NONE;
  }

  private boolean wants(int operation, long next) {
    return after(next, operation) != Machine.REFUSED && !machine.overwrites(operation);
  }

  private long after(long from, int operation) {
    steps++;
    return machine.after(from, operation);
  }

  private boolean isFree(int operation) {
    return lackedBy(operation, prefix.due()) == NONE;
  }

  private int lackedBy(int operation, int start) {
    int lacked = prefix.lackedBy(operation, start);
    while (lacked != NONE && isOptional(lacked)) {
      lacked = prefix.lackedBy(operation, lacked + 1);
    }
    steps += Math.max(0, (lacked == NONE ? history.to()[operation] : lacked) - start);
    return lacked;
  }

  /** False if one was taken together with another that could not be. */
  private boolean takeLookers() {
    owed.clear();
    for (boolean again = true; again; ) {
      again = false;
      boolean hasWaited = false;
      for (int open = prefix.firstOpen(); open != NONE; open = prefix.openAfter(open)) {
        if (looks[open] && after(state, open) != Machine.REFUSED) {
          if (mayLook(open)) {
            prefix.take(open);
            again = hasWaited;
          } else {
            hasWaited = true;
          }
        }
      }
    }
    for (int at = 0; at < owed.size(); at++) {
      if (!prefix.has(owed.getInt(at))) {
        return false;
      }
    }
    return true;
  }

  /** Those that look at one state may do so in any order, so each schedule can have its own. */
  private boolean mayLook(int operation) {
    int before = owed.size();
    for (int other = lackedBy(operation, prefix.due());
        other != NONE;
        other = lackedBy(operation, other + 1)) {
      if (!history.forAllSchedules() || !looks[other] || after(state, other) == Machine.REFUSED) {
        owed.size(before);
        return false;
      }
      owed.add(other);
    }
    return true;
  }

  private long hash() {
    return prefix.hash() + HashCommon.murmurHash3(~state);
  }

  private void giveUp() {
    furthest.offer(prefix, state);
    if (entries.size() == 2 * MOST_KEPT) {
      throw new SearchTooLarge();
    }
    int earlier = givenUp.put(hash(), entries.size());
    entries.add(unanswered.present());
    entries.add(earlier);
    steps += 8;
  }

  private boolean isGivenUp() {
    for (int entry = givenUp.get(hash()); entry != 0; entry = entries.getInt(entry + 1)) {
      int work = mode == Mode.EXACT ? unanswered.covers(entries.getInt(entry)) : 1;
      steps += Math.abs(work);
      if (work > 0) {
        return true;
      }
    }
    return false;
  }
}
