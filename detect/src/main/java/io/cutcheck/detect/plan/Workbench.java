package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.List;

/** What the planning of one query works with, and how much it may still try. */
final class Workbench {
  /** In passes over the run: enough for a linear method or a flow for each of 512 processes. */
  private static final int MOST_PASSES = 6_000;

  static final int PASSES_PER_FLOW = 10;
  static final int PASSES_PER_SLICE = 10;

  /** What it costs to rewrite one part of a formula. */
  static final int WORK_PER_PART = 1_000;

  final Trace trace;
  final SumSolver sums;
  final FormulaFactory formulas;
  final Linearizer linears;
  final Normaliser normaliser;

  /** Flows are large, so they are collected only when a proof is wanted. */
  final boolean proving;

  final List<Flow> flows = new ArrayList<>();
  private int passes;
  private long events;

  Workbench(Trace trace, SumSolver sums, boolean proving, Meter meter) {
    this.formulas = new FormulaFactory(meter);
    this.normaliser = new Normaliser(formulas);
    this.trace = trace;
    this.sums = sums;
    this.proving = proving;
    this.linears = new Linearizer(trace, formulas);
  }

  void spend(int count) {
    passes += count;
    formulas.meter().charge((long) count * trace.events().count());
  }

  /** For work on only a part of the run. */
  void spendOnEvents(long count) {
    events += count;
    int pass = trace.events().count() + 1;
    spend((int) (events / pass));
    events %= pass;
  }

  int spent() {
    return passes;
  }

  /** Once this is so, no more cases are taken up; they are left to the search. */
  boolean isSpent() {
    return passes > MOST_PASSES;
  }

  Formula negation(Formula formula) {
    return normaliser.normalise(formulas.not(formula));
  }

  boolean isTrue(Formula formula, int[] cut) {
    FormulaEvaluator evaluation = new FormulaEvaluator(trace, cut);
    boolean value = evaluation.isTrue(formula);
    formulas.meter().charge(4 * evaluation.work());
    return value;
  }
}
