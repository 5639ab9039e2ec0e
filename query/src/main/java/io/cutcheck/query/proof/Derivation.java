package io.cutcheck.query.proof;

import io.cutcheck.query.JsonForm.Inline;
import io.cutcheck.query.JsonForm.Key;
import io.cutcheck.query.JsonForm.Tagged;
import io.cutcheck.query.Span;
import java.util.List;
import java.util.Optional;

/**
 * The steps by which a verdict was decided, as a tree that the checker replays. Steps state facts
 * about the run or point at the query's text. docs/proofs.md says what each one means.
 *
 * <p>Most steps are <em>refutations</em>: they show that a predicate is false at every cut of a
 * set. Those under {@link Unavoidable} show that every schedule passes a true cut. Arrays are
 * shared with the engine and never changed; compare derivations by their JSON, in which a step has
 * the name of its record.
 */
@Tagged("step")
public sealed interface Derivation {
  Derivation BOUNDS = new Bounds();
  Derivation ELIMINATION = new Elimination();
  Derivation END_OF_RUN = new EndOfRun();
  Derivation JOIN_AS_WRITTEN = new Join(JoinPlan.AS_WRITTEN);

  /** The predicate is written as an {@code or}, and each operand has its refutation, in order. */
  record Alternatives(@Key("children") List<Derivation> operands) implements Derivation {}

  /** An existential predicate has no satisfying tuple. The checker runs the plan to see that. */
  record Join(@Inline JoinPlan plan) implements Derivation {}

  /** Interval arithmetic shows that the predicate is false. */
  record Bounds() implements Derivation {}

  /** Moving the least cut up and the greatest cut down, past forbidden states, leaves no cut. */
  record Elimination() implements Derivation {}

  /**
   * An inequality fails in each state of this process, even with the others at the best states that
   * its own messages allow.
   */
  record DirectMessages(int process) implements Derivation {}

  /** The engine searched the cuts, in so many steps. The checker searches them again. */
  record Searched(long steps) implements Derivation {}

  /** A disjunction is refuted disjunct by disjunct. Those without a case go to {@code rest}. */
  record Cases(List<Case> cases, Derivation rest) implements Derivation {}

  /** The refutation of a disjunct that depends on these processes, which ascend. */
  record Case(int[] processes, Derivation refutation) {}

  /**
   * A split by the state of one process. The states from {@code starts[i]} up to the next start
   * belong to {@code cases.get(caseOfStretch[i])}, or with -1 are forbidden by a local conjunct.
   */
  record StateSplit(
      int process, int[] starts, int[] caseOfStretch, @Key("children") List<Derivation> cases)
      implements Derivation {}

  /** A split by time. Window {@code i} has the first {@code i} events of the chain, and no more. */
  record TimeSplit(int[] chain, @Key("children") List<Derivation> windows) implements Derivation {}

  /** A split by whether a sum, named by its {@link SumId}, weighs less than the threshold. */
  record SumSplit(long sum, long threshold, Derivation below, Derivation atLeast)
      implements Derivation {}

  /** Upper bounds on linear sums, which the rest may take as known. */
  record SumBounds(List<SumBound> bounds, Derivation rest) implements Derivation {}

  /** Some non-linear parts of sums are replaced by linear ones that are never smaller. */
  record Staircases(List<Staircase> staircases, Derivation rest) implements Derivation {}

  /** Each counted conjunction is replaced by one conjunct about one process or about messages. */
  record CountWeakening(Derivation rest) implements Derivation {}

  /**
   * Each sum of products of two local conditions is written as products of counts, with the same
   * value.
   */
  record Factoring(Derivation rest) implements Derivation {}

  /**
   * Some disjuncts need a sum whose rises are all paid for by earlier falls. The others have {@code
   * rest}.
   */
  record Repayment(Derivation rest) implements Derivation {}

  /**
   * Halving the cuts refutes the disjuncts in which no box is hard. Unless all are, the others have
   * {@code rest}.
   */
  record Boxes(Derivation rest) implements Derivation {}

  /**
   * Splitting at these events leaves windows that bounds or a solver refute. It is the only step of
   * its derivation, or all that is inside a {@link Bottleneck}.
   *
   * @param widest the most open events of a window that the engine gave to the solver
   * @param piece the most open events on which it wrote the predicate out at once
   */
  record SolvedWindows(int[] splits, int widest, int piece) implements Derivation {}

