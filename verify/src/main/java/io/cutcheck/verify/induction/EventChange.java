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
 * tries the cheapest way first: bounds on each addend; then cancelling what is left of the addends
 * after the event against what is left before it; then both again with the event's whole past; and
 * last a search of the box.
 */
final class EventChange {
  private final Run run;
  private final EventBoxes boxes;
  private final TermInterval after;
  private final TermInterval before;
  private final CaseCloser closer;
  private final Meter meter;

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
    CutInterval box = boxes.box();
    after.in(box);
    CutInterval boxBefore = boxes.before(box);
    before.in(boxBefore);
    List<Part> inexact = new ArrayList<>();
    long exact = 0;
    for (Part addend : addends) {
      if (after.isExact(addend.term()) && before.isExact(addend.term())) {
        long change = Math.subtractExact(after.low, before.low);
        exact = Math.addExact(exact, Math.multiplyExact(addend.factor(), change));
      } else {
        inexact.add(addend);
      }
    }
    GroundTerm rest = inexact.isEmpty() ? Constant.ZERO : changeOf(inexact, boxBefore, box);
    if (!(rest instanceof Constant) && !boxes.knowsWholePast()) {
      boxes.learnWholePast();
      return of(addends);
    }
    return rest instanceof Constant || eachGroupIsSteady(rest, box) || isSteady(rest, box)
        ? OptionalLong.of(Math.addExact(exact, atFrontier(rest, box)))
        : OptionalLong.empty();
  }

  /** Neither side of the difference reads anything that the event changes any more. */
  private GroundTerm changeOf(List<Part> addends, CutInterval boxBefore, CutInterval box) {
    var terms = new TermBuilder(meter);
    GroundTerm sum = terms.sum(0, addends);
    return terms.difference(restricted(sum, box), restricted(sum, boxBefore));
  }

  private GroundTerm restricted(GroundTerm term, CutInterval box) {
    return Restriction.of(term, run, box.lower(), box.upper(), meter);
  }

  /** Searching the groups together would take the product of their cases. */
  private boolean eachGroupIsSteady(GroundTerm change, CutInterval box) {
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
        && groups.stream().allMatch(group -> isSteady(terms.sum(0, group.parts()), box));
  }

  private boolean isSteady(GroundTerm term, CutInterval box) {
    var terms = new TermBuilder(meter);
    GroundTerm differs = terms.not(terms.equal(term, new Constant(atFrontier(term, box))));
    return closer.isNeverTrue(differs, box);
  }

  private long atFrontier(GroundTerm term, CutInterval box) {
    return term instanceof Constant(long value)
        ? value
        : Restriction.of(term, run, box.upper(), box.upper(), meter).min();
  }
}
