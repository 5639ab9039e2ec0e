package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Unit propagation from each literal of the objective alone, hundreds at a time: a literal has one
 * bit for each probe that makes it true. Implications are followed in topological order, so a
 * causal order takes one pass.
 */
public final class ParallelProbes {
  private static final int MOST_WORDS = 8;
  private static final int MOST_ROUNDS = 16;
  private static final int VISITS_PER_STEP = 8;

  private final Instance instance;
  private final int words;
  private final long[] trueIn;
  private final long[] failed;

  // By literal, what it implies; and from "firstLong" on, the longer constraints that it hurts.
  private final int[] first;
  private final int[] firstLong;
  private final int[] targets;

  private final int[] order;
  private final boolean[] isFresh;
  private final boolean[] isPending;
  private final IntArrayList pending = new IntArrayList();
  private final IntArrayList units = new IntArrayList();
  private final long[] digits = new long[Long.SIZE];
  private long visits;

  private ParallelProbes(Instance instance, int words) {
    this.instance = instance;
    this.words = words;
    int literals = 2 * instance.variables();
    trueIn = new long[literals * words];
    failed = new long[words];
    isFresh = new boolean[literals];
    isPending = new boolean[instance.clauses().size() + instance.rows().size()];
    first = new int[literals + 1];
    firstLong = new int[literals];
    for (int number = 0; number < isPending.length; number++) {
      int[] all = literalsOf(number);
      for (int literal : all) {
        first[(literal ^ 1) + 1]++;
        firstLong[literal ^ 1] += isBinary(number, all) ? 1 : 0;
      }
    }
    for (int literal = 0; literal < literals; literal++) {
      first[literal + 1] += first[literal];
      firstLong[literal] += first[literal];
    }
    targets = new int[first[literals]];
    order = topological(link());
    visits = 4L * (targets.length + literals);
  }

  /** Tells {@code work} of the steps as they are taken. */
  public static Exclusions of(Instance instance, LongConsumer work) {
    int[] members = instance.objective().literals();
    Exclusions found = Exclusions.none(members.length);
    int all = found.impossible().length;
    if (all > 0) {
      int batches = Math.ceilDiv(all, MOST_WORDS);
      var probes = new ParallelProbes(instance, Math.ceilDiv(all, batches));
      for (int word = 0; word < all; word += probes.words) {
        probes.probe(members, word, found);
        work.accept(probes.visits / VISITS_PER_STEP);
        probes.visits = 0;
      }
    }
    return found;
  }

  private int[] literalsOf(int number) {
    int row = number - instance.clauses().size();
    return row < 0 ? instance.clauses().get(number) : instance.rows().get(row).sum().literals();
  }

  private boolean isBinary(int number, int[] literals) {
    return literals.length == 2 && number < instance.clauses().size();
  }

  /** Fills the targets, and returns by how many literals each is implied. */
  private int[] link() {
    int[] next = first.clone();
    int[] nextLong = firstLong.clone();
    int[] sources = new int[firstLong.length];
    for (int number = 0; number < isPending.length; number++) {
      int[] all = literalsOf(number);
      if (isBinary(number, all)) {
        targets[next[all[0] ^ 1]++] = all[1];
        targets[next[all[1] ^ 1]++] = all[0];
        sources[all[0]]++;
        sources[all[1]]++;
        continue;
      }
      for (int literal : all) {
        targets[nextLong[literal ^ 1]++] = number;
      }
      if (all.length < 2 || number >= instance.clauses().size()) {
        units.add(number);
      }
    }
    return sources;
  }

  /** Kahn 1962. A cycle is entered anywhere, which only costs rounds. */
  private int[] topological(int[] sources) {
    int[] sorted = new int[sources.length];
    int size = 0;
    for (int literal = 0; literal < sources.length; literal++) {
      if (sources[literal] == 0) {
        sorted[size++] = literal;
      }
    }
    for (int head = 0, stuck = 0; head < sorted.length; head++) {
      for (; head == size; stuck++) {
        if (sources[stuck] > 0) {
          sources[stuck] = 0;
          sorted[size++] = stuck;
        }
      }
      for (int at = first[sorted[head]]; at < firstLong[sorted[head]]; at++) {
        if (--sources[targets[at]] == 0) {
          sorted[size++] = targets[at];
        }
      }
    }
    return sorted;
  }

