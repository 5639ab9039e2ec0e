package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.rules.OpenCase.Stage;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.Inequality;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Replaces a case with smaller ones that cover it: the cuts with and without an event, or the parts
 * of an "or". Soundness rests on {@link #onEvent} and {@link #onDisjunction} alone. The rest only
 * chooses. The case's term must be restricted to its interval, and not be a constant.
 */
final class CaseDivider {

  private final Meter meter;
  private int earlyCasesLeft = CheckerLimits.MOST_EARLY_CASES;

  CaseDivider(Meter meter) {
    this.meter = meter;
  }

  /** Splits a short disjunction, or takes the few disjuncts with wide sums out of a long one. */
  Optional<List<OpenCase>> byFewDisjuncts(OpenCase open) {
    GroundTerm disjunction = open.disjunction().orElse(null);
    if (disjunction == null) {
      return Optional.empty();
    }
    boolean all =
        disjunction == open.term() && 2 * disjunction.disjuncts().size() <= earlyCasesLeft;
    List<List<GroundTerm>> groups = new ArrayList<>();
    List<GroundTerm> others = new ArrayList<>();
    for (GroundTerm disjunct : disjunction.disjuncts()) {
      if (all
          || disjunct.conjuncts().stream()
              .anyMatch(it -> it instanceof Threshold sum && Inequality.isWide(sum))) {
        groups.add(List.of(disjunct));
      } else {
        others.add(disjunct);
      }
    }
    if (!others.isEmpty()) {
      groups.add(others);
    }
    if (groups.size() == 1 || 2 * groups.size() > earlyCasesLeft) {
      return Optional.empty();
    }
    earlyCasesLeft -= open.stage() == Stage.WHOLE || disjunction != open.term() ? groups.size() : 0;
    return Optional.of(onDisjunction(open, disjunction, groups));
  }

  List<OpenCase> inTwoOrMore(OpenCase given) {
    OpenCase open = new OpenCase(given.term(), given.cuts(), Stage.SEARCH);
    // Elimination sees to the local conjuncts.
    List<GroundTerm> others =
        Lists.filter(open.term().conjuncts(), it -> !(it instanceof GroundTerm.Local));
    GroundTerm hard = others.isEmpty() ? open.term() : new GroundTerm.Extreme(false, others, 0, 1);
    RelevantEvents relevant = new RelevantEvents(hard, open.cuts(), meter);
    // Where messages tie the processes together, one event divides them all into earlier and later.
    List<OpenCase> halves = onEvent(open, mostCentral(relevant.events(), open.cuts()));
    if (3 * halves.stream().mapToLong(half -> half.cuts().width()).sum()
        <= 4 * open.cuts().width()) {
      return halves;
    }
    GroundTerm disjunction = open.disjunction().orElse(null);
    if (disjunction != null) {
      Collection<List<GroundTerm>> groups = byMostMentioned(disjunction, open.cuts());
      if (groups.size() > 1) {
        return onDisjunction(open, disjunction, groups);
      }
    }
    return onEvent(open, medianOfMostMentioned(relevant, open.cuts().run()));
  }

  private List<OpenCase> onEvent(OpenCase open, int event) {
    return Stream.concat(
            open.cuts().without(meter, event).stream(), open.cuts().with(meter, event).stream())
        .map(cuts -> new OpenCase(open.term(), cuts, Stage.SEARCH))
        .toList();
  }

  /** The groups hold all the disjuncts between them. */
  private List<OpenCase> onDisjunction(
      OpenCase open, GroundTerm disjunction, Collection<List<GroundTerm>> groups) {
    TermBuilder terms = new TermBuilder(meter);
    return groups.stream().map(group -> open.keeping(disjunction, group, terms)).toList();
  }

  private Collection<List<GroundTerm>> byMostMentioned(GroundTerm disjunction, CutInterval cuts) {
    Map<Integer, List<GroundTerm>> groups = new TreeMap<>();
    for (GroundTerm disjunct : disjunction.disjuncts()) {
      int process = new RelevantEvents(disjunct, cuts, meter).mostMentioned();
      groups.computeIfAbsent(process, _ -> new ArrayList<>()).add(disjunct);
    }
    return groups.values();
  }

  private static int mostCentral(IntArrayList events, CutInterval cuts) {
    int central = events.getInt(0);
    double least = Double.MAX_VALUE;
    for (int i = 0; i < events.size(); i++) {
      int process = cuts.run().processOf(events.getInt(i));
      double width = cuts.width(process);
      double place = (cuts.run().number(events.getInt(i)) - 0.5 - cuts.lower()[process]) / width;
      // A process with few events in the interval says little about where its middle is.
      double distance = Math.abs(place - 0.5) + 1 / Math.sqrt(width);
      if (distance < least) {
        least = distance;
        central = events.getInt(i);
      }
    }
    return central;
  }

  /** Once the process that is mentioned most is pinned, what is left tends to be local. */
  private static int medianOfMostMentioned(RelevantEvents relevant, Run run) {
    int process = relevant.mostMentioned();
    int[] events =
        relevant.events().intStream().filter(e -> run.processOf(e) == process).sorted().toArray();
    return events[events.length / 2];
  }
}
