package io.cutcheck.detect.induction;

import io.cutcheck.detect.range.Range;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;

/**
 * Finds the one amount by which the present event changes a sum at all consistent cuts of its box.
 * Mostly the bounds give it at once. If not, the event's past is looked up for the cells that vary.
 * What is still unknown may cancel between addends, as the two sides of a transfer do. So those are
 * grouped by the processes that vary in them, and the box is halved for each group by itself: an
 * event that completes 20 transfers has 40 cases, and not a million.
 */
final class CaseAnalysis {
  private record Group(BitSet processes, IntList links) {}

  private static final int GREATEST_DEPTH = 200;
  private static final int WORK_PER_CASE = 20;
  private static final int MOST_FRUITLESS = 8;
  private static final int FEW_LINKS = 2;

  private final CellGraph graph;
  private final ChangeMarks marks;
  private final InductionBox box;
  private final ChangeBounds bounds;
  private final VaryingCells varying;
  private final IntFunction<Range> changeOf;
  private final Meter meter;

  /** The present group's change in its first consistent case. */
  private Range expected;

  private int[] deviation;

  /** How often in a row the past told nothing new, since a case last proved inconsistent. */
  private int fruitless;

  /** If {@code ofConditions}, each sum is a single condition that was false before the event. */
  CaseAnalysis(
      CellGraph graph, ChangeMarks marks, InductionBox box, boolean ofConditions, Meter meter) {
    this.graph = graph;
    this.marks = marks;
    this.box = box;
    this.meter = meter;
    this.bounds = new ChangeBounds(graph, marks, box, meter);
    this.varying = new VaryingCells(graph.nodes, marks, bounds);
    this.changeOf = ofConditions ? bounds::rise : bounds::change;
  }

  /** Call this when the box has moved to another event. */
  void restart() {
    bounds.forget();
  }

  /** For a marked sum. None if the change differs between cuts, or is too hard to find. */
  OptionalLong changeOf(int sum) {
    deviation = null;
    IntList unknown = new IntArrayList(0);
    Range total = Range.of(0);
    for (int link = marks.firstLink(sum); link != ChangeMarks.END; link = marks.nextLink(link)) {
      Range change = changeAt(link);
      while (!change.isSingle() && isPastWorthLearning() && learnPast(link)) {
        change = changeAt(link);
      }
      if (change.isSingle()) {
        total = total.plus(change);
      } else {
        unknown.add(link);
      }
    }
    for (IntList group : groupsOf(unknown)) {
      if (!hasOneChange(group, true) && !hasOneChange(group, false)) {
        return OptionalLong.empty();
      }
      total = total.plus(expected);
    }
    return total.isSingle() ? OptionalLong.of(total.least()) : OptionalLong.empty();
  }

  /** After no change was found: a cut at which some of it differs from that at the least cut. */
  Optional<int[]> deviation() {
    return Optional.ofNullable(deviation);
  }

  private boolean hasOneChange(IntList links, boolean highestFirst) {
    expected = null;
    boolean same = isSameInEveryCase(links, highestFirst);
    bounds.forget();
    return same;
  }

  private Range changeAt(int link) {
    return changeOf.apply(marks.addend(link)).times(marks.factor(link));
  }

  private boolean learnPast(int link) {
    IntList cells = varying.behind(marks.addend(link));
    boolean news = false;
    for (int at = 0; at < cells.size(); at++) {
      news |= box.learnPastOf(cells.getInt(at));
    }
    if (news) {
      bounds.forget();
    }
    fruitless = news ? 0 : fruitless + 1;
    return news;
  }

  /**
   * Where the cells that vary belong to concurrent events, as the two sides of a transfer do,
   * looking into the past finds nothing, at the price of a walk. The cases are right without it.
   */
  private boolean isPastWorthLearning() {
    return fruitless < MOST_FRUITLESS;
  }

  private List<IntList> groupsOf(IntList links) {
    if (links.size() <= FEW_LINKS) {
      return links.isEmpty() ? List.of() : List.of(links);
    }
    List<Group> groups = new ArrayList<>(0);
    for (int at = 0; at < links.size(); at++) {
      Group joined = new Group(new BitSet(), IntArrayList.of(links.getInt(at)));
      varying
          .behind(marks.addend(links.getInt(at)))
          .forEach(cell -> joined.processes.set(graph.cell(cell).process()));
      meter.charge(WORK_PER_CASE + groups.size());
      for (int other = groups.size() - 1; other >= 0; other--) {
        if (groups.get(other).processes.intersects(joined.processes)) {
          Group old = groups.remove(other);
          joined.processes.or(old.processes);
          joined.links.addAll(old.links);
        }
      }
      groups.add(joined);
    }
    List<IntList> linksOfGroups = new ArrayList<>();
    groups.forEach(group -> linksOfGroups.add(group.links));
    return linksOfGroups;
  }

  /**
   * The highest case has the frontier, so if it comes first, order matters only for a case that
   * differs. If the lowest does, a case that differs is the {@link #deviation}.
   */
  private boolean isSameInEveryCase(IntList links, boolean highestFirst) {
    meter.charge(WORK_PER_CASE + (long) box.depth() * box.depth());
    Range total = Range.of(0);
    int unknown = -1;
    for (int at = 0; at < links.size(); at++) {
      Range change = changeAt(links.getInt(at));
      unknown = change.isSingle() ? unknown : links.getInt(at);
      total = total.plus(change);
    }
    if (total.equals(expected)) {
      return true;
    }
    if ((expected != null || !highestFirst) && !box.hasConsistentCut()) {
      fruitless = 0;
      return true;
    }
    if (total.isSingle() && expected == null) {
      expected = total;
      return true;
    }
    if (unknown < 0) {
      deviation = highestFirst ? null : box.leastCut();
      return false;
    }
    IntList cells = varying.behind(marks.addend(unknown));
    return !cells.isEmpty()
        && box.depth() < GREATEST_DEPTH
        && box.inBothHalves(
            cells.getInt(0),
            highestFirst,
            () -> {
              bounds.forget();
              return isSameInEveryCase(links, highestFirst);
            });
  }
}
