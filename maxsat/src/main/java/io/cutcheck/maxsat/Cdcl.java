package io.cutcheck.maxsat;

import static io.cutcheck.maxsat.Propagator.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Conflict-driven clause learning under assumptions (Eén and Sörensson 2003). Linear constraints
 * explain themselves by clauses, so every learnt clause follows by unit propagation.
 */
final class Cdcl {
  private static final int CONFLICTS_PER_RESTART = 100;
  private static final int CONFLICTS_PER_REDUCTION = 4000;
  private static final int LASTING_GLUE = 2;
  private static final int STEPS_PER_REPORT = 1 << 12;

  enum Answer {
    SATISFIED,
    /** The {@link #core} can't all be true. */
    REFUTED,
    UNKNOWN
  }

  private final Propagator state;
  private final Consumer<Inference> proof;
  private final LongConsumer work;
  private final List<Constraint> learnt = new ArrayList<>();
  private final IntArrayList causes = new IntArrayList();
  private final IntArrayList marked = new IntArrayList();
  private boolean[] seen = {};
  private int[] assumed = {};
  private int[] core = {};
  private long conflicts;
  private long reported;

  Cdcl(Propagator state, Consumer<Inference> proof, LongConsumer work) {
    this.state = state;
    this.proof = proof;
    this.work = work;
  }

  /** Some of the last assumptions. It is empty if the constraints alone have no solution. */
  int[] core() {
    return core;
  }

  /** Tells the caller of the steps since the last time. */
  void report() {
    work.accept(state.steps - reported);
    reported = state.steps;
  }

  /** Keeps the levels that these assumptions share with the last call's. */
  Answer solve(int[] assumptions, long mostConflicts, long lastStep) {
    int shared = Arrays.mismatch(assumed, assumptions);
    state.backtrack(shared < 0 ? assumptions.length : shared);
    assumed = assumptions;
    seen = seen.length < state.variables() ? new boolean[2 * state.variables()] : seen;
    long first = conflicts;
    for (long restart = first + CONFLICTS_PER_RESTART; !state.isRefuted; ) {
      if (state.steps - reported > STEPS_PER_REPORT) {
        report();
      }
      if (!state.propagate()) {
        resolveConflict();
      } else if (conflicts - first >= mostConflicts || state.steps > lastStep) {
        return Answer.UNKNOWN;
      } else if (conflicts >= restart) {
        state.backtrack(assumptions.length);
        restart = conflicts + CONFLICTS_PER_RESTART;
      } else {
        int literal = state.depth() < assumptions.length ? assumptions[state.depth()] : pick();
        if (literal == NONE) {
          return Answer.SATISFIED;
        } else if (state.valueOf(literal) < 0) {
          core = coreOf(literal);
          return Answer.REFUTED;
        }
        state.decide(literal);
      }
    }
    core = new int[0];
    return Answer.REFUTED;
  }

  private int pick() {
    while (!state.order.isEmpty()) {
      int variable = state.order.pop();
      if (state.valueOf(2 * variable) == 0) {
        return 2 * variable + (state.phase[variable] ? 0 : 1);
      }
    }
    return NONE;
  }

  private void resolveConflict() {
    if (state.depth() == 0) {
      state.isRefuted = true;
      return;
    }
    int[] clause = firstUniqueImplication();
    proof.accept(new Inference.Lemma(clause.clone()));
    BitSet levels = new BitSet();
    for (int at = 1; at < clause.length; at++) {
      int literal = clause[at];
      levels.set(levelOf(literal));
      if (levelOf(literal) > levelOf(clause[1])) {
        clause[at] = clause[1];
        clause[1] = literal;
      }
    }
    state.backtrack(clause.length == 1 ? 0 : levelOf(clause[1]));
    Constraint kept = state.addAsserting(clause);
    if (kept != null && levels.cardinality() > LASTING_GLUE) {
      kept.glue = levels.cardinality();
      learnt.add(kept);
    }
    state.order.decay();
    if (++conflicts % CONFLICTS_PER_REDUCTION == 0) {
      learnt.sort(Comparator.comparingInt(it -> it.glue));
      List<Constraint> worse = learnt.subList(learnt.size() / 2, learnt.size());
      worse.forEach(it -> it.isForgotten = true);
      worse.clear();
    }
  }

  private int levelOf(int literal) {
    return state.level[literal >> 1];
  }

  /** The clause to learn. Only its first literal is of the deepest level. */
  private int[] firstUniqueImplication() {
    IntArrayList clause = IntArrayList.of(NONE);
    marked.clear();
    int open = 0;
    int variable = NONE;
    int place = state.trail.size();
    do {
      state.explain(variable, causes);
      for (int at = 0; at < causes.size(); at++) {
        int cause = causes.getInt(at);
        if (!isCovered(cause)) {
          seen[cause >> 1] = true;
          marked.add(cause >> 1);
          state.order.bump(cause >> 1);
          if (levelOf(cause) == state.depth()) {
            open++;
          } else {
            clause.add(cause);
          }
        }
      }
      do {
        variable = state.trail.getInt(--place) >> 1;
      } while (!seen[variable]);
    } while (--open > 0);
    clause.removeIf((int literal) -> literal != NONE && isRedundant(literal >> 1));
    clause.set(0, state.trail.getInt(place) ^ 1);
    marked.forEach((int it) -> seen[it] = false);
    state.steps += marked.size();
    return clause.toIntArray();
  }

  private boolean isCovered(int literal) {
    return seen[literal >> 1] || levelOf(literal) == 0;
  }

  /** Follows binary reasons as far as they go, since a causal order makes long chains of them. */
  private boolean isRedundant(int variable) {
    int cause = variable;
    while (state.binaryReason[cause] != NONE) {
      if (isCovered(state.binaryReason[cause])) {
        return true;
      }
      cause = state.binaryReason[cause] >> 1;
    }
    if (state.isDecision(cause)) {
      return false;
    }
    state.explain(cause, causes);
    for (int at = 0; at < causes.size(); at++) {
      if (!isCovered(causes.getInt(at))) {
        return false;
      }
    }
    return true;
  }

  /** This assumption, and those that make it false. */
  private int[] coreOf(int assumption) {
    IntArrayList found = IntArrayList.of(assumption);
    int open = levelOf(assumption) > 0 ? 1 : 0;
    seen[assumption >> 1] = open > 0;
    for (int place = state.position[assumption >> 1]; open > 0; place--) {
      int literal = state.trail.getInt(place);
      if (!seen[literal >> 1]) {
        continue;
      }
      seen[literal >> 1] = false;
      open--;
      if (state.isDecision(literal >> 1)) {
        found.add(literal);
        continue;
      }
      state.explain(literal >> 1, causes);
      for (int at = 0; at < causes.size(); at++) {
        if (!isCovered(causes.getInt(at))) {
          seen[causes.getInt(at) >> 1] = true;
          open++;
        }
      }
    }
    return found.toIntArray();
  }
}
