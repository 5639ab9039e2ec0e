package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.TermRewriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** Simplifies a term for the states in which some conditions, each on one process, are true. */
final class LocalAssumption extends TermRewriter {
  private final Int2ObjectMap<Local> conditions = new Int2ObjectOpenHashMap<>();

  private LocalAssumption(List<GroundTerm> conjuncts, Meter meter) {
    super(meter);
    for (GroundTerm conjunct : conjuncts) {
      if (conjunct instanceof Local local) {
        conditions.put(local.process(), local);
      }
    }
  }

  /** The same conjunction, with its local conjuncts assumed in the others. */
  static GroundTerm within(GroundTerm term, Meter meter) {
    var assumption = new LocalAssumption(term.conjuncts(), meter);
    return assumption.conditions.isEmpty()
        ? term
        : assumption.terms.extreme(
            false,
            Lists.map(term.conjuncts(), it -> it instanceof Local ? it : assumption.rewrite(it)));
  }

  /** The conjunction of the two. The condition is a local or a constant. */
  static GroundTerm and(GroundTerm condition, GroundTerm term, Meter meter) {
    GroundTerm simplified =
        condition instanceof Local
            ? new LocalAssumption(List.of(condition), meter).rewrite(term)
            : term;
    return new TermBuilder(meter).and(condition, simplified);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (!(term instanceof Local local)
        || !(conditions.get(local.process()) instanceof Local condition)) {
      return withRewrittenOperands(term);
    }
    long most = terms.choice(condition, local, new Constant(local.min())).max();
    long least = terms.choice(condition, local, new Constant(local.max())).min();
    return least == most ? new Constant(least) : local;
  }
}
