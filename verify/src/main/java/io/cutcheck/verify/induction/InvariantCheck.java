package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.Restriction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Checks the step {@code invariant}. Take a smallest cut at which some disjunct is true. Either it
 * is empty, or its last event changes something that the disjunct reads. So it is enough that each
 * disjunct is false at the start, and throughout the boxes of those events.
 */
public final class InvariantCheck {
  private InvariantCheck() {}

  /** Whether the condition is false at every consistent cut. */
  public static boolean refutes(
      GroundTerm condition, HappenedBefore order, CaseCloser closer, Meter meter) {
    Run run = order.run();
    int[] empty = new int[order.processes()];
    if (Restriction.of(condition, run, empty, empty, meter).max() != 0) {
      return false;
    }
    List<GroundTerm> disjuncts = condition.disjuncts();
    var index = new ChangeIndex(run, meter);
    disjuncts.forEach(index::add);
    var boxes = new EventBoxes(order, meter);
    boxes.learnWholePast();
    var bounds = new TermInterval(run, meter);
    IntList changed = new IntArrayList();
    while (boxes.advance()) {
      index.changedBy(boxes.event(), changed);
      for (int i = 0; i < changed.size(); i++) {
        GroundTerm disjunct = disjuncts.get(changed.getInt(i));
        CutInterval box = boxes.box();
        if (!(bounds.in(box).isExact(disjunct) && bounds.high == 0)
            && !closer.isNeverTrue(disjunct, box)) {
          return false;
        }
      }
    }
    return true;
  }
}
