package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What clauses and linear constraints force, with no search. It keeps copies of what it is given.
 */
final class UnitPropagation {
  private static final int STEPS_PER_LITERAL = 4;

  private static final class Row {
    int[] literals;
    long[] weights;
    long heaviest;
    long slack;
  }

  private record Use(Row row, long weight) {}

  private final Meter meter;

  // By literal: what must be looked at when it becomes false.
  private final List<List<int[]>> watchers = new ArrayList<>();
  private final List<List<Use>> uses = new ArrayList<>();

  private final IntArrayList trail = new IntArrayList();
  private boolean[] isTrue = new boolean[2];
  private boolean isContradictory;

  UnitPropagation(Instance instance, Meter meter) {
    this.meter = meter;
    growTo(instance.variables());
    instance.rows().forEach(this::addRow);
    instance.clauses().forEach(this::addClause);
  }

  boolean isContradictory() {
    return isContradictory;
  }

  void growTo(int variables) {
    while (watchers.size() < 2 * variables) {
      watchers.add(new ArrayList<>(0));
      uses.add(new ArrayList<>(0));
    }
    if (watchers.size() > isTrue.length) {
      isTrue = Arrays.copyOf(isTrue, 2 * watchers.size());
    }
  }

  void addClause(int... clause) {
    meter.charge((long) STEPS_PER_LITERAL * clause.length);
    int[] open = new int[clause.length];
    int size = 0;
    for (int literal : clause) {
      if (isTrue[literal]) {
        return;
      } else if (!isTrue[literal ^ 1]) {
        open[size++] = literal;
      }
    }
    if (size < 2) {
      isContradictory |= size == 0 || !assume(open[0]);
      return;
    }
    int[] kept = Arrays.copyOf(open, size);
    watchers.get(kept[0]).add(kept);
    watchers.get(kept[1]).add(kept);
  }

  void addRow(Instance.AtLeast given) {
    Row row = new Row();
    row.literals = given.sum().literals().clone();
    row.weights = given.sum().weights().clone();
    row.slack = -given.bound();
    for (int at = 0; at < row.literals.length; at++) {
      row.heaviest = Math.max(row.heaviest, row.weights[at]);
      row.slack = Math.addExact(row.slack, isTrue[row.literals[at] ^ 1] ? 0 : row.weights[at]);
      uses.get(row.literals[at]).add(new Use(row, row.weights[at]));
    }
    int head = trail.size();
    isContradictory |= !force(row) || !propagate(head);
  }

  /** Whether these can't all be true. */
  boolean refutes(int... together) {
    int size = trail.size();
    boolean isPossible = assume(together);
    undo(size);
    return !isPossible;
  }

  private boolean assume(int... literals) {
    int head = trail.size();
    for (int literal : literals) {
      if (isTrue[literal ^ 1]) {
        return false;
      } else if (!isTrue[literal]) {
        set(literal);
      }
    }
    return propagate(head);
  }

  private void set(int literal) {
    isTrue[literal] = true;
    trail.add(literal);
    for (Use use : uses.get(literal ^ 1)) {
      use.row.slack -= use.weight;
    }
  }

  private void undo(int size) {
    meter.charge((long) STEPS_PER_LITERAL * (trail.size() - size));
    while (trail.size() > size) {
      int literal = trail.popInt();
      isTrue[literal] = false;
      for (Use use : uses.get(literal ^ 1)) {
        use.row.slack += use.weight;
      }
    }
  }

  private boolean propagate(int from) {
    for (int head = from; head < trail.size(); head++) {
      int lost = trail.getInt(head) ^ 1;
      for (Use use : uses.get(lost)) {
        if (!force(use.row)) {
          return false;
        }
      }
      if (!visitWatchers(lost)) {
        return false;
      }
    }
    return true;
  }

  private boolean force(Row row) {
    for (int at = 0; at < row.literals.length && row.slack < row.heaviest; at++) {
      int literal = row.literals[at];
      if (row.weights[at] > row.slack && !isTrue[literal] && !isTrue[literal ^ 1]) {
        set(literal);
      }
    }
    return row.slack >= 0;
  }

  private boolean visitWatchers(int lost) {
    List<int[]> clauses = watchers.get(lost);
    for (int at = clauses.size() - 1; at >= 0; at--) {
      int[] clause = clauses.get(at);
      int other = clause[0] == lost ? clause[1] : clause[0];
      if (isTrue[other]) {
        continue;
      }
      int spare = 2;
      while (spare < clause.length && isTrue[clause[spare] ^ 1]) {
        spare++;
      }
      if (spare < clause.length) {
        clause[0] = other;
        clause[1] = clause[spare];
        clause[spare] = lost;
        clauses.set(at, clauses.getLast());
        clauses.removeLast();
        watchers.get(clause[1]).add(clause);
      } else if (isTrue[other ^ 1]) {
        return false;
      } else {
        set(other);
      }
    }
    return true;
  }
}
