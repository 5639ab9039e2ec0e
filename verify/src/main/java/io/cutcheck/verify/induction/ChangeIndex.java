package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;

/** For each event, the terms that read something that it changes. Terms are numbered from 0. */
final class ChangeIndex {
  private static final int END = -1;

  /** Bounds on a longer local are too costly over a box that reaches far back. */
  private static final int SHORT_LOCAL = 64;

  private final Run run;
  private final Meter meter;

  // A linked list for each event: its last entry, and each entry's term and the entry before it.
  private final int[] last;
  private final IntList termOf = new IntArrayList();
  private final IntList previous = new IntArrayList();

  /** The events whose lists are not empty. It is small enough to stay in the cache. */
  private final BitSet marked = new BitSet();

  private final TermBuilder comparisons;
  private int terms;
  private boolean hasLongLocals;

  ChangeIndex(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
    comparisons = new TermBuilder(meter);
    last = new int[run.events()];
    Arrays.fill(last, END);
  }

  void add(GroundTerm term) {
    visit(term);
    terms++;
  }

  boolean hasLongLocals() {
    return hasLongLocals;
  }

  /** Fills the list with the event's terms, each once, from the greatest number down. */
  void changedBy(int event, IntList found) {
    found.clear();
    for (int entry = marked.get(event) ? last[event] : END;
        entry != END;
        entry = previous.getInt(entry)) {
      found.add(termOf.getInt(entry));
    }
  }

  private void visit(GroundTerm term) {
    meter.charge(4);
    if (term instanceof Local local) {
      hasLongLocals |= isLong(local);
      meter.charge(2L * local.pieces());
      for (int piece = local.first() + 1; piece <= local.last(); piece++) {
        mark(run.first(local.process()) + local.states()[piece] - 1);
      }
    } else if (term instanceof Traffic traffic) {
      meter.charge(4L * traffic.messages().length);
      for (int message : traffic.messages()) {
        mark(run.send(message));
        if (run.receive(message) != Run.LOST) {
          mark(run.receive(message));
        }
      }
    } else if (term instanceof Threshold(Extreme extreme, long bound, _)) {
      // A watermark changes only the comparisons whose bounds it passes.
      for (GroundTerm operand : extreme.operands()) {
        hasLongLocals |= isLong(operand);
        visit(operand instanceof Local ? comparisons.atLeast(operand, bound) : operand);
      }
    } else {
      term.operands().forEach(this::visit);
    }
  }

  private static boolean isLong(GroundTerm term) {
    return term instanceof Local local && local.pieces() > SHORT_LOCAL;
  }

  private void mark(int event) {
    if (last[event] == END || termOf.getInt(last[event]) != terms) {
      if (termOf.size() == CheckerLimits.MOST_ENTRIES) {
        throw new CheckerLimitReached("each event changes too much of the query for an induction");
      }
      marked.set(event);
      previous.add(last[event]);
      last[event] = termOf.size();
      termOf.add(terms);
    }
  }
}
