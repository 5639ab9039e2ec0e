package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.MessageEliminator;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes one addend as a polynomial. Take the events that can change it in one order. Its value at
 * a cut is that at the start, plus the change that each of the cut's events makes to those of the
 * cut that come before it. These lie in the event's <em>box</em>: from a part of its past up to all
 * that comes earlier in the order (Chang and Garg's ParaMount, 2015).
 *
 * <p>A change that is the same throughout the box is a linear term. Otherwise the box is halved
 * until it is, and each part gives the change times a product that says that the cut is in it.
 */
final class AddendExpansion {
  /** The order is asked at once about a process with more open events than this. */
  private static final int MOST_OPEN = 64;

  /** It is asked about one with more than this before the box is halved. */
  private static final int FEW_OPEN = 3;

  /**
   * Asking about fewer pays only if the box then needs no halving. While that mostly fails, it is
   * tried for one event in so many.
   */
  private static final int STAKE = 32;

  private static final int MOST_CREDIT = 8 * STAKE;
  private static final int NOT_IN_ADDEND = -1;

  /** The addend's events on one process, as far as they have been passed. */
  private static final class Track {
    final int process;

    /** Its number among the addend's tracks. */
    int index;

    /** State 0, and then the state after each event. A <em>place</em> is an index here. */
    int[] states = new int[4];

    /** By track, a place that is known to be in the past of this one's last. */
    int[] past = {};

    int last = NOT_IN_ADDEND;

    // The places of the present part of the box.
    int least;
    int greatest;

    Track(int process) {
      this.process = process;
    }
  }

  private final Precedence order;
  private final Run run;
  private final Meter meter;
  private final EventEffect effect;
  private final ProductExpansion products;
  private final Track[] trackOf;

  /** Under a bound on skew, each event's place in an order that keeps to the clocks; else null. */
  private final int[] ranks;

  /** The first so many are the present addend's, in order of process. */
  private final Track[] tracks;

  private int width;

  /** Each has a rank in its high half and an event in the low. */
  private final LongArrayList events = new LongArrayList();

  private final IntArrayList product = new IntArrayList();

  // The present addend, the track of the present event, and that event's past.
  private Part addend;
  private Polynomial sum;
  private Track own;
  private int[] past;
  private int partsLeft;
  private int credit;
  private boolean hasMessages;

  /** The addend's value once all the events so far are done. */
  private long value;

  AddendExpansion(Precedence order, Meter meter) {
    this.order = order;
    this.run = order.order.run();
    this.meter = meter;
    this.effect = new EventEffect(run.processes(), meter);
    this.trackOf = IntStream.range(0, run.processes()).mapToObj(Track::new).toArray(Track[]::new);
    this.ranks = order.order.hasTicks() ? ranksByTick(order.order) : null;
    this.tracks = new Track[run.processes()];
    this.products = new ProductExpansion(order, this::rankOf, meter);
  }

  private int rankOf(int event) {
    return ranks == null ? run.rank(event) : ranks[event];
  }

  /** The sort is stable, so the result keeps to the messages too. */
  private int[] ranksByTick(HappenedBefore ticked) {
    meter.charge(4L * run.events());
    int[] next = new int[ticked.first(ticked.processes()) - run.events() + 2];
    for (int event = 0; event < run.events(); event++) {
      next[ticked.lastTickBefore(event) + 1]++;
    }
    for (int tick = 1; tick < next.length; tick++) {
      next[tick] += next[tick - 1];
    }
    int[] places = new int[run.events()];
    for (int event : run.topologicalOrder()) {
      places[event] = next[ticked.lastTickBefore(event)]++;
    }
    return places;
  }

  void expand(Part newAddend, Polynomial into) {
    if (products.expand(newAddend, into)) {
      return;
    }
    addend = newAddend;
    sum = into;
    while (width > 0) {
      tracks[--width].last = NOT_IN_ADDEND;
    }
    events.clear();
    product.clear();
    hasMessages = false;
    collect(addend.term());
    if (hasMessages) {
      expand(
          new Part(addend.factor(), new MessageEliminator(run, meter).rewrite(addend.term())),
          into);
      return;
    }
    meter.charge((16L + width) * events.size());
    Arrays.sort(events.elements(), 0, events.size());
    for (int i = 0; i < width; i++) {
      tracks[i].index = i;
      tracks[i].past = IntArrays.grow(tracks[i].past, width);
      Arrays.fill(tracks[i].past, 0, width, 0);
      setRange(tracks[i], 0, 0);
    }
    own = tracks[0];
    value = effect.valueAtTop(addend.term());
    sum.linear.addConstant(Math.multiplyExact(addend.factor(), value));
    for (int i = 0; i < events.size(); i++) {
      if (i == 0 || events.getLong(i) != events.getLong(i - 1)) {
        pass((int) events.getLong(i));
      }
    }
  }

  private void collect(GroundTerm term) {
    meter.charge(4);
    if (term instanceof Local local) {
      for (int piece = local.first(); piece < local.last(); piece++) {
        note(run.first(local.process()) + local.end(piece) - 1, local.process());
      }
    } else if (term instanceof Traffic) {
      hasMessages = true;
    } else {
      List<GroundTerm> operands = term.operands();
      for (int i = 0; i < operands.size(); i++) {
        collect(operands.get(i));
      }
    }
  }

  private void note(int event, int process) {
    events.add((long) rankOf(event) << Integer.SIZE | event);
    if (trackOf[process].last == NOT_IN_ADDEND) {
      trackOf[process].last = 0;
      int index = width++;
      for (; index > 0 && tracks[index - 1].process > process; index--) {
        tracks[index] = tracks[index - 1];
      }
      tracks[index] = trackOf[process];
    }
  }

  private void pass(int event) {
    Track previous = own;
    own = trackOf[run.processOf(event)];
    past = own.past;
    own.states = IntArrays.grow(own.states, own.last + 2);
    own.states[++own.last] = event - run.first(own.process) + 1;
    past[own.index] = own.last;
    if (events.size() > MOST_OPEN) {
      askAll(MOST_OPEN, previous);
    }
    long before = value;
    boolean isSteady = isSteadyInBox();
    value = effect.top();
    boolean asks = !isSteady && ++credit > 0;
    isSteady = isSteady || askAll(asks ? 0 : FEW_OPEN, previous) || isSteadyInBox();
    credit = Math.min(MOST_CREDIT, credit + (!asks ? 0 : isSteady ? STAKE : -STAKE));
    if (!isSteady) {
      partsLeft = CheckerLimits.MOST_PARTS_OF_A_BOX;
      addHalves();
    } else if (value != before) {
      sum.linear.add(event, Math.multiplyExact(addend.factor(), Math.subtractExact(value, before)));
    }
  }

  private boolean isSteadyInBox() {
    for (int i = 0; i < width; i++) {
      setRange(tracks[i], past[i], tracks[i].last);
    }
    return effect.isSteady(addend.term(), own.process);
  }

  /**
   * Asks the order about each track that has more open events than allowed. That of the previous
   * event comes first, since it may bring the others along.
   *
   * @return true only if the box is then a single point
   */
  private boolean askAll(int allowed, Track previous) {
    boolean isPoint = true;
    for (int i = -1; i < width; i++) {
      Track track = i < 0 ? previous : tracks[i];
      if (track.last - past[track.index] > allowed) {
        ask(track);
      }
      isPoint &= past[track.index] == track.last;
    }
    return isPoint;
  }

  private void ask(Track track) {
    int index = track.index;
    for (int end = track.last; past[index] < end; ) {
      int middle = (past[index] + end + 1) >>> 1;
      meter.charge(20);
      if (order.needs(own.process, own.states[own.last], track.process, track.states[middle])) {
        past[index] = middle;
      } else {
        end = middle - 1;
      }
    }
    for (int i = 0; i < width && past[index] == track.last; i++) {
      past[i] = Math.max(past[i], track.past[i]);
    }
  }

  private void setRange(Track track, int least, int greatest) {
    track.least = least;
    track.greatest = greatest;
    effect.lower[track.process] = track.states[least];
    effect.upper[track.process] = track.states[greatest];
  }

  private void addChanges() {
    if (--partsLeft < 0) {
      throw new CheckerLimitReached("a change depends on too much");
    }
    if (effect.isSteady(addend.term(), own.process)) {
      addProducts(0, Math.multiplyExact(addend.factor(), effect.change(addend.term())));
    } else {
      addHalves();
    }
  }

  /** Just after the change was found not to be steady. */
  private void addHalves() {
    Track open = trackOf[effect.openProcess()];
    int least = open.least;
    int greatest = open.greatest;
    int middle = (least + greatest) >>> 1;
    setRange(open, least, middle);
    addChanges();
    setRange(open, middle + 1, greatest);
    addChanges();
    setRange(open, least, greatest);
  }

  /**
   * Multiplies out, from this track on. A cut is in a track's range if it has the event of the
   * least place, less if it has that after the greatest. The box's own ends go without saying.
   */
  private void addProducts(int index, long factor) {
    if (factor == 0) {
      return;
    }
    if (index == width) {
      sum.add(product, factor);
      return;
    }
    Track track = tracks[index];
    if (track == own || track.least > past[index]) {
      addProductsWith(track, track.least, index, factor);
    } else {
      addProducts(index + 1, factor);
    }
    if (track.greatest < track.last) {
      addProductsWith(track, track.greatest + 1, index, Math.negateExact(factor));
    }
  }

  private void addProductsWith(Track track, int place, int index, long factor) {
    product.add(run.first(track.process) + track.states[place] - 1);
    addProducts(index + 1, factor);
    product.popInt();
  }
}
