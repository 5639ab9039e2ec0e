package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CausalClosure;
import io.cutcheck.verify.order.CutConstraint;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * What a conjunction rules out one process or one message at a time (Chase and Garg 1998): the
 * states at which a local conjunct is false, and the states and messages that would cost an
 * inequality more than its slack. A message that can't be in flight ties its send to its receive.
 */
public final class ConjunctSlice implements CutConstraint {
  private final Meter meter;
  private final TermBuilder terms;
  private final List<GroundTerm> conjuncts;
  private final Int2ObjectMap<GroundTerm> guards = new Int2ObjectLinkedOpenHashMap<>();
  private final List<SlackPropagator> inequalities = new ArrayList<>();

  /** By process, the inequalities that read it; and those to push since one of theirs has moved. */
  private final Int2ObjectMap<BitSet> readers = new Int2ObjectLinkedOpenHashMap<>();

  private final BitSet stale = new BitSet();
  private BitSet neverInFlight;
  private boolean impossible;

  /** The slice of a term that has been restricted to the interval in question. */
  public ConjunctSlice(GroundTerm term, Meter meter) {
    this.meter = meter;
    this.terms = new TermBuilder(meter);
    this.conjuncts = conjunctsOf(term, meter);
    for (GroundTerm conjunct : conjuncts) {
      if (conjunct instanceof Local local) {
        guards.merge(local.process(), local, terms::and);
      } else if (conjunct instanceof Threshold threshold) {
        tighten(Inequality.of(threshold));
      }
    }
  }

  /** Also propagates the wide inequalities, which costs a pass over all their changes. */
  public ConjunctSlice withSums(LinearForms forms, Run run) {
    for (GroundTerm conjunct : conjuncts) {
      if (conjunct instanceof Threshold threshold && Inequality.isWide(threshold)) {
        LinearForm margin = forms.marginOf(threshold);
        GroundTerm weight = margin.weights().total(run, meter);
        GroundTerm most = terms.sum(margin.high(), List.of(new Part(margin.unit(), weight)));
        impossible |= most.max() < 0;
        if (most.min() < 0 && !impossible) {
          propagate(new Inequality(Inequality.constantOf(most), Inequality.partsOf(most)));
        }
      }
    }
    return this;
  }

  /** The conjuncts, and for a disjunction the thresholds that all its disjuncts share. */
  static List<GroundTerm> conjunctsOf(GroundTerm term, Meter meter) {
    if (term.disjuncts().size() == 1) {
      return term.conjuncts();
    }
    List<GroundTerm> shared = new ArrayList<>(term.disjuncts().getFirst().conjuncts());
    shared.removeIf(conjunct -> !(conjunct instanceof Threshold));
    for (GroundTerm disjunct : term.disjuncts()) {
      if (!shared.isEmpty()) {
        meter.charge(2L * disjunct.conjuncts().size());
        Set<GroundTerm> own = Collections.newSetFromMap(new IdentityHashMap<>());
        own.addAll(disjunct.conjuncts());
        shared.removeIf(conjunct -> !own.contains(conjunct));
      }
    }
    return shared;
  }

  private void tighten(Inequality inequality) {
    List<Part> parts = inequality.parts();
    meter.charge(10L * parts.size());
    if (parts.size() == 2 && parts.stream().allMatch(part -> part.term() instanceof Local)) {
      propagate(inequality);
    }
    long slack = inequality.slack();
    for (Part part : parts) {
      long needed = Math.subtractExact(part.max(), slack);
      if (part.min() >= needed) {
        continue;
      }
      if (part.term() instanceof Local local) {
        guards.merge(
            local.process(), terms.atLeast(terms.sum(0, List.of(part)), needed), terms::and);
      } else if (part.term() instanceof Traffic traffic) {
        bar(traffic, part.factor(), slack);
      }
    }
  }

  private void propagate(Inequality inequality) {
    for (Part part : inequality.parts()) {
      readers
          .computeIfAbsent(((Local) part.term()).process(), _ -> new BitSet())
          .set(inequalities.size());
    }
    inequalities.add(new SlackPropagator(inequality, meter));
  }

  private void bar(Traffic traffic, long factor, long slack) {
    meter.charge(traffic.messages().length);
    for (int i = 0; i < traffic.messages().length; i++) {
      if (Math.multiplyExact(factor, traffic.weights()[i]) < -slack) {
        neverInFlight = neverInFlight == null ? new BitSet() : neverInFlight;
        neverInFlight.set(traffic.messages()[i]);
      }
    }
  }

  /** Whether it rules out nothing. */
  public boolean isTrivial() {
    return !impossible && guards.isEmpty() && inequalities.isEmpty() && neverInFlight == null;
  }

  List<GroundTerm> conjuncts() {
    return conjuncts;
  }

  /** True in the states that the process may be in. */
  GroundTerm guard(int process) {
    return guards.getOrDefault(process, Constant.ONE);
  }

  @Override
  public BitSet neverInFlight() {
    return neverInFlight;
  }

  @Override
  public boolean settle(CausalClosure cut) {
    for (boolean moved = true; moved; ) {
      if (impossible || !cut.close()) {
        return false;
      }
      for (int process = cut.nextMoved(); process >= 0; process = cut.nextMoved()) {
        if (readers.containsKey(process)) {
          stale.or(readers.get(process));
        }
        GroundTerm guard = guard(process);
        if (guard instanceof Local local ? !skipFalseStates(local, cut) : guard.max() == 0) {
          return false;
        }
      }
      for (int i = stale.nextSetBit(0); i >= 0 && cut.isClosed(); i = stale.nextSetBit(i)) {
        stale.clear(i);
        if (!inequalities.get(i).push(cut)) {
          return false;
        }
      }
      moved = !cut.isClosed();
    }
    return true;
  }

  /** The pieces of a condition alternate, so the next one is true. */
  private static boolean skipFalseStates(Local guard, CausalClosure cut) {
    int piece = guard.pieceAt(cut.state(guard.process()));
    if (guard.values()[piece] != 0) {
      return true;
    }
    if (piece == (cut.goesUp() ? guard.last() : guard.first())) {
      return false;
    }
    cut.moveTo(guard.process(), cut.goesUp() ? guard.end(piece) : guard.states()[piece] - 1);
    return true;
  }
}