  /**
   * The regular conjuncts tie events together. Some disjuncts of the others are false once the
   * values that change together are read from one process.
   */
  record Lockstep(Derivation rest) implements Derivation {}

  /**
   * Some compared sums are replaced by their linear forms: by induction over the events, each event
   * changes such a sum by one amount, whatever the other processes have done. For a conservation
   * law all amounts are 0. The rest may also be a step for every schedule.
   */
  record Induction(Derivation rest) implements Derivation {}

  /** The steps that show that every schedule passes a cut at which the predicate is true. */
  sealed interface Unavoidable extends Derivation {}

  /** The predicate is true at the empty cut or at the full one. */
  record EndOfRun() implements Unavoidable {}

  /**
   * Every {@code after} event happens before every {@code before} event, so every schedule passes a
   * cut with all of the first and none of the second. {@code inside} refutes the negated predicate
   * on those cuts.
   */
  record Bottleneck(int[] after, int[] before, Derivation inside) implements Unavoidable {}

  /**
   * In the disjunct about these processes, the conjuncts that are false at the start are
   * unavoidable by {@code reached}. {@code missed} refutes that another conjunct is false when they
   * first become true.
   */
  record FirstTime(int[] processes, Derivation reached, Derivation missed) implements Unavoidable {}

  /**
   * The engine searched all schedules, in so many steps, for the disjuncts that depend only on
   * these processes. The checker searches them again.
   */
  record SchedulesSearched(int[] processes, long steps) implements Unavoidable {}

  /**
   * The {@code cycle}s and {@code reaches} with these spans are false at every cut. The rest is
   * about the predicate with {@code false} in their place, and may also be a step for every
   * schedule.
   */
  record NoPath(List<Span> graphs, Derivation rest) implements Derivation {}

  /** The predicate is written as an {@code and}, and the operand in this place is never true. */
  record FalseOperand(int place, Derivation refutation) implements Derivation {}

  /** Of a {@code for ...: definitely}: each binding that is false at the full cut has its steps. */
  record EachBinding(List<OfBinding> bindings) implements Derivation {}

  /**
   * The steps for one binding.
   *
   * @param members for each name, its process, message or key, and then the number of a state from
   *     {@code history} or {@code events}, or else 0
   */
  record OfBinding(int[] members, Derivation steps) {}

  /**
   * Of a {@code for ...: definitely}: the binding that is avoidable, with its refutation if it is
   * never true.
   */
  record OneBinding(int[] members, Optional<Derivation> neverTrue) implements Derivation {}

  /**
   * Each key is linearizable with its values in this order. A value is named by its {@link
   * WriteId}, and those that swaps store need no place.
   */
  record Linearization(long[] writes) implements Derivation {}

  /**
   * The keys with unique values are as in a {@link Linearization}. The operations of each other key
   * take effect in this order, or where the order is missing the checker tries all schedules.
   *
   * @param operations each by its place among all, sorted by call, answer, name, key and arguments
   */
  record OperationOrders(long[] writes, int[] operations) implements Derivation {}

  /**
   * The operations take effect in this order, key after key, and it keeps to the timestamps.
   *
   * @param operations each by its place, as in {@link OperationOrders}
   */
  record TimestampOrders(int[] operations) implements Derivation {}

  /**
   * The engine tried all orders of the key's operations, and the checker tries them again.
   *
   * @param repeating they fail even if these may take effect many times
   * @param anchor an operation such that what follows it fails alone, by its place; or -1
   * @param excerpt some operations of a queue whose values fail alone; or none
   */
  record OrdersSearched(Repeats repeating, int anchor, int[] excerpt) implements Derivation {}

  /** Some operations of a key. */
  enum Repeats {
    NONE,
    UNANSWERED,
    ALL
  }

  /**
   * Each of these events that answer is, or is before, the event that calls in the same place. No
   * order of the key's values allows all that.
   */
  record AnsweredBefore(int[] answers, int[] calls) implements Derivation {}

  /**
   * The predicate asks for some binding whose {@code reaches} is false. At the cuts of each, it is
   * true.
   */
  record PathKept() implements Derivation {}
}
