package io.cutcheck.detect.graph;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Looks for a schedule in which a key fails. A block <em>may have to precede</em> another if some
 * call of the other is not before some answer of its own. If that relation has a cycle in one
 * schedule, it has one of two blocks (Gibbons and Korach, SIAM J. Comput. 1997). The blocks are
 * ordered depth first by it, so a pair that can fail has an <em>inversion</em>: an answer that
 * lacks a call of a lower level. Only those pairs are tried.
 */
final class SomeScheduleFails {
  private static final int STEPS_PER_INVERSION = 8;

  private final ValueBlocks blocks;
  private final Marks calls;
  private final Marks answers;
  private final MarksInPast past;
  private final Meter meter;
  private final BitSet seen = new BitSet();
  private final long[] unseenCalls;
  private final int[] leastLevelFrom;

  // By block, how far the search has come through its answers, and through that answer's words.
  private final int[] nextAnswer;
  private final int[] nextWord;

  /** The blocks of all the calls from here on have been seen. */
  private int frontier;

  SomeScheduleFails(ValueBlocks blocks, Marks calls, Marks answers, MarksInPast past, Meter meter) {
    this.blocks = blocks;
    this.calls = calls;
    this.answers = answers;
    this.past = past;
    this.meter = meter;
    this.unseenCalls = new long[calls.size() / Long.SIZE + 1];
    this.leastLevelFrom = new int[calls.size() + 1];
    this.nextAnswer = answers.ofBlock.starts().clone();
    this.nextWord = new int[nextAnswer.length];
    Arrays.fill(unseenCalls, -1);
  }

  /**
   * Adds the key's blocks to the order, and returns one or two pairs of operations that make it
   * fail if the first of each is answered no later than the second is called. Some schedule is like
   * that. With none, it passes in every schedule.
   */
  IntList conflict(int key, IntArrayList order) {
    int start = order.size();
    see(blocks.log.zeros.getInt(key));
    frontier = calls.first(key + 1);
    while (frontier > calls.first(key)) {
      finish(calls.block(--frontier), order);
    }
    for (int answer = answers.first(key); answer < answers.first(key + 1); answer++) {
      finish(answers.block(answer), order);
    }
    IntArrays.reverse(order.elements(), start, order.size());
    blocks.arrange(key, order.subList(start, order.size()));
    leastLevelFrom[calls.first(key + 1)] = Integer.MAX_VALUE;
    for (int call = calls.first(key + 1) - 1; call >= calls.first(key); call--) {
      leastLevelFrom[call] = Math.min(leastLevelFrom[call + 1], calls.level(call));
    }
    return amongInversions(key);
  }

  /** Lists a block after all that it may have to precede. */
  private void finish(int root, IntArrayList finished) {
    if (!see(root)) {
      return;
    }
    IntArrayList path = IntArrayList.of(root);
    while (!path.isEmpty()) {
      int later = nextLater(path.topInt());
      if (later < 0) {
        finished.add(path.popInt());
      } else if (see(later)) {
        path.push(later);
      }
    }
  }

  /** False if it has been seen before. */
  private boolean see(int block) {
    if (seen.get(block)) {
      return false;
    }
    seen.set(block);
    for (int place = calls.ofBlock.start(block); place < calls.ofBlock.end(block); place++) {
      int call = calls.ofBlock.member(place);
      unseenCalls[call >> 6] &= ~(1L << call);
    }
    return true;
  }

  private int nextLater(int block) {
    for (;
        nextAnswer[block] < answers.ofBlock.end(block);
        nextAnswer[block]++, nextWord[block] = 0) {
      int answer = answers.ofBlock.member(nextAnswer[block]);
      meter.charge(4);
      if (frontier > past.end(answer)) {
        return calls.block(--frontier);
      }
      for (int word = past.from[answer] + nextWord[block];
          word < past.to[answer];
          word++, nextWord[block]++) {
        long unseen = past.words.getLong(word) & unseenCalls[past.places.getInt(word)];
        if (unseen != 0) {
          return calls.block(past.markIn(word, unseen));
        }
      }
    }
    return -1;
  }

  private IntList amongInversions(int key) {
    LongSet tried = new LongOpenHashSet();
    IntArrayList lower = new IntArrayList();
    int first = calls.first(key);
    int[] levels = IntStream.range(first, calls.first(key + 1)).map(calls::level).toArray();
    for (int answer = answers.first(key); answer < answers.first(key + 1); answer++) {
      int level = answers.level(answer);
      long steps = 4;
      lower.clear();
      for (int word = past.from[answer]; word < past.to[answer]; word++) {
        for (long rest = past.words.getLong(word); rest != 0; rest &= rest - 1, steps++) {
          if (levels[past.markIn(word, rest) - first] < level) {
            lower.add(past.markIn(word, rest));
          }
        }
      }
      for (int call = past.end(answer); leastLevelFrom[call] < level; call++, steps++) {
        if (levels[call - first] < level) {
          lower.add(call);
        }
      }
      meter.charge(steps / 2 + (long) STEPS_PER_INVERSION * lower.size());
      for (int call : lower) {
        int one = calls.block(call);
        int other = answers.block(answer);
        if (one == other || blocks.isZero(one)) {
          return IntList.of(answers.operations[answer], calls.operations[call]);
        }
        IntList pairs = isNew(one, other, tried) ? crossing(one, other) : IntList.of();
        if (!pairs.isEmpty()) {
          return pairs;
        }
      }
    }
    return IntList.of();
  }

  private static boolean isNew(int one, int other, LongSet tried) {
    if (tried.size() == EngineLimits.GENERATED_ROWS) {
      tried.clear();
    }
    return tried.add((long) one << Integer.SIZE | other);
  }

  /**
   * An answer of each block that can come no later than a call of the other, both in one schedule.
   */
  private IntList crossing(int one, int other) {
    for (int a : answers.ofBlock.of(one)) {
      for (int d : calls.ofBlock.of(other)) {
        meter.charge(4);
        IntList pairs = past.has(a, d) ? IntList.of() : crossing(a, d, one, other);
        if (!pairs.isEmpty()) {
          return pairs;
        }
      }
    }
    return IntList.of();
  }

  private IntList crossing(int a, int d, int one, int other) {
    for (int b : answers.ofBlock.of(other)) {
      for (int c : calls.ofBlock.of(one)) {
        meter.charge(4);
        boolean aFollowsC = answers.events[a] == calls.events[c] || past.has(a, c);
        boolean bFollowsD = answers.events[b] == calls.events[d] || past.has(b, d);
        boolean allAtOnce =
            answers.events[a] == calls.events[d]
                && answers.events[b] == calls.events[c]
                && answers.events[a] == answers.events[b];
        if (!past.has(b, c) && (!aFollowsC || !bFollowsD || allAtOnce)) {
          // The pair that must be scheduled first comes first.
          return aFollowsC
              ? IntList.of(
                  answers.operations[b],
                  calls.operations[c],
                  answers.operations[a],
                  calls.operations[d])
              : IntList.of(
                  answers.operations[a],
                  calls.operations[d],
                  answers.operations[b],
                  calls.operations[c]);
        }
      }
    }
    return IntList.of();
  }
}
