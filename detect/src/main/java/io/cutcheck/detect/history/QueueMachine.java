package io.cutcheck.detect.history;

import io.cutcheck.query.Tabular.RowKind;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A queue. Each value that no dequeue names is written as 0, which no item is. States share their
 * items, so a step costs the logarithm of the length; and they are told apart by a hash.
 */
final class QueueMachine implements Machine {
  private static final int SHOWN = 6;
  private static final long BASE = 0x9e3779b97f4a7c15L;
  private static final int MOST_STATES = 4 << 20;

  /**
   * The last of so many items that were enqueued. Its jump is to an earlier one, as in Myers's
   * lists.
   */
  private record QueuedItem(long value, int count, QueuedItem previous, QueuedItem jump) {
    QueuedItem then(long next) {
      boolean doubles =
          jump != null && jump.jump != null && count - jump.count == jump.count - jump.jump.count;
      return new QueuedItem(next, count + 1, this, doubles ? jump.jump : this);
    }

    QueuedItem back(int places) {
      QueuedItem at = this;
      while (at.count > count - places) {
        at = at.jump.count >= count - places ? at.jump : at.previous;
      }
      return at;
    }
  }

  private record Contents(QueuedItem last, int length, long hash) {
    long get(int place) {
      return last.back(length - 1 - place).value;
    }
  }

  private final Operations all;
  private final int[] operations;
  private final LongSet sought = new LongOpenHashSet();
  private final List<Contents> states = new ArrayList<>();
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
  private final LongArrayList powers = LongArrayList.of(1);

  QueueMachine(Operations all, int[] operations) {
    this.all = all;
    this.operations = operations;
    IntStream.range(0, operations.length)
        .filter(it -> all.kind(operations[it]) == RowKind.DEQUEUE && !isBlind(it))
        .forEach(it -> sought.add(all.value(operations[it])));
    numberOf(new Contents(new QueuedItem(0, 0, null, null), 0, 0));
  }

  /** Whether it is a dequeue of whatever is there. */
  boolean isBlind(int operation) {
    return all.shape(operations[operation]).values().isEmpty();
  }

  boolean startsUnsought(long state) {
    return state != start() && states.get((int) state).get(0) == 0;
  }

  private long itemOf(int operation) {
    long value = all.value(operations[operation]);
    return !isBlind(operation) && sought.contains(value) ? value : 0;
  }

  private int numberOf(Contents contents) {
    int number = numbers.getOrDefault(contents.hash, states.size());
    if (number == MOST_STATES) {
      throw new SearchTooLarge();
    } else if (number == states.size()) {
      numbers.put(contents.hash, number);
      states.add(contents);
    }
    return number;
  }

  private static long hashOf(long item) {
    return HashCommon.murmurHash3(item + BASE);
  }

  @Override
  public long start() {
    return 0;
  }

  @Override
  public long after(long state, int operation) {
    Contents now = states.get((int) state);
    long item = itemOf(operation);
    if (all.kind(operations[operation]) == RowKind.ENQUEUE) {
      if (powers.size() == now.length) {
        powers.add(powers.topLong() * BASE);
      }
      return numberOf(
          new Contents(now.last.then(item), now.length + 1, now.hash * BASE + hashOf(item)));
    } else if (now.length == 0) {
      return item == 0 ? state : REFUSED;
    }
    long front = now.get(0);
    return isBlind(operation) || front != 0 && front == item
        ? numberOf(
            new Contents(
                now.last,
                now.length - 1,
                now.hash - hashOf(front) * powers.getLong(now.length - 1)))
        : REFUSED;
  }

  @Override
  public boolean onlyLooks(int operation) {
    return !isBlind(operation) && all.value(operations[operation]) == 0;
  }

  @Override
  public long certainlyAfter(int operation) {
    return onlyLooks(operation) ? start() : REFUSED;
  }

  @Override
  public Object effectOf(int operation) {
    return List.of(all.kind(operations[operation]), isBlind(operation), itemOf(operation));
  }

  @Override
  public boolean isFinite() {
    return false;
  }

  @Override
  public int cost(long state) {
    return 12;
  }

  @Override
  public String describe(long state) {
    Contents now = states.get((int) state);
    int sample =
        IntStream.range(0, operations.length).filter(it -> !isBlind(it)).findFirst().orElse(0);
    return IntStream.range(0, Math.min(SHOWN, now.length))
        .mapToObj(
            at ->
                now.get(at) == 0
                    ? "an item that nothing takes"
                    : all.spell(now.get(at), operations[sample], 0))
        .collect(Collectors.joining(", ", "[", now.length > SHOWN ? ", ...]" : "]"));
  }
}
