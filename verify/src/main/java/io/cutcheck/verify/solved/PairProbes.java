package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds what each literal of the objective forces by itself, for many at once.
 *
 * <p>Invariant: a bit of a literal's lanes is set only if each solution that makes that lane's
 * member true makes the literal true. So it is sound to stop anywhere, and to go in any order.
 */
final class PairProbes {
  private static final int MOST_WORDS = 8;
  private static final int MOST_ROUNDS = 16;
  private static final int NONE = -1;

  private final Meter meter;
  private final int width;
  private final long[] lanes;
  private final boolean[] hasGrown;
  private final List<int[]> longer = new ArrayList<>();
  private final List<Instance.AtLeast> rows;

  /** The implications, as lists by their premise. */
  private final int[] firstEdge;

  private final IntArrayList nextEdge = new IntArrayList();
  private final IntArrayList conclusions = new IntArrayList();
  private final int[] premises;

  /** By literal, the last round in which it grew. */
  private final byte[] grewIn;

  private final long[] sum = new long[Long.SIZE];

  private PairProbes(Instance instance, int width, Meter meter) {
    this.meter = meter;
    this.width = width;
    int literals = 2 * instance.variables();
    lanes = new long[literals * width];
    hasGrown = new boolean[literals];
    grewIn = new byte[literals];
    rows = instance.rows();
    firstEdge = new int[literals];
    Arrays.fill(firstEdge, NONE);
    for (int[] clause : instance.clauses()) {
      if (clause.length == 2) {
        addEdge(clause[0] ^ 1, clause[1]);
        addEdge(clause[1] ^ 1, clause[0]);
      } else {
        longer.add(clause);
      }
    }
    premises = premisesFirst();
    meter.charge(4L * (literals + conclusions.size()));
  }

  static Exclusions of(Instance instance, Meter meter) {
    int[] members = instance.objective().literals();
    Exclusions found = Exclusions.none(members.length);
    int words = found.impossible().length;
    if (words > 0) {
      int width = Math.ceilDiv(words, Math.ceilDiv(words, MOST_WORDS));
      var probes = new PairProbes(instance, width, meter);
      for (int word = 0; word < words; word += width) {
        probes.assume(members, word * Long.SIZE, found.excluded().length);
        probes.report(members, word, Math.min(width, words - word), found);
      }
    }
    return found;
  }

  private void addEdge(int premise, int conclusion) {
    nextEdge.add(firstEdge[premise]);
    firstEdge[premise] = conclusions.size();
    conclusions.add(conclusion);
  }

  /** The reverse of the order in which a depth-first search leaves the literals. */
  private int[] premisesFirst() {
    int[] order = new int[firstEdge.length];
    int[] untried = firstEdge.clone();
    boolean[] isSeen = new boolean[order.length];
    int[] path = new int[order.length];
    for (int root = 0, free = order.length, depth = 0; root < order.length; root++) {
      if (!isSeen[root]) {
        isSeen[root] = true;
        path[depth++] = root;
      }
      while (depth > 0) {
        int edge = untried[path[depth - 1]];
        if (edge == NONE) {
          order[--free] = path[--depth];
          continue;
        }
        untried[path[depth - 1]] = nextEdge.getInt(edge);
        if (!isSeen[conclusions.getInt(edge)]) {
          isSeen[conclusions.getInt(edge)] = true;
          path[depth++] = conclusions.getInt(edge);
        }
      }
    }
    return order;
  }

  private void assume(int[] members, int from, int count) {
    Arrays.fill(lanes, 0);
    Arrays.fill(grewIn, (byte) 0);
    for (int at = from; at < Math.min(count, from + width * Long.SIZE); at++) {
      add(members[at], (at - from) / Long.SIZE, 1L << at);
    }
    for (byte round = 1; round <= MOST_ROUNDS && followEdges(round); round++) {
      for (int[] clause : longer) {
        if (clause.length == 1 || isHurt(clause, round)) {
          forceLast(clause);
        }
      }
      for (Instance.AtLeast row : rows) {
        for (int word = isHurt(row.sum().literals(), round) ? 0 : width; word < width; word++) {
          forceHeavy(row, word);
        }
      }
      meter.charge(premises.length / 4 + 2L * longer.size() + 4L * rows.size());
    }
  }

