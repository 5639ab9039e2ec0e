package io.cutcheck.importer.jepsen;

import static io.cutcheck.importer.jepsen.DependencyGraph.snapshotOf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Orders two versions of a register wherever the other order would close a cycle, as Cobra prunes
 * its constraints (Tan and others, OSDI 2020). One writer precedes another if dependencies lead
 * from it to that writer, or to a reader of that writer's version. Each such order adds
 * dependencies, so this goes on in rounds. To decide the rest is NP-hard.
 */
final class ImpliedVersionOrder {
  private static final int MOST_ROUNDS = 32;

  /** The pairs of a version's use and an earlier writer that one round looks at. */
  private static final int MOST_PAIRS = 1 << 24;

  private static final int LEAST_WRITERS = 32;

  private final DependencyGraph graph;
  private final RegisterInference register;
  private final int mostWriters;
  private final List<Transaction> writers;
  private final List<Integer> places;

  private ImpliedVersionOrder(DependencyGraph graph, RegisterInference register, int mostWriters) {
    this.graph = graph;
    this.register = register;
    this.mostWriters = mostWriters;
    writers =
        register
            .writers()
            .sorted(Comparator.comparingInt(it -> graph.placeOf(snapshotOf(it))))
            .toList();
    places = writers.stream().map(it -> graph.placeOf(snapshotOf(it))).toList();
  }

  static void infer(DependencyGraph graph, List<RegisterInference> registers, int steps) {
    for (int round = 0; round < MOST_ROUNDS && graph.hasNewPaths() && graph.findPaths(); round++) {
      for (RegisterInference register : registers) {
        new ImpliedVersionOrder(graph, register, Math.max(LEAST_WRITERS, MOST_PAIRS / steps))
            .orderAll();
      }
    }
  }

  private void orderAll() {
    for (Transaction version : writers) {
      List<Transaction> earlier = new ArrayList<>();
      for (Transaction writer : writersBefore(graph.commitOf(version))) {
        if (precedes(writer, version)) {
          order(writer, version, earlier);
        }
      }
      for (Transaction reader : register.readersOf(version)) {
        for (Transaction writer : writersBefore(snapshotOf(reader))) {
          if (graph.leads(graph.commitOf(writer), snapshotOf(reader))) {
            order(writer, version, earlier);
          }
        }
      }
    }
  }

  /** The nearest first. */
  private List<Transaction> writersBefore(int node) {
    int found = Collections.binarySearch(places, graph.placeOf(node));
    int end = found < 0 ? -found - 1 : found;
    return writers.subList(Math.max(0, end - mostWriters), end).reversed();
  }

  /**
   * Two writers of one key don't overlap, so it is enough that one begins before the other commits.
   */
  private boolean precedes(Transaction one, Transaction other) {
    return graph.leads(snapshotOf(one), graph.commitOf(other));
  }

  /** Leaves out what follows from the earlier versions that are already put before this one. */
  private void order(Transaction writer, Transaction version, List<Transaction> earlier) {
    if (!writer.equals(version)
        && earlier.stream().noneMatch(it -> it.equals(writer) || precedes(writer, it))) {
      earlier.add(writer);
      register.order("later", writer, version, version);
    }
  }
}
