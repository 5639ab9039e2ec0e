package io.cutcheck.detect.interval;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts of which every schedule passes one: those with all of the {@code after} events and none of
 * the {@code before} events, where each of the first happens before each of the second.
 */
public record Passage(List<Integer> after, List<Integer> before) {
  /** The cuts that have this event, and nothing that needs it. */
  public static Passage justAfter(EventOrder order, int event) {
    Events events = order.events();
    boolean last = event + 1 == events.first(events.processOf(event) + 1);
    return new Passage(
        List.of(event), neighbours(order.neededBy(), event, last ? List.of() : List.of(event + 1)));
  }

  /** The cuts that lack this event, and have all that it needs. */
  public static Passage justBefore(EventOrder order, int event) {
    boolean first = order.events().numberOf(event) == 1;
    return new Passage(
        neighbours(order.needs(), event, first ? List.of() : List.of(event - 1)), List.of(event));
  }

  private static List<Integer> neighbours(Edges edges, int event, List<Integer> inItsProcess) {
    Stream<Integer> linked =
        IntStream.range(edges.first(event), edges.first(event + 1)).mapToObj(edges::target);
    return Stream.concat(inItsProcess.stream(), linked).distinct().sorted().toList();
  }

  /** That a formula is unavoidable, given a refutation of its negation in these cuts. */
  public Derivation.Bottleneck proof(Derivation inside) {
    return new Derivation.Bottleneck(
        new IntArrayList(after).toIntArray(), new IntArrayList(before).toIntArray(), inside);
  }
}
