package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.ShrinkingBox;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Restriction;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Closes one disjunct by bounds, elimination and splitting on events, all on a {@link
 * ShrinkingBox}. Any event is a sound split, so the choice only affects the cost.
 */
final class BoxRefuter {
  private static final int ROUNDS = 3;
  private static final int DEEPEST = 400;
  private static final int FREE_BOXES = 8;
  private static final int MANY_CHANGES = 16;

  private final ShrinkingBox box;
  private final boolean isShallow;
  private final Run run;
  private final ConjunctTrimmer trimmer;
  private final long boxesPerChange;
  private final Meter meter;
  private final SplittableRandom random = new SplittableRandom(0);
  private final Map<long[], Boolean> ascending;
  private long boxes;
  private boolean isTrueInBox;

  /* Of the latest draw: the changes that the term reads, and the part that has the one drawn. */
  private long changes;
  private GroundTerm drawn;

  /**
   * @param boxesPerChange it gives up once some box has so many parts for each change that it
   *     leaves open
   * @param ascending for {@link Restriction}, which may share it among disjuncts
   */
  BoxRefuter(
      HappenedBefore order,
      boolean isShallow,
      long boxesPerChange,
      Map<long[], Boolean> ascending,
      Meter meter) {
    this.isShallow = isShallow;
    this.box = new ShrinkingBox(order, isShallow, meter);
    this.run = order.run();
    this.trimmer = new ConjunctTrimmer(box, run, meter);
    this.boxesPerChange = boxesPerChange;
    this.ascending = ascending;
    this.meter = meter;
  }

  /** Whether it shows that the term is false at every consistent cut. Call it once. */
  boolean refutes(GroundTerm term) {
    return closes(term, 0, Double.MAX_VALUE);
  }

  /** If it has failed because the term is true at some cut: the events that make that cut. */
  Optional<int[]> suspect() {
    return isTrueInBox ? Optional.of(box.lastEventsInAll()) : Optional.empty();
  }

  private boolean closes(GroundTerm given, int depth, double mostBoxes) {
    if (++boxes > mostBoxes || depth > DEEPEST) {
      return false;
    }
    if (isShallow && depth > 0 && !trimmer.trim(given)) {
      return true;
    }
    GroundTerm term = depth == 0 ? given : restricted(given);
    for (int round = 0, mark = -1; round < ROUNDS && mark != box.mark(); round++) {
      mark = box.mark();
      if (!trimmer.trim(term)) {
        return true;
      }
      term = mark == box.mark() ? term : restricted(term);
    }
    if (term instanceof Constant(long value)) {
      isTrueInBox = value != 0;
      return value == 0;
    }
    int event = eventToSplitOn(term);
    double most = Math.min(mostBoxes, boxes + (double) boxesPerChange * (FREE_BOXES + changes));
    int mark = box.mark();
    if (box.without(event) && !closes(term, depth + 1, most)) {
      return false;
    }
    box.undo(mark);
    return !box.with(event) || closes(term, depth + 1, most);
  }

  private GroundTerm restricted(GroundTerm term) {
    return Restriction.of(term, run, box, ascending, meter);
  }

  /** A local conjunct that changes seldom comes first, since it closes much of the box. */
  private int eventToSplitOn(GroundTerm term) {
    changes = 0;
    draw(term);
    for (GroundTerm conjunct : term.conjuncts()) {
      if (conjunct instanceof Local
          && changesOf(conjunct) <= changesOf(drawn)
          && changesOf(drawn) >= MANY_CHANGES) {
        drawn = conjunct;
      }
    }
    int event;
    if (drawn instanceof Local it) {
      event = run.first(it.process()) - 1 + it.states()[(it.first() + it.last() + 1) / 2];
    } else {
      int[] messages = ((Traffic) drawn).messages();
      int message = messages[random.nextInt(messages.length)];
      int send = run.send(message);
      event = box.isInAll(run.processOf(send), send) ? run.receive(message) : send;
    }
    return changesOf(drawn) < MANY_CHANGES ? event : box.nearOnChain(event);
  }

  /** Reservoir sampling of the locals and traffics, in proportion to their changes. */
  private void draw(GroundTerm term) {
    meter.charge(3);
    int own = changesOf(term);
    changes += own;
    if (own == 0) {
      term.operands().forEach(this::draw);
    } else if (random.nextDouble() * changes < own) {
      drawn = term;
    }
  }

  private static int changesOf(GroundTerm term) {
    if (term instanceof Local it) {
      return it.pieces() - 1;
    }
    return term instanceof Traffic it ? 2 * it.messages().length : 0;
  }
}
