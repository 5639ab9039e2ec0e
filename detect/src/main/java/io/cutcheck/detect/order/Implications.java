package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Collects the constraints of a slice: bounds on processes, and edges that say "a cut with this
 * event also has that one".
 */
public final class Implications {
  private final Events events;
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  final int[] least;
  final int[] greatest;

  public Implications(Events events) {
    this.events = events;
    this.least = new int[events.processCount()];
    this.greatest = events.fullCut();
  }

  public void add(int event, int needed) {
    sources.add(event);
    targets.add(needed);
  }

  /** The process has done at least so many events. */
  public void atLeast(int process, int state) {
    least[process] = Math.max(least[process], state);
  }

  public void atMost(int process, int state) {
    greatest[process] = Math.min(greatest[process], state);
  }

  public void forbid(int event) {
    atMost(events.processOf(event), events.numberOf(event) - 1);
  }

  /** Marks the events that lead to a state which an edge forwards along one process skips. */
  void markForbidden(BitSet after) {
    for (int i = 0; i < sources.size(); i++) {
      int source = sources.getInt(i);
      int target = targets.getInt(i);
      if (source < target && events.processOf(source) == events.processOf(target)) {
        after.set(source, target);
      }
    }
  }

  boolean hasEdges() {
    return !sources.isEmpty();
  }

  /** These edges alone, or else turned round. */
  Edges edges(boolean forward) {
    IntArrayList from = forward ? sources : targets;
    IntArrayList to = forward ? targets : sources;
    return Edges.between(events.count(), from.elements(), to.elements(), from.size());
  }

  /** The given edges and these, together. */
  Edges joinedWith(Edges others) {
    int[] first = new int[events.count() + 1];
    for (int i = 0; i < sources.size(); i++) {
      first[sources.getInt(i)]++;
    }
    int[] joined = new int[others.count() + sources.size()];
    int end = 0;
    for (int event = 0; event < events.count(); event++) {
      for (int edge = others.first(event); edge < others.first(event + 1); edge++) {
        joined[end + first[event] + edge - others.first(event)] = others.target(edge);
      }
      int added = first[event];
      first[event] = end + added;
      end += added + others.first(event + 1) - others.first(event);
    }
    first[events.count()] = end;
    for (int i = sources.size() - 1; i >= 0; i--) {
      joined[--first[sources.getInt(i)]] = targets.getInt(i);
    }
    return new Edges(first, joined);
  }
}
