package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.run.MapChanges;

/** A quantified name. It ranges over a set that is the same at every cut. */
public sealed interface Name {
  /** Different for each name of a question. */
  int number();

  /** How a plan calls it; null if the query does not bind it. */
  JoinPlan.Name written();

  /** Which states of its processes a name stands for. */
  enum Tense {
    /** The one at the cut. */
    CURRENT,
    /** Each one after an event that the cut has. */
    EVENT,
    /** Each one; a conjunct says up to which. */
    HISTORY
  }

  record States(int number, JoinPlan.Name written, Tense tense, int[] processes) implements Name {
    public boolean isCurrent() {
      return tense == Tense.CURRENT;
    }
  }

  record Messages(int number, JoinPlan.Name written, Expr.MessageStage stage) implements Name {}

  /** The keys of a map, by their numbers. The map is null if the run lacks it. */
  record Keys(int number, JoinPlan.Name written, MapChanges map) implements Name {}
}
