package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.ConjunctSlice;
import io.cutcheck.verify.sums.DirectTies;
import io.cutcheck.verify.sums.LevelPair;
import io.cutcheck.verify.sums.TiedEvents;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Replays the step {@code lockstep}: drops the disjuncts that are false once tied events count as
 * one.
 */
final class LockstepReplay {
  /** The ties of more messages than this are kept, since many cases may bar the same. */
  private static final int FEW_MESSAGES = 64;

  private final Run run;
  private final Meter meter;
  private final Map<Local, Boolean> ascending = new HashMap<>();
  private final Map<int[], DirectTies> tiesOfMessages = new IdentityHashMap<>();

  LockstepReplay(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
  }

  /** A case whose term is true at the same cuts. */
  OpenCase simplified(OpenCase open) {
    GroundTerm term = open.term();
    boolean byCases = term.disjuncts().size() > 1 || LevelPair.in(term, this::ascends).isPresent();
    return open.with(byCases ? caseByCase(term) : onSlice(term, open.cuts()));
  }

  private GroundTerm onSlice(GroundTerm term, CutInterval all) {
    var slice = new ConjunctSlice(Restriction.of(term, all, meter), meter);
    CutInterval cuts = all.satisfying(slice, meter).orElse(null);
    if (cuts == null) {
      return Constant.ZERO;
    }
    var rewriter =
        new LockstepRewriter(run, new TiedEvents(slice, cuts, meter)::componentOf, meter);
    return new TermBuilder(run, meter)
        .extreme(false, Lists.map(term.conjuncts(), rewriter::withoutFalseDisjuncts));
  }

  private GroundTerm caseByCase(GroundTerm disjunction) {
    long reserve = meter.remaining() / 2;
    List<GroundTerm> kept = new ArrayList<>(List.of(Constant.ZERO));
    for (GroundTerm each : disjunction.disjuncts()) {
      if (meter.remaining() < reserve || !isFalseByItsOwnTies(each)) {
        kept.add(each);
      }
    }
    return new TermBuilder(run, meter).extreme(true, kept);
  }

  private boolean isFalseByItsOwnTies(GroundTerm term) {
    Optional<LevelPair> level = LevelPair.in(term, this::ascends);
    List<GroundTerm> quiet = new ArrayList<>(1);
    List<GroundTerm> others = new ArrayList<>(List.of(Constant.ONE));
    for (GroundTerm conjunct : term.conjuncts()) {
      if (DirectTies.barredBy(conjunct).length > 0) {
        quiet.add(conjunct);
      } else if (level.filter(it -> it.isComparedBy(conjunct)).isEmpty()) {
        others.add(conjunct);
      }
    }
    for (GroundTerm conjunct : quiet) {
      int[] messages = DirectTies.barredBy(conjunct);
      if (messages.length > FEW_MESSAGES
          && contradict(
              others,
              tiesOfMessages.computeIfAbsent(
                  messages, _ -> new DirectTies(conjunct, Optional.empty(), run, meter)))) {
        return true;
      }
    }
    return (level.isPresent() || !quiet.isEmpty())
        && contradict(others, new DirectTies(term, level, run, meter));
  }

  private boolean contradict(List<GroundTerm> conjuncts, DirectTies ties) {
    return ties.leaveNoCut()
        || new LockstepRewriter(run, ties::componentOf, meter)
                .rewrite(new TermBuilder(meter).extreme(false, conjuncts))
                .max()
            == 0;
  }

  private boolean ascends(Local local) {
    return ascending.computeIfAbsent(
        local,
        _ -> {
          meter.charge(local.pieces());
          return IntStream.range(local.first(), local.last())
              .allMatch(it -> local.values()[it] < local.values()[it + 1]);
        });
  }
}
