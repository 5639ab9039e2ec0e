package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.Restriction;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tests whether every cut of a slice that has one event has another. */
final class ArcCheck {
  private final CutInterval cuts;
  private final HappenedBefore order;
  private final Run run;
  private final ConjunctSlice slice;
  private final Meter meter;
  private Map<IntList, List<GroundTerm>> conjunctsByProcesses;
  private Precedence precedence;

  ArcCheck(CutInterval cuts, ConjunctSlice slice, Meter meter) {
    this.cuts = cuts;
    this.order = cuts.order();
    this.run = cuts.run();
    this.slice = slice;
    this.meter = meter;
  }

  boolean isImplied(int from, int to) {
    return order.directlyNeeds(from, to)
        || Math.max(from, to) < run.events()
            && (isNeverInFlight(from, to)
                || followsFromPair(from, to)
                || followsFromOrder(from, to));
  }

  private boolean followsFromOrder(int from, int to) {
    if (precedence == null) {
      precedence = new Precedence(order, List.of(), meter);
    }
    return precedence.isBefore(
        run.processOf(to), run.number(to), run.processOf(from), run.number(from));
  }

  private boolean isNeverInFlight(int send, int receive) {
    BitSet barred = slice.neverInFlight();
    for (int message = run.firstSent(send);
        barred != null && message < run.firstSent(send + 1);
        message++) {
      meter.charge(1);
      if (barred.get(message) && run.receive(message) == receive) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a conjunct about just their two processes is false with one event and not the other.
   */
  private boolean followsFromPair(int from, int to) {
    int p = run.processOf(from);
    int q = run.processOf(to);
    List<GroundTerm> about = conjunctsByProcesses().get(IntList.of(Math.min(p, q), Math.max(p, q)));
    if (about == null) {
      return false;
    }
    int[] lower = cuts.lower().clone();
    int[] upper = cuts.upper().clone();
    lower[p] = Math.max(lower[p], run.number(from));
    upper[q] = Math.min(upper[q], run.number(to) - 1);
    meter.charge(run.processes() / 4);
    return lower[p] > upper[p]
        || lower[q] > upper[q]
        || about.stream().anyMatch(it -> Restriction.of(it, run, lower, upper, meter).max() == 0);
  }

  private Map<IntList, List<GroundTerm>> conjunctsByProcesses() {
    if (conjunctsByProcesses == null) {
      conjunctsByProcesses = new HashMap<>();
      for (GroundTerm conjunct : slice.conjuncts()) {
        IntList processes = IntList.of(new RelevantEvents(conjunct, cuts, meter).processes());
        conjunctsByProcesses.computeIfAbsent(processes, _ -> new ArrayList<>()).add(conjunct);
      }
    }
    return conjunctsByProcesses;
  }
}
