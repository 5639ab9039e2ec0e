package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Threshold;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Replaces a case with smaller ones that cover it: the two boxes with and without an event, or the
 * parts of an "or". Soundness rests on {@link #onEvent} and {@link #onDisjunction} alone. The rest
 * only chooses, so that a chain costs a bisection and a relation between two processes a sweep.
 */
final class CaseSplitter {
  /** A case split off for the sake of its sum costs passes over the run, so there are few. */
  private static final int SUM_CASES = 32;

  private static final int SUM_CASES_A_FLOW = 8;

  private final Meter meter;
  private final boolean hasFlows;
  private long sumCasesLeft;

  CaseSplitter(Meter meter, int flows) {
    this.meter = meter;
    this.hasFlows = flows > 0;
    this.sumCasesLeft = SUM_CASES + (long) SUM_CASES_A_FLOW * flows;
  }

  /** The case's term is restricted to its box, and is not a constant. */
  List<OpenCase> of(OpenCase open) {
    Term disjunction =
        open.term().conjuncts().stream()
            .filter(conjunct -> conjunct.disjuncts().size() > 1)
            .min(Comparator.comparingInt(conjunct -> conjunct.disjuncts().size()))
            .orElse(null);
    if (disjunction != null && open.whole()) {
      List<List<Term>> groups = aroundSums(open.term(), disjunction);
      if (groups.size() > 1 && groups.size() <= sumCasesLeft) {
        sumCasesLeft -= groups.size();
        return onDisjunction(open, disjunction, groups);
      }
    }
    RelevantEvents changes = new RelevantEvents(open.term(), open.box(), meter);
    // Where messages tie the processes together, one event divides all of them into earlier and
    // later.
    List<OpenCase> halves = onEvent(open, mostCentral(changes.events(), open.box()));
    if (3 * halves.stream().mapToLong(half -> half.box().width()).sum() <= 4 * open.box().width()) {
      return halves;
    }
    if (disjunction != null) {
      Collection<List<Term>> groups = byKeyProcess(disjunction, open.box());
      if (groups.size() > 1) {
        return onDisjunction(open, disjunction, groups);
      }
    }
    return onEvent(open, medianOfKeyProcess(changes, open.box().run()));
  }

  private List<OpenCase> onEvent(OpenCase open, int event) {
    return Stream.concat(
            open.box().without(meter, event).stream(), open.box().with(meter, event).stream())
        .map(box -> new OpenCase(open.term(), box, false))
        .toList();
  }

  /** The groups hold all the disjuncts between them. */
  private List<OpenCase> onDisjunction(
      OpenCase open, Term disjunction, Collection<List<Term>> groups) {
    TermBuilder logic = new TermBuilder(meter);
    List<OpenCase> cases = new ArrayList<>();
    for (List<Term> group : groups) {
      List<Term> conjuncts = new ArrayList<>(open.term().conjuncts());
      conjuncts.replaceAll(it -> it == disjunction ? logic.extreme(true, group) : it);
      cases.add(new OpenCase(logic.extreme(false, conjuncts), open.box(), open.whole()));
    }
    return cases;
  }

  /** A disjunct stands alone if it has a wide sum, or if a flow may be for a sum beside it. */
  private List<List<Term>> aroundSums(Term term, Term disjunction) {
    boolean beside =
        hasFlows && term.conjuncts().stream().anyMatch(it -> it != disjunction && hasSum(it));
    List<List<Term>> groups = new ArrayList<>();
    List<Term> others = new ArrayList<>();
    for (Term disjunct : disjunction.disjuncts()) {
      if (beside || hasSum(disjunct)) {
        groups.add(List.of(disjunct));
      } else {
        others.add(disjunct);
      }
    }
    if (!others.isEmpty()) {
      groups.add(others);
    }
    return groups;
  }

  private boolean hasSum(Term term) {
    meter.charge(10);
    return term instanceof Threshold threshold
        ? Inequality.of(threshold).isWide()
        : term.operands().stream().anyMatch(this::hasSum);
  }

  private Collection<List<Term>> byKeyProcess(Term disjunction, CutInterval box) {
    Map<Integer, List<Term>> groups = new TreeMap<>();
    for (Term disjunct : disjunction.disjuncts()) {
      int key = keyOf(new RelevantEvents(disjunct, box, meter));
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(disjunct);
    }
    return groups.values();
  }

  private static int mostCentral(IntArrayList events, CutInterval box) {
    int central = events.getInt(0);
    double least = Double.MAX_VALUE;
    for (int i = 0; i < events.size(); i++) {
      int process = box.run().processOf(events.getInt(i));
      double width = box.upper()[process] - box.lower()[process];
      double place = (box.run().number(events.getInt(i)) - 0.5 - box.lower()[process]) / width;
      // A process with few events in the box says little about where its middle is.
      double distance = Math.abs(place - 0.5) + 1 / Math.sqrt(width);
      if (distance < least) {
        least = distance;
        central = events.getInt(i);
      }
    }
    return central;
  }

  /** Once the process that is mentioned most is pinned, what is left tends to be local. */
  private static int medianOfKeyProcess(RelevantEvents changes, Run run) {
    int key = keyOf(changes);
    int[] events =
        changes.events().intStream().filter(e -> run.processOf(e) == key).sorted().toArray();
    return events[events.length / 2];
  }

  private static int keyOf(RelevantEvents changes) {
    return changes.mentions().int2IntEntrySet().stream()
        .reduce((a, b) -> b.getIntValue() > a.getIntValue() ? b : a)
        .orElseThrow()
        .getIntKey();
  }
}
