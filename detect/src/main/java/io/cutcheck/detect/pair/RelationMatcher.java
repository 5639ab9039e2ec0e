package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Matches cases with any relation between two processes, by trying it. Intervals of a side with the
 * same values are of one <em>kind</em>, and only the latest of a kind need be tried. If the
 * relation demands that two values are equal, that value is a key, and only intervals with the same
 * are tried.
 */
final class RelationMatcher implements IntervalMatcher {

  private static final int WORK_PER_TRY = 16;
  private static final long MOST_KIND_TRIES = 30_000_000;
  private static final int MOST_KINDS_SHARED = 128;
  private static final int MOST_PATTERNS = 1 << 12;
  private static final int NONE = -1;

  private record Shape(
      int process, StepFunction guard, List<StepFunction> values, StepFunction key) {}

  private final IntervalSets sides;
  private final Map<Shape, Integer> sideOfShape = new HashMap<>();
  private final Long2ObjectMap<List<Formula>> relations = new Long2ObjectOpenHashMap<>();
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList kinds = new IntArrayList();
  private final IntArrayList exampleOfKind = new IntArrayList();
  private final IntArrayList firstKinds = IntArrayList.of(0);
  private final List<List<StepFunction>> valuesOfSide = new ArrayList<>();

  /** For each side, the first side whose kinds have the very same values. */
  private final IntArrayList stockOfSide = new IntArrayList();

  private final Map<Set<LongArrayList>, Integer> firstWithStock = new HashMap<>();
  private final int[] cut;
  private final Long2ObjectMap<IntArrayList> latestOfSides = new Long2ObjectOpenHashMap<>();

  private int[] latestOfKind;
  private int[] earlier; // with `later`: the latest of each kind, listed by side and key
  private int[] later;
  private final Meter meter;

  RelationMatcher(EventOrder order, Meter meter) {
    this.meter = meter;
    this.sides = new IntervalSets(order);
    this.cut = new int[order.events().processCount()];
  }

  /** The guard and the key may be null. The key changes only when the values do. */
  int side(int process, StepFunction guard, List<StepFunction> values, StepFunction key) {
    return sideOfShape.computeIfAbsent(new Shape(process, guard, values, key), this::add);
  }

  private int add(Shape shape) {
    int side = sides.addStates(shape.process, shape.guard, shape.values);
    meter.charge((long) WORK_PER_TRY * (sides.first(side + 1) - sides.first(side)));
    Object2IntMap<LongArrayList> kindOfValues = new Object2IntOpenHashMap<>();
    for (int interval = sides.first(side); interval < sides.first(side + 1); interval++) {
      int state = sides.state(interval);
      LongArrayList values = new LongArrayList(shape.values.size());
      shape.values.forEach(steps -> values.add(steps.valueAt(state)));
      int kind = kindOfValues.getOrDefault(values, exampleOfKind.size());
      if (kind == exampleOfKind.size()) {
        kindOfValues.put(values, kind);
        exampleOfKind.add(interval);
      }
      kinds.add(kind);
      keys.add(shape.key == null ? 0 : shape.key.valueAt(state));
    }
    firstKinds.add(exampleOfKind.size());
    valuesOfSide.add(shape.values);
    stockOfSide.add(
        kindOfValues.size() > MOST_KINDS_SHARED
            ? side
            : firstWithStock.computeIfAbsent(kindOfValues.keySet(), _ -> side));
    return side;
  }

  void link(int side, int other, Formula relation) {
    relations.computeIfAbsent(linkOf(side, other), _ -> new ArrayList<>(1)).add(relation);
  }

  private static long linkOf(int side, int other) {
    return (long) Math.min(side, other) << 32 | Math.max(side, other);
  }

