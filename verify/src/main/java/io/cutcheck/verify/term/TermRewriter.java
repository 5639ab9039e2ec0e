package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Rebuilds a term from the bottom up, visiting each shared part once and folding what it can. */
public abstract class TermRewriter {
  private static final int VISIT_STEPS = 10;

  protected final Meter meter;
  protected final TermBuilder terms;
  private final Map<GroundTerm, GroundTerm> done = new IdentityHashMap<>(8);

  protected TermRewriter(Meter meter) {
    this.meter = meter;
    this.terms = new TermBuilder(meter);
  }

  /** What the term becomes. Call {@link #withRewrittenOperands} to go on into it. */
  protected abstract GroundTerm replace(GroundTerm term);

  public final GroundTerm rewrite(GroundTerm term) {
    meter.charge(VISIT_STEPS);
    GroundTerm result = done.get(term);
    if (result == null) {
      result = replace(term);
      done.put(term, result);
    }
    return result;
  }

  /** The term itself, if none of its operands changes. */
  protected final GroundTerm withRewrittenOperands(GroundTerm term) {
    List<GroundTerm> operands = term.operands();
    List<GroundTerm> rewritten = new ArrayList<>(operands.size());
    boolean changed = false;
    for (GroundTerm operand : operands) {
      GroundTerm now = rewrite(operand);
      if (term instanceof Extreme it
          && (it.greatest() ? now.min() >= it.max() : now.max() <= it.min())) {
        return now;
      }
      changed |= now != operand;
      rewritten.add(now);
    }
    return changed ? rebuild(term, rewritten) : term;
  }

  private GroundTerm rebuild(GroundTerm term, List<GroundTerm> operands) {
    GroundTerm first = operands.getFirst();
    return switch (term) {
      case Constant _, Local _, Traffic _ -> term;
      case Extreme it -> terms.extreme(it.greatest(), operands);
      case Sum it -> {
        List<Part> parts = new ArrayList<>(operands.size());
        for (GroundTerm operand : operands) {
          parts.add(new Part(it.parts().get(parts.size()).factor(), operand));
        }
        yield terms.sum(it.constant(), parts);
      }
      case Threshold it -> {
        GroundTerm reached = terms.atLeast(first, it.bound());
        yield it.reached() ? reached : terms.not(reached);
      }
      case Binary it when it.operation() == Basic.AT_LEAST -> terms.atLeast(first, operands.get(1));
      case Binary it -> terms.binary(it.operation(), first, operands.get(1));
      case Choice _ -> terms.choice(first, operands.get(1), operands.get(2));
    };
  }
}
