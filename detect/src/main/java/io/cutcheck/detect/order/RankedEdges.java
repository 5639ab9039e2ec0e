package io.cutcheck.detect.order;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * An order's edges, renumbered for sweeps. Each open event, or group of them, has a <em>place</em>:
 * its rank plus one. Place 0 stands for all that is not open. A sweep by events jumps between the
 * processes and guesses at each whether it receives. One by places reads memory in order, with the
 * same number of links at each, and is about ten times as fast.
 */
final class RankedEdges {
  private final EventOrder order;
  private final int[] ranks;
  private final int places;

  /** By place, that of its predecessor in the high half, and that of its first need in the low. */
  private final long[] links;

  /** By place, that of its second need; null unless those are common. */
  private final int[] seconds;

  /** All other edges, as a place in the high half and what it needs in the low. Sorted by place. */
  private final LongArrayList others = new LongArrayList();

  RankedEdges(EventOrder order) {
    this.order = order;
    this.ranks = order.ranks();
    this.places = order.openCount() + 1;
    this.links = new long[places];
    this.seconds = order.needs().count() > order.events().count() ? new int[places] : null;
    order.forEachOpenStretch(
        order.hasGroups() || order.needs().count() == 0 ? this::linkGroups : this::link);
    for (int at = 1; at < others.size(); at++) {
      if (placeOfOther(at) < placeOfOther(at - 1)) {
        LongArrays.radixSort(others.elements(), 0, others.size());
        break;
      }
    }
  }

  /** A label of 0 for each place. */
  int[] newLabels() {
    return new int[places];
  }

  /** Raises the label of an open event. */
  void raise(int[] labels, int event, int label) {
    labels[ranks[event] + 1] = Math.max(labels[ranks[event] + 1], label);
  }

  /** Gives each place the greatest label in its past. */
  void spreadForward(int[] labels) {
    int done = 1;
    for (int at = 0; at < others.size(); at++) {
      int place = placeOfOther(at);
      if (done < place) {
        pull(labels, done, place);
        done = place;
      }
      labels[place] = Math.max(labels[place], labels[(int) others.getLong(at)]);
    }
    pull(labels, done, places);
  }

  /** Gives each place the greatest label in its future. */
  void spreadBackward(int[] labels) {
    int done = places;
    for (int at = others.size() - 1; at >= 0; at--) {
      int place = placeOfOther(at);
      if (place < done) {
        push(labels, place, done);
        done = place;
      }
      int needed = (int) others.getLong(at);
      labels[needed] = Math.max(labels[needed], labels[place]);
    }
    push(labels, 1, done);
  }

  /** The labels by event. One that is not open has 0. */
  int[] byEvent(int[] labels) {
    int[] ofEvent = new int[ranks.length];
    order.forEachOpenStretch(
        (from, to) -> {
          for (int event = from; event < to; event++) {
            ofEvent[event] = labels[ranks[event] + 1];
          }
        });
    return ofEvent;
  }

  private int placeOfOther(int at) {
    return (int) (others.getLong(at) >>> Integer.SIZE);
  }

  private void pull(int[] labels, int from, int to) {
    for (int place = from; place < to; place++) {
      long both = links[place];
      int own = seconds == null ? labels[place] : Math.max(labels[place], labels[seconds[place]]);
      labels[place] =
          Math.max(own, Math.max(labels[(int) both], labels[(int) (both >>> Integer.SIZE)]));
    }
  }

  private void push(int[] labels, int from, int to) {
    for (int place = to - 1; place >= from; place--) {
      int label = labels[place];
      int needed = (int) links[place];
      int previous = (int) (links[place] >>> Integer.SIZE);
      labels[needed] = Math.max(labels[needed], label);
      labels[previous] = Math.max(labels[previous], label);
      if (seconds != null) {
        labels[seconds[place]] = Math.max(labels[seconds[place]], label);
      }
    }
  }

  private void link(int from, int to) {
    Edges needs = order.needs();
    int lastEdge = needs.count() - 1;
    int linked = seconds == null ? 1 : 2;
    long previous = placeBefore(from);
    for (int event = from, edge = needs.first(from); event < to; event++) {
      int place = ranks[event] + 1;
      int end = needs.first(event + 1);
      // An edge that is not the event's own is read all the same, and masked.
      int needed = ranks[needs.target(Math.min(edge, lastEdge))] + 1 & edge - end >> 31;
      links[place] = previous << Integer.SIZE | needed;
      if (seconds != null) {
        seconds[place] =
            ranks[needs.target(Math.min(edge + 1, lastEdge))] + 1 & edge + 1 - end >> 31;
      }
      if (edge + linked < end) {
        addOthers(place, edge + linked, end);
      }
      previous = place;
      edge = end;
    }
  }

  /** The events of a group share a place, so its links may be taken already. */
  private void linkGroups(int from, int to) {
    Edges needs = order.needs();
    for (int event = from; event < to; event++) {
      int place = ranks[event] + 1;
      addLink(place, placeBefore(event));
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        addLink(place, ranks[needs.target(edge)] + 1);
      }
    }
  }

  private int placeBefore(int event) {
    return order.events().numberOf(event) == 1 ? 0 : ranks[event - 1] + 1;
  }

  private void addLink(int place, int needed) {
    if (needed == place) {
      return;
    }
    if (links[place] >>> Integer.SIZE == 0) {
      links[place] = links[place] << Integer.SIZE | needed;
    } else if (seconds != null && seconds[place] == 0) {
      seconds[place] = needed;
    } else {
      others.add((long) place << Integer.SIZE | needed);
    }
  }

  private void addOthers(long place, int fromEdge, int endEdge) {
    for (int edge = fromEdge; edge < endEdge; edge++) {
      others.add(place << Integer.SIZE | ranks[order.needs().target(edge)] + 1);
    }
  }
}