  /** Whether there are few kinds and no two of them are related, whatever their order. */
  boolean valuesNeverMatch() {
    // A sweep tries each interval against each partner at least once, so this may take as long.
    long triesLeft = Math.clamp(kinds.size() * (long) sides.count(), 10_000, MOST_KIND_TRIES);
    Set<Object> seen = new HashSet<>();
    for (Long2ObjectMap.Entry<List<Formula>> link : relations.long2ObjectEntrySet()) {
      int side = (int) (link.getLongKey() >>> 32);
      int other = (int) link.getLongKey();
      List<Object> patterns = link.getValue().stream().map(it -> pattern(it, side, other)).toList();
      if (seen.size() == MOST_PATTERNS) {
        seen.clear();
      }
      if (seen.add(List.of(stockOfSide.getInt(side), stockOfSide.getInt(other), patterns))) {
        triesLeft -= (long) kindsOf(side) * kindsOf(other);
        if (triesLeft < 0 || someKindsMatch(link.getValue(), side, other)) {
          return false;
        }
      }
    }
    return true;
  }

  private int kindsOf(int side) {
    return firstKinds.getInt(side + 1) - firstKinds.getInt(side);
  }

  private boolean someKindsMatch(List<Formula> linked, int side, int other) {
    for (int kind = firstKinds.getInt(side); kind < firstKinds.getInt(side + 1); kind++) {
      for (int its = firstKinds.getInt(other); its < firstKinds.getInt(other + 1); its++) {
        if (related(linked, exampleOfKind.getInt(kind), exampleOfKind.getInt(its))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Equal for relations that do the same with their two sides' values, whichever the processes. */
  private Object pattern(Object part, int side, int other) {
    if (part instanceof StepFunction steps) {
      return steps.process() == sides.process(side)
          ? valuesOfSide.get(side).indexOf(steps)
          : ~valuesOfSide.get(other).indexOf(steps);
    }
    List<Object> pattern = new ArrayList<>(List.of(part.getClass(), Subformulas.numbersOf(part)));
    Subformulas.of(part).forEach(inner -> pattern.add(pattern(inner, side, other)));
    return pattern;
  }

  @Override
  public IntervalSets sides() {
    return sides;
  }

  @Override
  public void restart() {
    latestOfSides.clear();
    latestOfKind = new int[exampleOfKind.size()];
    Arrays.fill(latestOfKind, NONE);
    earlier = new int[kinds.size()];
    later = new int[kinds.size()];
  }

  @Override
  public int meet(int interval, CausalPast past) {
    int side = sides.sideOf(interval);
    IntArrayList latest =
        latestOfSides.computeIfAbsent(keys.getLong(interval), _ -> new IntArrayList(1));
    int own = latest.size();
    for (int place = 0; place < latest.size(); place++) {
      if (sides.sideOf(latest.getInt(place)) == side) {
        own = place;
      } else {
        int match = tryUnended(interval, latest.getInt(place), past);
        if (match != NO_MATCH) {
          return match;
        }
      }
    }
    if (past.covers(sides.process(side))) {
      if (own == latest.size()) {
        latest.add(NONE);
      }
      remember(interval, latest.set(own, interval));
    }
    meter.charge(latest.size());
    return NO_MATCH;
  }

  private int tryUnended(int interval, int latest, CausalPast past) {
    int partner = sides.sideOf(latest);

    for (int other = latest; other != NONE && !past.surelyEnded(other); other = earlier[other]) {
      List<Formula> linked = relations.get(linkOf(sides.sideOf(interval), partner));
      if (linked == null) {
        break;
      }

      if (related(linked, interval, other) && !past.hasEnded(other)) {
        return other;
      }
    }
    return NO_MATCH;
  }

  private void remember(int interval, int previous) {
    earlier[interval] = previous;
    if (previous != NONE) {
      later[previous] = interval;
    }
    int replaced = latestOfKind[kinds.getInt(interval)];
    latestOfKind[kinds.getInt(interval)] = interval;
    if (replaced != NONE) {
      earlier[later[replaced]] = earlier[replaced];
      if (earlier[replaced] != NONE) {
        later[earlier[replaced]] = later[replaced];
      }
    }
  }

  private boolean related(List<Formula> linked, int interval, int other) {
    meter.charge(WORK_PER_TRY);
    cut[sides.process(sides.sideOf(interval))] = sides.state(interval);
    cut[sides.process(sides.sideOf(other))] = sides.state(other);
    FormulaEvaluator evaluation = new FormulaEvaluator(sides.intervals.order.trace(), cut);
    for (Formula relation : linked) {
      if (evaluation.isTrue(relation)) {
        return true;
      }
    }
    return false;
  }
}
