package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The constraints, a partial assignment, and unit propagation with a reason for each literal. */
final class Propagator {
  /** No variable, or no literal. */
  static final int NONE = -1;

  final IntArrayList trail = new IntArrayList();
  final VariableOrder order = new VariableOrder();

  /** Roughly the literals and constraints that have been visited. */
  long steps;

  /** Whether the constraints are known to have no solution. */
  boolean isRefuted;

  // By variable. The other literal of a binary clause stands for that reason.
  int[] level = {};
  int[] position = {};
  int[] binaryReason = {};
  boolean[] phase = {};
  private Constraint[] reason = {};

  // By literal: 1 for true and -1 for false, and what to visit when it becomes true.
  private byte[] value = {};
  private IntArrayList[] implied = {};
  private IntArrayList[] watches = {};
  private IntArrayList[] rows = {};

  private final List<Constraint> constraints = new ArrayList<>();
  private final IntArrayList levelStarts = new IntArrayList();
  private final int[] failedPair = new int[2];
  private Constraint failed;
  private int variables;
  private int head;

  Propagator(Instance instance) {
    grow(instance.variables() + 64);
    while (variables < instance.variables()) {
      newLiteral();
    }
    instance.clauses().forEach(this::addClause);
    instance.rows().forEach(this::addRow);
    isRefuted |= !propagate();
  }

  int variables() {
    return variables;
  }

  int depth() {
    return levelStarts.size();
  }

  /** 1 for true, -1 for false, and otherwise 0. */
  int valueOf(int literal) {
    return value[literal];
  }

  boolean isDecision(int variable) {
    return reason[variable] == null && binaryReason[variable] == NONE;
  }

  int newLiteral() {
    if (variables == level.length) {
      grow(2 * variables);
    }
    order.insert(variables);
    return 2 * variables++;
  }

  private void grow(int size) {
    value = Arrays.copyOf(value, 2 * size);
    implied = Arrays.copyOf(implied, 2 * size);
    watches = Arrays.copyOf(watches, 2 * size);
    rows = Arrays.copyOf(rows, 2 * size);
    level = Arrays.copyOf(level, size);
    position = Arrays.copyOf(position, size);
    binaryReason = Arrays.copyOf(binaryReason, size);
    reason = Arrays.copyOf(reason, size);
    phase = Arrays.copyOf(phase, size);
    order.grow(size);
  }

  /** Only at depth 0. */
  void addClause(int... clause) {
    steps += clause.length;
    int[] open = new int[clause.length];
    int size = 0;
    for (int literal : clause) {
      if (value[literal] > 0) {
        return;
      } else if (value[literal] == 0) {
        open[size++] = literal;
      }
    }
    if (size == 0) {
      isRefuted = true;
    } else if (size == 1) {
      set(open[0], null, NONE);
    } else {
      attach(Arrays.copyOf(open, size));
    }
  }

  /** Adds a clause of which all but the first literal are false. Null if it is never forgotten. */
  Constraint addAsserting(int[] clause) {
    Constraint kept = clause.length == 1 ? null : attach(clause);
    set(clause[0], kept, clause.length == 2 ? clause[1] : NONE);
    return kept;
  }

  private Constraint attach(int[] clause) {
    if (clause.length == 2) {
      listAt(implied, clause[0] ^ 1).add(clause[1]);
      listAt(implied, clause[1] ^ 1).add(clause[0]);
      return null;
    }
    addPair(watches, clause[0] ^ 1, constraints.size(), clause[1]);
    addPair(watches, clause[1] ^ 1, constraints.size(), clause[0]);
    constraints.add(new Constraint(clause, null));
    return constraints.getLast();
  }

  /** Only at depth 0. */
  void addRow(Instance.AtLeast given) {
    isRefuted |= !propagate();
    long[] weights = given.sum().weights();
    int[] heaviestFirst = IntStream.range(0, weights.length).toArray();
    IntArrays.mergeSort(heaviestFirst, (a, b) -> Long.compare(weights[b], weights[a]));
    var row =
        new Constraint(
            Arrays.stream(heaviestFirst).map(at -> given.sum().literals()[at]).toArray(),
            Arrays.stream(heaviestFirst).mapToLong(at -> weights[at]).toArray());
    row.slack = -given.bound();
    for (int at = 0; at < weights.length; at++) {
      row.slack += value[row.literals[at]] >= 0 ? row.weights[at] : 0;
      if (value[row.literals[at]] == 0) {
        addPair(rows, row.literals[at] ^ 1, constraints.size(), at);
      }
    }
    steps += weights.length;
    constraints.add(row);
    if (row.slack < 0) {
      isRefuted = true;
    } else {
      force(row);
    }
  }

  private static IntArrayList listAt(IntArrayList[] lists, int literal) {
    if (lists[literal] == null) {
      lists[literal] = new IntArrayList(4);
    }
    return lists[literal];
  }

  private static void addPair(IntArrayList[] lists, int literal, int first, int second) {
    IntArrayList list = listAt(lists, literal);
    list.add(first);
    list.add(second);
  }

