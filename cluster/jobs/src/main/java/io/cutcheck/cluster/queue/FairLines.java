package io.cutcheck.cluster.queue;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The waiting jobs of one origin, with a line for each batch. The next is the oldest of the batch
 * that has the fewest slots, so batches share the cores evenly whatever their jobs cost, and what
 * one can't use goes to the others. Each step takes logarithmic time.
 */
final class FairLines {

  private static final class Line {
    final NavigableSet<Ticket> waiting = new TreeSet<>();
    int slots;

    /** Among equals, the line that was served longest ago goes first. */
    long turn;
  }

  private final Map<String, Line> lines = new HashMap<>();
  private final NavigableSet<Line> order =
      new TreeSet<>(
          Comparator.comparingInt((Line line) -> line.slots).thenComparingLong(line -> line.turn));
  private long turns;

  Optional<Ticket> next() {
    return order.isEmpty() ? Optional.empty() : Optional.of(order.first().waiting.first());
  }

  Stream<Ticket> firstOf(String line, int most) {
    return lines.get(line).waiting.stream().limit(most);
  }

  int waitingIn(String line) {
    return lines.containsKey(line) ? lines.get(line).waiting.size() : 0;
  }

  /** Notes whether the job waits, and how many more slots it has than before. */
  void update(Ticket job, boolean waits, int moreSlots) {
    Line line = lines.get(job.claim().line());
    if (line == null) {
      line = new Line();
      line.turn = turns++;
      lines.put(job.claim().line(), line);
    }
    order.remove(line);
    line.slots += moreSlots;
    if (moreSlots > 0) {
      line.turn = turns++;
    }
    if (waits) {
      line.waiting.add(job);
    } else {
      line.waiting.remove(job);
    }
    if (!line.waiting.isEmpty()) {
      order.add(line);
    } else if (line.slots == 0) {
      lines.remove(job.claim().line());
    }
  }
}