  private void report(int[] members, int firstWord, int words, Exclusions into) {
    meter.charge(lanes.length / 2 + 4L * into.excluded().length);
    for (int literal = 0; literal < hasGrown.length; literal += 2) {
      for (int word = 0; word < words; word++) {
        into.impossible()[firstWord + word] |= falseIn(literal, word) & falseIn(literal + 1, word);
      }
    }
    for (int at = 0; at < into.excluded().length; at++) {
      System.arraycopy(lanes, (members[at] ^ 1) * width, into.excluded()[at], firstWord, words);
    }
  }

  private long falseIn(int literal, int word) {
    return lanes[(literal ^ 1) * width + word];
  }

  private void add(int literal, int word, long more) {
    hasGrown[literal] |= (more & ~lanes[literal * width + word]) != 0;
    lanes[literal * width + word] |= more;
  }

  /** Whether any literal had grown. */
  private boolean followEdges(byte round) {
    long visits = 0;
    for (int premise : premises) {
      if (hasGrown[premise]) {
        hasGrown[premise] = false;
        grewIn[premise] = round;
        visits++;
        for (int edge = firstEdge[premise]; edge != NONE; edge = nextEdge.getInt(edge), visits++) {
          int conclusion = conclusions.getInt(edge);
          long grown = 0;
          for (int word = 0; word < width; word++) {
            grown |= lanes[premise * width + word] & ~lanes[conclusion * width + word];
            lanes[conclusion * width + word] |= lanes[premise * width + word];
          }
          hasGrown[conclusion] |= grown != 0;
        }
      }
    }
    meter.charge(visits * (1 + width / 2));
    return visits > 0;
  }

  private boolean isHurt(int[] literals, byte round) {
    for (int literal : literals) {
      if (grewIn[literal ^ 1] == round) {
        return true;
      }
    }
    return false;
  }

  /** A literal is true where at most it is not false. If it is false too, the lane has failed. */
  private void forceLast(int[] clause) {
    meter.charge(2L * width * clause.length);
    for (int word = 0; word < width; word++) {
      long allFalse = -1;
      long allButOne = -1;
      for (int literal : clause) {
        allButOne = allFalse | allButOne & falseIn(literal, word);
        allFalse &= falseIn(literal, word);
      }
      for (int at = 0; at < clause.length && allButOne != 0; at++) {
        add(clause[at], word, allFalse | allButOne & ~falseIn(clause[at], word));
      }
    }
  }

  /** A literal is true where the row can't spare it. Word i of the sum has each lane's digit i. */
  private void forceHeavy(Instance.AtLeast row, int word) {
    int[] literals = row.sum().literals();
    long[] weights = row.sum().weights();
    meter.charge(6L * literals.length);
    long total = row.sum().total();
    int digits = Long.SIZE - Long.numberOfLeadingZeros(total);
    Arrays.fill(sum, 0, digits, 0);
    for (int at = 0; at < literals.length; at++) {
      for (long rest = weights[at]; rest != 0; rest &= rest - 1) {
        long carry = falseIn(literals[at], word);
        for (int digit = Long.numberOfTrailingZeros(rest); carry != 0; digit++) {
          sum[digit] ^= carry;
          carry &= ~sum[digit];
        }
      }
    }
    long slack = Math.subtractExact(total, row.bound());
    long broken = sumAbove(slack, digits);
    long tight = 0;
    for (int at = 0; at < literals.length; at++) {
      if (at == 0 || weights[at] != weights[at - 1]) {
        tight = sumAbove(Math.subtractExact(slack, weights[at]), digits);
      }
      add(literals[at], word, broken | tight & ~falseIn(literals[at], word));
    }
  }

  private long sumAbove(long limit, int digits) {
    if (limit < 0 || limit >> digits != 0) {
      return limit < 0 ? -1 : 0;
    }
    long above = 0;
    for (int digit = 0; digit < digits; digit++) {
      above = (limit >> digit & 1) == 0 ? above | sum[digit] : above & sum[digit];
    }
    return above;
  }
}
