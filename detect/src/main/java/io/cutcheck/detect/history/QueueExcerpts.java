package io.cutcheck.detect.history;

import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Looks for a few items of a queue that have no order among themselves. A linearization stays one
 * without all the operations on some values, and without any that find the queue empty, as long as
 * the dequeues that name no value need not take effect.
 */
record QueueExcerpts(KeyHistory history, QueueMachine queue, long patience, Meter meter) {
  private static final int MOST_TO_SHRINK = 64;

  /** A part of the history that fails, and where. */
  record Excerpt(KeyHistory part, DeadEnd deadEnd) {}

  /** Tries more and more of the items around the operation at which a search has stalled. */
  Optional<Excerpt> around(int stall) {
    if (IntStream.range(0, history.answered()).anyMatch(this::isBlind)) {
      return Optional.empty();
    }
    for (int[] suspects : List.of(new int[] {stall}, new QueueGuide(history, queue).overtaken())) {
      Optional<Excerpt> found =
          failure(
              LongOpenHashSet.toSet(IntStream.of(suspects).mapToLong(this::valueOf)), IntList.of());
      if (found.isPresent()) {
        return found;
      }
    }
    for (int reach = 1; reach < history.answered() / 4 && reach <= MOST_TO_SHRINK; reach *= 2) {
      int from = Math.max(0, stall - reach);
      int to = Math.min(history.answered(), stall + reach + 1);
      LongSet values = new LongLinkedOpenHashSet();
      IntStream.concat(
              IntStream.range(from, to),
              IntStream.range(to, history.answered()).filter(this::isDequeue).limit(reach))
          .forEach(it -> values.add(valueOf(it)));
      IntList empties =
          IntArrayList.toList(IntStream.range(from, to).filter(it -> valueOf(it) == 0));
      for (LongSet chosen : List.of(values, withLost(values, to))) {
        if (failure(chosen, empties).isPresent()) {
          return shrunk(chosen, empties);
        }
      }
    }
    return Optional.empty();
  }

  /** With those that are enqueued by then, and never found. */
  private LongSet withLost(LongSet values, int to) {
    LongSet found = new LongOpenHashSet();
    IntStream.range(0, history.answered())
        .filter(this::isDequeue)
        .forEach(it -> found.add(valueOf(it)));
    LongSet more = new LongLinkedOpenHashSet(values);
    IntStream.range(0, to)
        .mapToLong(this::valueOf)
        .filter(it -> !found.contains(it))
        .forEach(more::add);
    return more;
  }

  private Optional<Excerpt> shrunk(LongSet values, IntList empties) {
    for (long value : values.longStream().limit(MOST_TO_SHRINK).toArray()) {
      values.remove(value);
      if (failure(values, empties).isEmpty()) {
        values.add(value);
      }
    }
    return failure(values, empties);
  }

  private Optional<Excerpt> failure(LongSet values, IntList empties) {
    meter.charge(8L * history.rows().length);
    KeyHistory part =
        history.only(
            IntStream.range(0, history.rows().length)
                .filter(
                    it ->
                        isBlind(it)
                            || (valueOf(it) == 0
                                ? empties.contains(it)
                                : values.contains(valueOf(it))))
                .toArray());
    if (part.answered() == 0) {
      return Optional.empty();
    }
    Machine machine = part.all().machine(part.rows());
    OrderSearch search = new OrderSearch(part, machine, OrderSearch.Mode.EXACT, meter);
    return search.run(patience) == SearchResult.FAILS
        ? Optional.of(new Excerpt(part, search.furthest().describe(part, machine, true)))
        : Optional.empty();
  }

  private boolean isBlind(int operation) {
    return queue.isBlind(operation);
  }

  private boolean isDequeue(int operation) {
    return history.all().kind(history.rows()[operation]) == RowKind.DEQUEUE
        && valueOf(operation) != 0;
  }

  private long valueOf(int operation) {
    return history.all().value(history.rows()[operation]);
  }
}
