package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** For each event, the terms that read something that it changes. Terms are numbered from 0. */
final class ChangeIndex {
  private static final int END = -1;
  private static final int MOST_ENTRIES = 24_000_000;

  /** Bounds on a longer local are too costly over a box that reaches far back. */
  private static final int SHORT_LOCAL = 64;

  private final Run run;
  private final Meter meter;

  // A linked list for each event: its last entry, and each entry's term and the entry before it.
  private final int[] last;
  private final IntList termOf = new IntArrayList();
  private final IntList previous = new IntArrayList();

  private int terms;
  private boolean hasLongLocals;

  ChangeIndex(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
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
    for (int entry = last[event]; entry != END; entry = previous.getInt(entry)) {
      found.add(termOf.getInt(entry));
    }
  }

  private void visit(GroundTerm term) {
    meter.charge(4);
    if (term instanceof Local local) {
      hasLongLocals |= local.pieces() > SHORT_LOCAL;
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
    } else {
      term.operands().forEach(this::visit);
    }
  }

  private void mark(int event) {
    if (last[event] == END || termOf.getInt(last[event]) != terms) {
      if (termOf.size() == MOST_ENTRIES) {
        throw new CheckerLimitReached("each event changes too much of the query for an induction");
      }
      previous.add(last[event]);
      last[event] = termOf.size();
      termOf.add(terms);
    }
  }
}
