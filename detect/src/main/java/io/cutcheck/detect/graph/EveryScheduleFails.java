package io.cutcheck.detect.graph;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/**
 * Finds out whether a key fails in every schedule. A block <em>must precede</em> another if one of
 * its answers is, or is before, a call of the other. A cycle of that is a cycle in every schedule.
 * Without one, the blocks are ordered by it, and some schedule has each level's calls before the
 * answers of all higher ones.
 */
final class EveryScheduleFails {
  private final ValueBlocks blocks;
  private final Marks calls;
  private final Marks answers;
  private final MarksInPast past;
  private final Meter meter;
  private final BitSet unseenAnswers = new BitSet();
  private final int[] greatestLevelUpTo;

  // By block: the answer and the call by which the search came to it.
  private final int[] causeAnswers;
  private final int[] causeCalls;

  // By block, how far the search has come through its calls, and through the answers before that
  // call.
  private final int[] nextCall;
  private final int[] nextAnswer;

  /** All the answers before this one have been seen. */
  private int frontier;

  EveryScheduleFails(
      ValueBlocks blocks, Marks calls, Marks answers, MarksInPast past, Meter meter) {
    this.blocks = blocks;
    this.calls = calls;
    this.answers = answers;
    this.past = past;
    this.meter = meter;
    this.greatestLevelUpTo = new int[answers.size()];
    this.nextCall = calls.ofBlock.starts().clone();
    this.nextAnswer = new int[nextCall.length];
    this.causeAnswers = new int[nextCall.length];
    this.causeCalls = new int[nextCall.length];
    unseenAnswers.set(0, answers.size() + 1);
  }

  /**
   * Adds the key's blocks to the order, and returns pairs of operations that make it fail, the
   * first of each being answered no later than the second is called. With none, it passes in some
   * schedule. Keys must be given in order.
   */
  IntList conflict(int key, IntArrayList order) {
    int start = order.size();
    int first = answers.first(key);
    see(blocks.log.zeros.getInt(key));
    for (frontier = unseenAnswers.nextSetBit(first);
        frontier < answers.first(key + 1);
        frontier = unseenAnswers.nextSetBit(frontier)) {
      finish(answers.block(frontier), order);
    }
    blocks.arrange(key, order.subList(start, order.size()));
    for (int answer = first; answer < answers.first(key + 1); answer++) {
      greatestLevelUpTo[answer] =
          Math.max(answer > first ? greatestLevelUpTo[answer - 1] : 0, answers.level(answer));
    }
    for (int call = calls.first(key); call < calls.first(key + 1); call++) {
      int level = calls.level(call);
      for (int answer = past.end(call) - 1;
          answer >= first && greatestLevelUpTo[answer] > level;
          answer--) {
        meter.charge(4);
        if (answers.level(answer) > level && past.has(call, answer)) {
          return cycleThrough(answer, call);
        }
      }
    }
    return IntList.of();
  }

  /** The pair is a back edge of the search, whose tree has the rest of the cycle. */
  private IntList cycleThrough(int answer, int call) {
    IntArrayList pairs = IntArrayList.of(answers.operations[answer], calls.operations[call]);
    for (int block = calls.block(call);
        block != answers.block(answer) && !blocks.isZero(block);
        block = calls.block(causeCalls[block])) {
      pairs.add(answers.operations[causeAnswers[block]]);
      pairs.add(calls.operations[causeCalls[block]]);
    }
    return pairs;
  }

  /** Lists a block after all that must precede it. */
  private void finish(int root, IntArrayList finished) {
    see(root);
    IntArrayList path = IntArrayList.of(root);
    while (!path.isEmpty()) {
      int earlier = nextEarlier(path.topInt());
      if (earlier < 0) {
        finished.add(path.popInt());
      } else {
        see(earlier);
        path.push(earlier);
      }
    }
  }

  private void see(int block) {
    for (int place = answers.ofBlock.start(block); place < answers.ofBlock.end(block); place++) {
      unseenAnswers.clear(answers.ofBlock.member(place));
    }
  }

  private int nextEarlier(int block) {
    frontier = unseenAnswers.nextSetBit(frontier);
    for (; nextCall[block] < calls.ofBlock.end(block); nextCall[block]++, nextAnswer[block] = 0) {
      int call = calls.ofBlock.member(nextCall[block]);
      for (int answer = unseenAnswers.nextSetBit(Math.max(frontier, nextAnswer[block]));
          answer < past.end(call);
          answer = unseenAnswers.nextSetBit(answer + 1)) {
        meter.charge(4);
        if (past.has(call, answer)) {
          nextAnswer[block] = answer;
          causeAnswers[answers.block(answer)] = answer;
          causeCalls[answers.block(answer)] = call;
          return answers.block(answer);
        }
      }
    }
    return -1;
  }
}