  private void probe(int[] members, int firstWord, Exclusions into) {
    Arrays.fill(trueIn, 0);
    Arrays.fill(failed, 0);
    int size = into.excluded().length;
    int from = firstWord * Long.SIZE;
    for (int at = from; at < Math.min(size, from + words * Long.SIZE); at++) {
      set(members[at], (at - from) / Long.SIZE, 1L << at);
    }
    units.forEach((int it) -> force(it));
    for (int round = 0; round < MOST_ROUNDS && followImplications(); round++) {
      for (int at = 0; at < pending.size(); at++) {
        isPending[pending.getInt(at)] = false;
        force(pending.getInt(at));
      }
      pending.clear();
    }
    for (int at = 0; at < trueIn.length; at += 2 * words) {
      for (int word = 0; word < words; word++) {
        failed[word] |= trueIn[at + word] & trueIn[at + words + word];
      }
    }
    int count = Math.min(words, into.impossible().length - firstWord);
    System.arraycopy(failed, 0, into.impossible(), firstWord, count);
    for (int at = 0; at < size; at++) {
      System.arraycopy(trueIn, (members[at] ^ 1) * words, into.excluded()[at], firstWord, count);
    }
    visits += trueIn.length / 2 + 4L * size;
  }

  /** Whether there was anything to follow. */
  private boolean followImplications() {
    long before = visits;
    for (int literal : order) {
      if (!isFresh[literal]) {
        continue;
      }
      isFresh[literal] = false;
      for (int at = first[literal]; at < firstLong[literal]; at++) {
        isFresh[targets[at]] |= passOn(literal * words, targets[at] * words);
      }
      for (int at = firstLong[literal]; at < first[literal + 1]; at++) {
        if (!isPending[targets[at]]) {
          isPending[targets[at]] = true;
          pending.add(targets[at]);
        }
      }
      visits += 1 + (1L + words / 2) * (first[literal + 1] - first[literal]);
    }
    return visits > before;
  }

  private boolean passOn(int from, int to) {
    long added = 0;
    for (int word = 0; word < words; word++) {
      added |= trueIn[from + word] & ~trueIn[to + word];
      trueIn[to + word] |= trueIn[from + word];
    }
    return added != 0;
  }

  private void set(int literal, int word, long probes) {
    isFresh[literal] |= (probes & ~trueIn[literal * words + word]) != 0;
    trueIn[literal * words + word] |= probes;
  }

  private long falseIn(int literal, int word) {
    return trueIn[(literal ^ 1) * words + word];
  }

  private void force(int number) {
    int[] literals = literalsOf(number);
    int row = number - instance.clauses().size();
    visits += (long) literals.length * words * (row < 0 ? 2 : 6);
    for (int word = 0; word < words; word++) {
      if (row < 0) {
        forceClause(literals, word);
      } else {
        forceRow(instance.rows().get(row), word);
      }
    }
  }

  private void forceClause(int[] clause, int word) {
    long oneOpen = 0;
    long twoOpen = 0;
    for (int literal : clause) {
      twoOpen |= oneOpen & ~falseIn(literal, word);
      oneOpen |= ~falseIn(literal, word);
    }
    failed[word] |= ~oneOpen;
    for (int at = 0; at < clause.length && twoOpen != -1; at++) {
      set(clause[at], word, ~twoOpen & ~falseIn(clause[at], word));
    }
  }

  /** Adds up the weight that is not false, with one word for each binary digit. */
  private void forceRow(Instance.AtLeast row, int word) {
    int[] literals = row.sum().literals();
    long[] weights = row.sum().weights();
    int length = Long.SIZE - Long.numberOfLeadingZeros(row.sum().total());
    Arrays.fill(digits, 0, length, 0);
    for (int at = 0; at < literals.length; at++) {
      long open = ~falseIn(literals[at], word);
      long carry = 0;
      for (int place = 0; (weights[at] >> place | carry) != 0; place++) {
        long added = -(weights[at] >> place & 1) & open;
        long digit = digits[place];
        digits[place] ^= added ^ carry;
        carry = digit & added | carry & (digit ^ added);
      }
    }
    failed[word] |= below(row.bound(), length);
    long tight = 0;
    for (int at = 0; at < literals.length; at++) {
      if (at == 0 || weights[at] != weights[at - 1]) {
        tight = below(row.bound() + weights[at], length);
      }
      set(literals[at], word, tight & ~falseIn(literals[at], word));
    }
  }

  private long below(long bound, int length) {
    if (bound <= 0 || bound >> length != 0) {
      return bound <= 0 ? 0 : -1;
    }
    long less = 0;
    for (int place = 0; place < length; place++) {
      less = (bound >> place & 1) == 1 ? less | ~digits[place] : less & ~digits[place];
    }
    return less;
  }
}
