package io.cutcheck.trace.linking;

import static io.cutcheck.trace.partial.MessageIds.COUNTER_BITS;
import static io.cutcheck.trace.partial.MessageIds.COUNTER_MASK;

import io.cutcheck.trace.partial.MessageIds;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.text.StringTable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds the message that an id stands for by position: each prefix has a range of one table, with a
 * slot for each counter from its least to its greatest. An id can be split in only one way, so two
 * are the same text if and only if they have the same slot. Counters that are far apart are hashed.
 */
public final class CounterJoin {
  private static final int MOST_SLOTS_A_MESSAGE = 4;
  private static final int FREE_SLOTS = 1 << 12;
  private static final int MOST_SLOTS = 1 << 30;
  private static final int MOST_PREFIXES = 1 << Long.SIZE - COUNTER_BITS;

  /** Odd, so that no two ids get one key, and secret, so that nobody can prepare collisions. */
  private static final long SECRET = ThreadLocalRandom.current().nextLong() | 1;

  /** By part, the run's number for each of the part's prefixes. */
  private final int[][] prefixes;

  // By prefix.
  private final long[] least;
  private final long[] greatest;
  private final int[] firstSlot;

  /** A slot holds its message plus one. */
  private int[] slots;

  /** In place of the slots, by a key that is made of the prefix and the counter. */
  private Long2IntOpenHashMap sparse;

  private boolean sentTwice;

  private CounterJoin(List<PartialTrace> parts) {
    var all = new StringTable();
    prefixes = parts.stream().map(part -> part.prefixes.map(all::intern)).toArray(int[][]::new);
    least = new long[all.size()];
    greatest = new long[all.size()];
    firstSlot = new int[all.size()];
    Arrays.fill(least, COUNTER_MASK + 1);
    Arrays.fill(greatest, -1);
  }

  /** Null unless all ids are counters, and none is sent twice. */
  static CounterJoin of(List<PartialTrace> parts, int[] firstMessage) {
    if (!parts.stream().flatMap(part -> part.ids().stream()).allMatch(MessageIds::areCounters)) {
      return null;
    }
    var join = new CounterJoin(parts);
    if (join.least.length > MOST_PREFIXES) {
      return null;
    }
    for (int part = 0; part < parts.size(); part++) {
      int[] numbers = join.prefixes[part];
      parts.get(part).sentIds.read((_, ids, count) -> join.measure(numbers, ids, count));
    }
    join.layOut(firstMessage[parts.size()]);
    for (int part = 0; part < parts.size(); part++) {
      int[] numbers = join.prefixes[part];
      int first = firstMessage[part];
      parts.get(part).sentIds.read((at, ids, count) -> join.index(numbers, first + at, ids, count));
    }
    return join.sentTwice ? null : join;
  }

  private void measure(int[] numbers, long[] ids, int count) {
    for (int i = 0; i < count; i++) {
      int prefix = numbers[(int) (ids[i] >>> COUNTER_BITS)];
      long counter = ids[i] & COUNTER_MASK;
      if (counter < least[prefix]) {
        least[prefix] = counter;
      }
      if (counter > greatest[prefix]) {
        greatest[prefix] = counter;
      }
    }
  }

  private void layOut(int messages) {
    long most = Math.min((long) MOST_SLOTS_A_MESSAGE * messages + FREE_SLOTS, MOST_SLOTS);
    long size = 0;
    for (int prefix = 0; prefix < least.length; prefix++) {
      firstSlot[prefix] = (int) size;
      size += Math.max(0, greatest[prefix] - least[prefix] + 1);
      if (size > most) {
        sparse = new Long2IntOpenHashMap(messages);
        return;
      }
    }
    slots = new int[(int) size];
  }

  private void index(int[] numbers, int firstMessage, long[] ids, int count) {
    int earlier = 0;
    for (int i = 0; i < count; i++) {
      int prefix = numbers[(int) (ids[i] >>> COUNTER_BITS)];
      if (sparse != null) {
        earlier |= sparse.put(keyOf(prefix, ids[i]), firstMessage + i + 1);
        continue;
      }
      int slot = firstSlot[prefix] + (int) ((ids[i] & COUNTER_MASK) - least[prefix]);
      earlier |= slots[slot];
      slots[slot] = firstMessage + i + 1;
    }
    sentTwice |= earlier != 0;
  }

  private static long keyOf(int prefix, long id) {
    return ((long) prefix << COUNTER_BITS | id & COUNTER_MASK) * SECRET;
  }

  /** Writes each id's message, or {@link IdHashJoin#UNMATCHED}, at its number plus the offset. */
  void probe(int part, MessageIds received, int[] messages, int offset) {
    int[] numbers = prefixes[part];
    received.read(
        (first, ids, count) -> {
          for (int i = 0; i < count; i++) {
            int prefix = numbers[(int) (ids[i] >>> COUNTER_BITS)];
            long counter = ids[i] & COUNTER_MASK;
            messages[offset + first + i] =
                (counter - least[prefix] | greatest[prefix] - counter) < 0
                    ? IdHashJoin.UNMATCHED
                    : sparse != null
                        ? sparse.get(keyOf(prefix, counter)) - 1
                        : slots[firstSlot[prefix] + (int) (counter - least[prefix])] - 1;
          }
        });
  }
}
