package io.cutcheck.query.proof;

import java.util.List;

/**
 * A stretch that every schedule passes, and in which the predicate is true: all of the {@code
 * after} events are done and none of the {@code before} events, because each of the first happens
 * before each of the second. Overlapping intervals give the events that start and end them; a
 * message in flight gives its send and its receive.
 */
public record Gate(List<Integer> after, List<Integer> before) {
  public Gate {
    after = List.copyOf(after);
    before = List.copyOf(before);
  }
}
