package io.cutcheck.cluster.jobs;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The waiting jobs, with a line for each batch. The next is the oldest of the batch that has the
 * fewest cores, so batches share the cores evenly whatever their jobs cost, and what one can't use
 * goes to the others. Each step takes logarithmic time.
 */
final class FairLines {
  /**
   * @param number tells jobs apart, and is lower for an older one
   */
  record Ticket(long number, long batch) implements Comparable<Ticket> {
    @Override
    public int compareTo(Ticket other) {
      return Long.compare(number, other.number);
    }
  }

  private static final class Line {
    final NavigableSet<Ticket> waiting = new TreeSet<>();
    int cores;

    /** Among equals, the line that was served longest ago goes first. */
    long turn;
  }

  private final Map<Long, Line> lines = new HashMap<>();
  private final NavigableSet<Line> order =
      new TreeSet<>(
          Comparator.comparingInt((Line line) -> line.cores).thenComparingLong(line -> line.turn));
  private long turns;

  Optional<Ticket> next() {
    return order.isEmpty() ? Optional.empty() : Optional.of(order.first().waiting.first());
  }

  /** Notes whether the job waits, and how many more cores it has than before. */
  void update(Ticket job, boolean waits, int moreCores) {
    Line line = lines.get(job.batch);
    if (line == null) {
      line = new Line();
      line.turn = turns++;
      lines.put(job.batch, line);
    }
    order.remove(line);
    line.cores += moreCores;
    if (moreCores > 0) {
      line.turn = turns++;
    }
    if (waits) {
      line.waiting.add(job);
    } else {
      line.waiting.remove(job);
    }
    if (!line.waiting.isEmpty()) {
      order.add(line);
    } else if (line.cores == 0) {
      lines.remove(job.batch);
    }
  }
}
