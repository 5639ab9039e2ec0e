package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Term.Binary;
import io.cutcheck.verify.term.Term.Choice;
import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Extreme;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Part;
import io.cutcheck.verify.term.Term.Sum;
import io.cutcheck.verify.term.Term.Threshold;
import io.cutcheck.verify.term.Term.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Simplifies a term for the consistent cuts between two bounds, by dropping the pieces and messages
 * that they settle. Between a cut and itself the result is a constant.
 */
public final class Restriction {
  private static final int VISIT_STEPS = 10;

  private final Run run;
  private final int[] lower;
  private final int[] upper;
  private final Meter meter;
  private final TermBuilder logic;
  private final Map<Term, Term> done = new IdentityHashMap<>(8);

  private Restriction(Run run, int[] lower, int[] upper, Meter meter) {
    this.run = run;
    this.lower = lower;
    this.upper = upper;
    this.meter = meter;
    this.logic = new TermBuilder(meter);
  }

  public static Term of(Term term, Run run, int[] lower, int[] upper, Meter meter) {
    return new Restriction(run, lower, upper, meter).restrict(term);
  }

  private Term restrict(Term term) {
    meter.charge(VISIT_STEPS);
    Term result = done.get(term);
    if (result == null) {
      result = rebuild(term);
      done.put(term, result);
    }
    return result;
  }

  private Term rebuild(Term term) {
    return switch (term) {
      case Constant _ -> term;
      case Local local -> local(local);
      case Traffic traffic -> traffic(traffic);
      case Extreme extreme -> extreme(extreme);
      case Sum sum -> {
        List<Part> parts = new ArrayList<>(sum.parts().size());
        boolean changed = false;
        for (Part part : sum.parts()) {
          parts.add(new Part(part.factor(), restrict(part.term())));
          changed |= parts.getLast().term() != part.term();
        }
        yield changed ? logic.sum(sum.constant(), parts) : sum;
      }
      case Threshold it -> {
        Term operand = restrict(it.term());
        if (operand == it.term()) {
          yield it;
        }
        Term reached = logic.atLeast(operand, it.bound());
        yield it.reached() ? reached : logic.not(reached);
      }
      case Binary it when it.operation() == Basic.AT_LEAST ->
          logic.atLeast(restrict(it.left()), restrict(it.right()));
      case Binary it -> logic.binary(it.operation(), restrict(it.left()), restrict(it.right()));
      case Choice it ->
          logic.choice(restrict(it.condition()), restrict(it.then()), restrict(it.otherwise()));
    };
  }

  private Term local(Local local) {
    int first = local.pieceAt(lower[local.process()]);
    int last = local.pieceAt(upper[local.process()]);
    if (first == local.first() && last == local.last()) {
      return local;
    }
    meter.charge((last - first) / 4);
    return Local.of(local.process(), local.states(), local.values(), first, last);
  }

  private Term traffic(Traffic traffic) {
    meter.charge(2L * traffic.messages().length);
    IntArrayList messages = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    long certain = 0;
    for (int i = 0; i < traffic.messages().length; i++) {
      int message = traffic.messages()[i];
      if (run.isReceived(message, lower) || !run.isIn(run.send(message), upper)) {
        continue;
      }
      if (run.isIn(run.send(message), lower) && !run.isReceived(message, upper)) {
        certain = Math.addExact(certain, traffic.weights()[i]);
      } else {
        messages.add(message);
        weights.add(traffic.weights()[i]);
      }
    }
    if (messages.size() == traffic.messages().length) {
      return traffic;
    }
    Term open = Traffic.of(messages.toIntArray(), weights.toLongArray());
    return logic.sum(certain, List.of(new Part(1, open)));
  }

  private Term extreme(Extreme extreme) {
    List<Term> operands = new ArrayList<>();
    boolean changed = false;
    for (Term operand : extreme.operands()) {
      Term restricted = restrict(operand);
      if (extreme.greatest()
          ? restricted.min() >= extreme.max()
          : restricted.max() <= extreme.min()) {
        return restricted;
      }
      changed |= restricted != operand;
      operands.add(restricted);
    }
    return changed ? logic.extreme(extreme.greatest(), operands) : extreme;
  }
}