  /** Opens a level, and sets the literal unless it is true already. */
  void decide(int literal) {
    levelStarts.add(trail.size());
    if (value[literal] == 0) {
      set(literal, null, NONE);
    }
  }

  private void set(int literal, Constraint by, int other) {
    int variable = literal >> 1;
    value[literal] = 1;
    value[literal ^ 1] = -1;
    level[variable] = depth();
    position[variable] = trail.size();
    reason[variable] = by;
    binaryReason[variable] = other;
    trail.add(literal);
  }

  /** False on a conflict. */
  boolean propagate() {
    failed = null;
    while (head < trail.size()) {
      int literal = trail.getInt(head++);
      steps++;
      if (rows[literal] != null && !visitRows(rows[literal])
          || implied[literal] != null && !visitImplied(literal)
          || watches[literal] != null && !visitWatches(literal)) {
        return false;
      }
    }
    return true;
  }

  /** All slacks are lowered even after a conflict, since backtracking raises them all. */
  private boolean visitRows(IntArrayList list) {
    steps += list.size() / 4;
    for (int at = 0; at < list.size(); at += 2) {
      Constraint row = constraints.get(list.getInt(at));
      row.slack -= row.weights[list.getInt(at + 1)];
      if (row.slack < 0) {
        failed = row;
      } else {
        force(row);
      }
    }
    return failed == null;
  }

  private void force(Constraint row) {
    for (int at = 0; at < row.literals.length && row.weights[at] > row.slack; at++) {
      steps++;
      if (value[row.literals[at]] == 0) {
        set(row.literals[at], row, NONE);
      }
    }
  }

  private boolean visitImplied(int literal) {
    int[] list = implied[literal].elements();
    int size = implied[literal].size();
    steps += size / 8;
    for (int at = 0; at < size; at++) {
      if (value[list[at]] == 0) {
        set(list[at], null, literal ^ 1);
      } else if (value[list[at]] < 0) {
        failedPair[0] = list[at];
        failedPair[1] = literal ^ 1;
        return false;
      }
    }
    return true;
  }

  /** Each entry is a clause, and a literal of it whose truth spares the visit. */
  private boolean visitWatches(int literal) {
    int[] list = watches[literal].elements();
    int size = watches[literal].size();
    int kept = 0;
    steps += size / 16;
    for (int at = 0; at < size; at += 2) {
      int blocker =
          failed != null || value[list[at + 1]] > 0 ? list[at + 1] : visit(list[at], literal ^ 1);
      if (blocker != NONE) {
        list[kept++] = list[at];
        list[kept++] = blocker;
      }
    }
    watches[literal].size(kept);
    return failed == null;
  }

  /** The other watched literal, or {@link #NONE} if the false one is no longer watched. */
  private int visit(int number, int lost) {
    Constraint clause = constraints.get(number);
    steps++;
    if (clause.isForgotten) {
      return NONE;
    }
    int[] literals = clause.literals;
    if (literals[0] == lost) {
      literals[0] = literals[1];
      literals[1] = lost;
    }
    if (value[literals[0]] > 0) {
      return literals[0];
    }
    for (int at = 2; at < literals.length; at++) {
      if (value[literals[at]] >= 0) {
        literals[1] = literals[at];
        literals[at] = lost;
        addPair(watches, literals[1] ^ 1, number, literals[0]);
        steps += at / 16;
        return NONE;
      }
    }
    if (value[literals[0]] < 0) {
      failed = clause;
    } else {
      set(literals[0], clause, NONE);
    }
    return literals[0];
  }

  void backtrack(int depth) {
    if (depth() <= depth) {
      return;
    }
    int start = levelStarts.getInt(depth);
    for (int at = trail.size() - 1; at >= start; at--) {
      int literal = trail.getInt(at);
      IntArrayList list = at < head ? rows[literal] : null;
      for (int entry = 0; list != null && entry < list.size(); entry += 2) {
        Constraint row = constraints.get(list.getInt(entry));
        row.slack += row.weights[list.getInt(entry + 1)];
      }
      value[literal] = 0;
      value[literal ^ 1] = 0;
      phase[literal >> 1] = (literal & 1) == 0;
      order.insert(literal >> 1);
    }
    head = Math.min(head, start);
    trail.size(start);
    levelStarts.size(depth);
  }

  /** Lists the false literals that forced a variable, or with {@link #NONE} the last conflict. */
  void explain(int variable, IntArrayList into) {
    Constraint by = variable == NONE ? failed : reason[variable];
    into.clear();
    if (by != null) {
      for (int literal : by.literals) {
        if (value[literal] < 0
            && (variable == NONE || position[literal >> 1] < position[variable])) {
          into.add(literal);
        }
      }
      steps += by.literals.length / 4;
    } else if (variable == NONE) {
      into.addElements(0, failedPair);
    } else {
      into.add(binaryReason[variable]);
    }
  }
}
