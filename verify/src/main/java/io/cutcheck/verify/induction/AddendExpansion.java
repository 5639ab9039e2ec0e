package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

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
  /** An event's past is first taken from the receives of so many events up to it. */
  private static final int FEW_EVENTS = 4;

  /** A process with more open events than this is narrowed by the order before it is halved. */
  private static final int FEW_OPEN = 3;

  /** One with more than this is narrowed before anything else. */
  private static final int MOST_OPEN = 64;

  /** The addend's events on one process, as far as they have been passed. */
  private static final class Track {
    int process;

    /** State 0, and then the state after each event. A <em>place</em> is an index here. */
    final IntArrayList states = new IntArrayList();

    /** For each place, a place of every track that is known to be in its past. */
    final IntArrayList pasts = new IntArrayList();

    // The places of the present part of the box.
    int least;
    int greatest;

    int last() {
      return states.size() - 1;
    }
  }

  private final Precedence order;
  private final Run run;
  private final Meter meter;
  private final EventEffect effect;
  private final Track[] trackOf;
  private final List<Track> tracks = new ArrayList<>();

  /** Each has a time in its high half and an event in the low. */
  private final LongArrayList events = new LongArrayList();

  private final IntArrayList product = new IntArrayList();

  // The present addend, the track of the present event, and that event's past.
  private Part addend;
  private Polynomial sum;
  private Track own;
  private final int[] past;
  private int partsLeft;

  AddendExpansion(Precedence order, Meter meter) {
    this.order = order;
    this.run = order.order.run();
    this.meter = meter;
    this.effect = new EventEffect(run, meter);
    this.trackOf = new Track[run.processes()];
    this.past = new int[run.processes()];
  }

  void expand(Part newAddend, Polynomial into) {
    addend = newAddend;
    sum = into;
    tracks.forEach(track -> track.states.clear());
    tracks.clear();
    events.clear();
    product.clear();
    collect(addend.term());
    if ((long) events.size() * tracks.size() > CheckerLimits.MOST_KEPT_ENTRIES) {
      throw new TooManyProducts();
    }
    meter.charge((16L + tracks.size()) * events.size());
    Arrays.sort(events.elements(), 0, events.size());
    tracks.sort(Comparator.comparingInt(track -> track.process));
    for (Track track : tracks) {
      track.pasts.clear();
      track.pasts.size(tracks.size());
      setRange(track, 0, 0);
    }
    sum.linear.addConstant(Math.multiplyExact(addend.factor(), effect.valueAtTop(addend.term())));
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
    } else if (term instanceof Traffic traffic) {
      for (int message : traffic.messages()) {
        note(run.send(message), run.processOf(run.send(message)));
        if (run.receive(message) != Run.LOST) {
          note(run.receive(message), run.destination(message));
        }
      }
    } else {
      term.operands().forEach(this::collect);
    }
  }

  private void note(int event, int process) {
    events.add((long) order.timeOf(event) << Integer.SIZE | event);
    if (trackOf[process] == null) {
      trackOf[process] = new Track();
      trackOf[process].process = process;
    }
    if (trackOf[process].states.isEmpty()) {
      trackOf[process].states.add(0);
      tracks.add(trackOf[process]);
    }
  }

  private void pass(int event) {
    own = trackOf[run.processOf(event)];
    int before = run.first(own.process) + own.states.topInt() - 1;
    own.pasts.getElements(own.last() * tracks.size(), past, 0, tracks.size());
    if (mostOpen() > 0) {
      learnFromReceives(Math.max(before + 1, event + 1 - FEW_EVENTS), event);
    }
    own.states.add(event - run.first(own.process) + 1);
    past[tracks.indexOf(own)] = own.last();
    enterBox(MOST_OPEN);
    if (effect.isSteady(addend.term(), own.process)) {
      sum.linear.add(event, Math.multiplyExact(addend.factor(), effect.change(addend.term())));
    } else {
      learnFromLabels();
      enterBox(FEW_OPEN);
      partsLeft = CheckerLimits.MOST_PARTS_OF_A_BOX;
      addChanges();
    }
    own.pasts.addElements(own.pasts.size(), past, 0, tracks.size());
  }

  /** The most events on one track that come earlier, and are not known to be in the past. */
  private int mostOpen() {
    int most = 0;
    for (int i = 0; i < tracks.size(); i++) {
      most = Math.max(most, tracks.get(i).last() - past[i]);
    }
    return most;
  }

  private void learnFromReceives(int firstEvent, int lastEvent) {
    int[] slots = run.firstReceipts();
    for (int slot = slots[firstEvent]; slot < slots[lastEvent + 1]; slot++) {
      int send = run.sendsReceived()[slot];
      Track sender = trackOf[run.processOf(send)];
      if (sender != null && !sender.states.isEmpty()) {
        int found =
            Arrays.binarySearch(
                sender.states.elements(), 0, sender.states.size(), run.number(send));
        learn(sender, found >= 0 ? found : -found - 2);
      }
    }
  }

  private void learnFromLabels() {
    for (int i = 0; i < tracks.size(); i++) {
      Track track = tracks.get(i);
      if (past[i] < track.last()
          && order.surelyNeeds(
              own.process, own.states.topInt(), track.process, track.states.topInt())) {
        learn(track, track.last());
      }
    }
  }

  /** That place is in the present event's past, and so is its own past. */
  private void learn(Track track, int place) {
    for (int i = 0; i < tracks.size(); i++) {
      past[i] = Math.max(past[i], track.pasts.getInt(place * tracks.size() + i));
    }
  }

  /** First asks the order about each track that has more open events than allowed. */
  private void enterBox(int allowed) {
    for (int i = 0; i < tracks.size(); i++) {
      Track track = tracks.get(i);
      for (int end = track.last() - past[i] > allowed ? track.last() : 0; past[i] < end; ) {
        int middle = (past[i] + end + 1) >>> 1;
        meter.charge(20);
        if (order.needs(
            own.process, own.states.topInt(), track.process, track.states.getInt(middle))) {
          learn(track, middle);
        } else {
          end = middle - 1;
        }
      }
    }
    for (int i = 0; i < tracks.size(); i++) {
      setRange(tracks.get(i), past[i], tracks.get(i).last());
    }
  }

  private void setRange(Track track, int least, int greatest) {
    track.least = least;
    track.greatest = greatest;
    effect.lower[track.process] = track.states.getInt(least);
    effect.upper[track.process] = track.states.getInt(greatest);
  }

  private void addChanges() {
    if (--partsLeft < 0) {
      throw new TooManyProducts();
    }
    if (effect.isSteady(addend.term(), own.process)) {
      addProducts(0, Math.multiplyExact(addend.factor(), effect.change(addend.term())));
      return;
    }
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
    if (index == tracks.size()) {
      sum.add(product, factor);
      return;
    }
    Track track = tracks.get(index);
    if (track == own || track.least > past[index]) {
      addProductsWith(track, track.least, index, factor);
    } else {
      addProducts(index + 1, factor);
    }
    if (track.greatest < track.last()) {
      addProductsWith(track, track.greatest + 1, index, Math.negateExact(factor));
    }
  }

  private void addProductsWith(Track track, int place, int index, long factor) {
    product.add(run.first(track.process) + track.states.getInt(place) - 1);
    addProducts(index + 1, factor);
    product.popInt();
  }
}
