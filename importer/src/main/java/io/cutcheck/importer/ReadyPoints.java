package io.cutcheck.importer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The unplaced points of one process that wait for no other point of it. Each constraint is looked
 * at twice, however many points share a tick.
 */
final class ReadyPoints {
  private final List<SpanPoint> points;
  private final Map<SpanPoint, Integer> ranks = new HashMap<>();
  private final Map<SpanPoint, List<Integer>> waiters = new HashMap<>();
  private final int[] awaited;
  private final BitSet ready = new BitSet();
  private int lowest;

  ReadyPoints(Collection<SpanPoint> inOrder, Function<SpanPoint, Stream<SpanPoint>> causes) {
    points = List.copyOf(inOrder);
    awaited = new int[points.size()];
    points.forEach(point -> ranks.put(point, ranks.size()));
    for (int rank = 0; rank < awaited.length; rank++) {
      for (SpanPoint cause : causes.apply(points.get(rank)).filter(ranks::containsKey).toList()) {
        waiters.computeIfAbsent(cause, _ -> new ArrayList<>(2)).add(rank);
        awaited[rank]++;
      }
      ready.set(rank, awaited[rank] == 0);
    }
  }

  Optional<SpanPoint> first() {
    int rank = ready.nextSetBit(lowest);
    lowest = rank < 0 ? points.size() : rank;
    return rank < 0 ? Optional.empty() : Optional.of(points.get(rank));
  }

  /** It may be placed out of turn. */
  void place(SpanPoint point) {
    ready.clear(ranks.remove(point));
    for (int rank : waiters.getOrDefault(point, List.of())) {
      if (--awaited[rank] == 0 && !points.get(rank).placed) {
        ready.set(rank);
        lowest = Math.min(lowest, rank);
      }
    }
    waiters.remove(point);
  }
}
