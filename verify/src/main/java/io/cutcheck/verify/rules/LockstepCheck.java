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
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.TermRewriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Replays the step {@code lockstep}. Where a conjunction is true, the cut has all or none of each
 * component of {@link TiedEvents}. So a local is a function of the components in which it changes,
 * and can be read from any process that has an event in each of those.
 */
final class LockstepCheck extends TermRewriter {
  private static final int STEPS_PER_CHANGE = 4;

  /** A process, with the state that it has reached once the cut has each of some components. */
  private record Host(int process, int[] states) {}

  private final Run run;
  private final IntUnaryOperator componentOf;
  private final Map<IntList, Host> hosts = new HashMap<>();

  private LockstepCheck(Run run, IntUnaryOperator componentOf, Meter meter) {
    super(meter);
    this.run = run;
    this.componentOf = componentOf;
    terms.keepSumsWhole();
  }

  /**
   * The same case, with each conjunct rid of the disjuncts that are false wherever the term is
   * true.
   */
  static OpenCase simplified(OpenCase open, Meter meter) {
    Map<Local, Boolean> known = new HashMap<>();
    Predicate<Local> ascends = local -> known.computeIfAbsent(local, it -> ascends(it, meter));
    if (open.term().disjuncts().size() > 1 || LevelPair.in(open.term(), ascends).isPresent()) {
      return open.with(caseByCase(open.term(), ascends, open.cuts().run(), meter));
    }
    var slice = new ConjunctSlice(Restriction.of(open.term(), open.cuts(), meter), meter);
    CutInterval cuts = open.cuts().satisfying(slice, meter).orElse(null);
    if (cuts == null) {
      return open.with(Constant.ZERO);
    }
    var check =
        new LockstepCheck(cuts.run(), new TiedEvents(slice, cuts, meter)::componentOf, meter);
    return open.with(
        check.terms.extreme(
            false, Lists.map(open.term().conjuncts(), check::withoutFalseDisjuncts)));
  }

  private static boolean ascends(Local local, Meter meter) {
    meter.charge(local.pieces());
    return IntStream.range(local.first(), local.last())
        .allMatch(it -> local.values()[it] < local.values()[it + 1]);
  }

  private static GroundTerm caseByCase(
      GroundTerm disjunction, Predicate<Local> ascends, Run run, Meter meter) {
    long reserve = meter.remaining() / 2;
    List<GroundTerm> kept = new ArrayList<>(List.of(Constant.ZERO));
    for (GroundTerm each : disjunction.disjuncts()) {
      if (meter.remaining() < reserve
          || !isFalseByItsOwnTies(each, LevelPair.in(each, ascends), run, meter)) {
        kept.add(each);
      }
    }
    return new TermBuilder(run, meter).extreme(true, kept);
  }

  private static boolean isFalseByItsOwnTies(
      GroundTerm term, Optional<LevelPair> level, Run run, Meter meter) {
    if (level.isEmpty() && Lists.none(term.conjuncts(), it -> DirectTies.barredBy(it).length > 0)) {
      return false;
    }
    var ties = new DirectTies(term, level, run, meter);
    // Many cases may share one pair, which is long.
    List<GroundTerm> others = new ArrayList<>(term.conjuncts());
    level.ifPresent(pair -> others.replaceAll(it -> pair.isComparedBy(it) ? Constant.ONE : it));
    var check = new LockstepCheck(run, ties::componentOf, meter);
    return ties.leaveNoCut() || check.rewrite(check.terms.extreme(false, others)).max() == 0;
  }

  private GroundTerm withoutFalseDisjuncts(GroundTerm conjunct) {
    List<GroundTerm> kept = Lists.filter(conjunct.disjuncts(), it -> rewrite(it).max() != 0);
    return kept.isEmpty() ? Constant.ZERO : terms.extreme(true, kept);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    return switch (term) {
      case Local it -> onHost(it);
      case Traffic it -> {
        meter.charge((long) STEPS_PER_CHANGE * it.messages().length);
        yield IntStream.of(it.messages()).allMatch(this::isNeverInFlight) ? Constant.ZERO : it;
      }
      default -> withRewrittenOperands(term);
    };
  }

  private boolean isNeverInFlight(int message) {
    int receive = run.receive(message);
    return componentOf.applyAsInt(run.send(message))
        == (receive == Run.LOST ? TiedEvents.IN_NONE : componentOf.applyAsInt(receive));
  }

  /** No cut is in a piece that begins and ends in one component. */
  private GroundTerm onHost(Local local) {
    meter.charge((long) STEPS_PER_CHANGE * local.pieces());
    IntList components = new IntArrayList();
    int[] states = new int[local.pieces()];
    long[] values = new long[local.pieces()];
    int begins = TiedEvents.IN_ALL;
    for (int piece = local.first(); piece <= local.last(); piece++) {
      int ends =
          piece == local.last()
              ? TiedEvents.IN_NONE
              : componentOf.applyAsInt(run.first(local.process()) + local.end(piece) - 1);
      int kept = components.size();
      if (begins != ends && (kept == 0 || values[kept - 1] != local.values()[piece])) {
        states[kept] = kept == 0 ? 0 : local.states()[piece];
        values[kept] = local.values()[piece];
        components.add(begins);
      }
      begins = ends;
    }
    Host host = hosts.computeIfAbsent(components, _ -> new Host(local.process(), states));
    return Local.of(host.process, host.states, values, 0, components.size() - 1);
  }
}
