package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Finds by how much the present event changes a sum, if that is one amount throughout its box. It
 * tries the cheapest way first: bounds on each addend; then bounds in a few parts of the box; then
 * cancelling what is left of the addends after the event against what is left before it; then all
 * that again with the event's whole past; and last a search of the box.
 */
final class EventChange {
  private static final int MOST_CASES = 8;

  private final Run run;
  private final EventBoxes boxes;
  private final TermInterval after;
  private final TermInterval before;
  private final CaseCloser closer;
  private final Meter meter;
  private final List<Part> inexact = new ArrayList<>();
  private final List<Part> stillInexact = new ArrayList<>();
  private CutInterval box;
  private CutInterval boxBefore;
  private int casesLeft;

  /** Addends that share no process with those of another group. */
  private record AddendGroup(BitSet processes, List<Part> parts) {}

  EventChange(Run run, EventBoxes boxes, CaseCloser closer, Meter meter) {
    this.run = run;
    this.boxes = boxes;
    this.after = new TermInterval(run, meter);
    this.before = new TermInterval(run, meter);
    this.closer = closer;
    this.meter = meter;
  }

  /** Nothing, if the change depends on the cut. */
  OptionalLong of(List<Part> addends) {
    box = boxes.box();
    boxBefore = boxes.before(box);
    inexact.clear();
    long exact = exactChange(addends, inexact);
    if (inexact.isEmpty()) {
      return OptionalLong.of(exact);
    }
    casesLeft = MOST_CASES;
    OptionalLong rest = byCases();
    if (rest.isEmpty()) {
      GroundTerm change = changeOf(inexact);
      if (!(change instanceof Constant) && !boxes.knowsWholePast()) {
        boxes.learnWholePast();
        return of(addends);
      }
      if (!(change instanceof Constant || eachGroupIsSteady(change) || isSteady(change))) {
        return OptionalLong.empty();
      }
      rest = OptionalLong.of(atFrontier(change));
    }
    return OptionalLong.of(Math.addExact(exact, rest.getAsLong()));
  }

  /** The change in those addends whose bounds meet. The others are put in the list. */
  private long exactChange(List<Part> addends, List<Part> others) {
    after.in(box);
    before.in(boxBefore);
    long total = 0;
    for (int i = 0; i < addends.size(); i++) {
      Part addend = addends.get(i);
      if (after.isExact(addend.term()) && before.isExact(addend.term())) {
        long change = Math.subtractExact(after.low, before.low);
        total = Math.addExact(total, Math.multiplyExact(addend.factor(), change));
      } else {
        others.add(addend);
      }
    }
    return total;
  }

  /** The change in the inexact addends, if a few parts of the box all give the same. */
  private OptionalLong byCases() {
    stillInexact.clear();
    long change = exactChange(inexact, stillInexact);
    TermInterval open = after.openProcess >= 0 ? after : before;
    if (stillInexact.isEmpty() || open.openProcess < 0 || --casesLeft < 0) {
      return stillInexact.isEmpty() ? OptionalLong.of(change) : OptionalLong.empty();
    }
    int process = open.openProcess;
    int state = open.openState;
    OptionalLong earlier = within(process, box.lower()[process], state - 1);
    return earlier.isPresent() && earlier.equals(within(process, state, box.upper()[process]))
        ? earlier
        : OptionalLong.empty();
  }

  private OptionalLong within(int process, int from, int to) {
    int least = box.lower()[process];
    int greatest = box.upper()[process];
    setRange(process, from, to);
    OptionalLong change = byCases();
    setRange(process, least, greatest);
    return change;
  }

  private void setRange(int process, int from, int to) {
    box.lower()[process] = boxBefore.lower()[process] = from;
    box.upper()[process] = boxBefore.upper()[process] = to;
  }

  /** Neither side of the difference reads anything that the event changes any more. */
  private GroundTerm changeOf(List<Part> addends) {
    var terms = new TermBuilder(meter);
    GroundTerm sum = terms.sum(0, addends);
    return terms.difference(restricted(sum, box), restricted(sum, boxBefore));
  }

  private GroundTerm restricted(GroundTerm term, CutInterval cuts) {
    return Restriction.of(term, run, cuts.lower(), cuts.upper(), meter);
  }

  /** Searching the groups together would take the product of their cases. */
  private boolean eachGroupIsSteady(GroundTerm change) {
    List<AddendGroup> groups = new ArrayList<>();
    for (Part part : change instanceof Sum sum ? sum.parts() : List.<Part>of()) {
      var joined = new AddendGroup(new BitSet(), new ArrayList<>(List.of(part)));
      IntStream.of(new RelevantEvents(part.term(), box, meter).processes())
          .forEach(joined.processes()::set);
      meter.charge(groups.size());
      for (int i = groups.size() - 1; i >= 0; i--) {
        if (groups.get(i).processes().intersects(joined.processes())) {
          joined.processes().or(groups.get(i).processes());
          joined.parts().addAll(groups.remove(i).parts());
        }
      }
      groups.add(joined);
    }
    var terms = new TermBuilder(meter);
    return groups.size() > 1
        && groups.stream().allMatch(group -> isSteady(terms.sum(0, group.parts())));
  }

  private boolean isSteady(GroundTerm term) {
    var terms = new TermBuilder(meter);
    GroundTerm differs = terms.not(terms.equal(term, new Constant(atFrontier(term))));
    return closer.isNeverTrue(differs, box);
  }

  private long atFrontier(GroundTerm term) {
    return term instanceof Constant(long value)
        ? value
        : Restriction.of(term, run, box.upper(), box.upper(), meter).min();
  }
}
