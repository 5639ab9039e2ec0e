package io.cutcheck.check;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The path that makes a graph true at a witness: who waits for whom, and since when.
 *
 * @param births for each of the first edges, the latest event that it rests on
 */
record PathStory(
    Tabular.Graph graph, List<CutEvaluator.PathEdge> edges, List<Optional<Integer>> births) {
  /** A reason has the facts of so many edges. */
  static final int MOST_EDGES = 8;

  /** Its {@code path} has so many nodes. */
  private static final int MOST_NODES = 10_000;

  List<GraphNode> nodes() {
    return Stream.concat(
            Stream.of(edges.getFirst().tail()), edges.stream().map(CutEvaluator.PathEdge::head))
        .limit(MOST_NODES)
        .toList();
  }

  /** As in {@code "t1" -> "k2" (s1.jsonl:7) -> "t2" (s2.jsonl:4)}. */
  String inWords(Trace trace) {
    StringBuilder words =
        new StringBuilder(
            "There is a %s of %d edge%s: %s"
                .formatted(
                    kind(),
                    edges.size(),
                    edges.size() == 1 ? "" : "s",
                    edges.getFirst().tail().inWords()));
    for (int at = 0; at < births.size(); at++) {
      words.append(
          " -> %s (%s)"
              .formatted(
                  edges.get(at).head().inWords(),
                  births
                      .get(at)
                      .map(it -> Reason.Place.of(trace, it).inWords())
                      .orElse("from the start")));
    }
    return words
        + (births.size() < edges.size() ? " -> ... -> " + edges.getLast().head().inWords() : "")
        + ".";
  }

  /**
   * The same for all paths whose edges come from the same kinds of event, wherever they start and
   * whichever edge closes them.
   */
  String key(EventDescriptions descriptions) {
    List<String> labels =
        births.stream()
            .flatMap(Optional::stream)
            .flatMap(it -> descriptions.labelOf(it).stream())
            .distinct()
            .sorted()
            .toList();
    return "a "
        + kind()
        + (labels.isEmpty() ? "" : " through " + AggregateSummary.inWords(labels, labels.size()))
        + CauseKeys.rest(labels, AggregateSummary.MOST_SHOWN);
  }

  private String kind() {
    return graph.ends().isEmpty() ? "cycle" : "path";
  }
}
