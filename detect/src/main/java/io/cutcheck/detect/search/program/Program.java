package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.space.EventProjection;
import io.cutcheck.detect.search.space.Fingerprint;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.meter.SafePoint;
import java.util.stream.IntStream;

/**
 * A formula compiled for a search space: its nodes, and what each move does to their inputs.
 * Immutable.
 */
public final class Program {
  private final SearchSpace space;
  private final ProgramNodes nodes;
  private final MoveEffects effects;
  private final SafePoint safePoint;

  Program(SearchSpace space, ProgramNodes nodes, MoveEffects effects, SafePoint safePoint) {
    this.safePoint = safePoint;
    this.space = space;
    this.nodes = nodes;
    this.effects = effects;
  }

  /** Every event of the order is a move. */
  public static Program compile(EventOrder order, Formula formula, SafePoint safePoint) {
    return new FormulaCompiler(order, safePoint).compile(formula);
  }

  /** A program just compiled, on only the events that have an effect, where that pays. */
  public Program projected() {
    int[] relevant = IntStream.range(0, space.moves()).filter(effects::any).toArray();
    SearchSpace smaller = EventProjection.of(space.order(), relevant, safePoint);
    return new Program(
        smaller, nodes, effects.renumbered(smaller.moves(), smaller::eventOf), safePoint);
  }

  /** Every thread that runs the program passes this now and then. */
  public SafePoint safePoint() {
    return safePoint;
  }

  public SearchSpace space() {
    return space;
  }

  public MoveEffects effects() {
    return effects;
  }

  /** What it costs to look at all of the formula once. */
  public int size() {
    return nodes.count() + nodes.firstOperand(nodes.count());
  }

  public int nodeCount() {
    return nodes.count();
  }

  /** How many moves have an effect. */
  public int relevantMoves() {
    return (int) IntStream.range(0, space.moves()).filter(effects::any).count();
  }

  public int[] lanesWithEffects() {
    int[] least = space.least();
    int[] greatest = space.greatest();
    return IntStream.range(0, space.lanes())
        .filter(lane -> effects.first(least[lane]) < effects.first(greatest[lane]))
        .toArray();
  }

  public long fingerprint() {
    Fingerprint hash = new Fingerprint().add(space.fingerprint());
    for (int node = 0; node < nodes.count(); node++) {
      hash.add(nodes.op(node).ordinal()).add(nodes.constant(node));
      for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
        hash.add(nodes.operandAt(slot)).add(nodes.factorAt(slot));
      }
    }
    for (int move = 0; move < space.moves(); move++) {
      for (int effect = effects.first(move); effect < effects.first(move + 1); effect++) {
        hash.add(move).add(effects.input(effect)).add(effects.amount(effect));
      }
    }
    return hash.value();
  }

  ProgramNodes nodes() {
    return nodes;
  }
}
