package io.cutcheck.verify.graph;

import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Looks for a cut at which a graph that stands alone is true, in the hope that there is none.
 * {@code reaches(a, b)} is a cycle through an added edge from b to a. The nodes of a cycle tie in
 * their {@link Ranks}, and its edges tie in those of their {@link Successions}. Only edges that tie
 * in both are searched.
 */
final class PathCheck {
  private final TimedEdges edges;
  private final CheckScope.EventOrdering ordering;
  private final Meter meter;
  private final IntArrayList path = new IntArrayList();
  private final IntSet nodesOnPath = new IntOpenHashSet();

  /** The edges from which there is no way back, whatever the path is but for its first edge. */
  private IntSet hopeless;

  private Successions pairs;
  private Chains ties;

  /** How often the path, beyond its first edge, has ruled an edge out. */
  private long clashes;

  private PathCheck(TimedEdges edges, CheckScope scope) {
    this.edges = edges;
    this.ordering = scope.ordering();
    this.meter = scope.meter();
  }

  static Optional<int[]> trueCut(Tabular.Graph graph, CheckScope scope) {
    TimedEdges edges = TimedEdges.onCycles(graph, scope);
    Optional<Integer> added = graph.ends().map(_ -> edges.count() - 1);
    PathCheck check = new PathCheck(edges, scope);
    if (!check.findsCycle(added, scope)) {
      return Optional.empty();
    }
    return Optional.of(
        scope.leastCutWith(
            IntArrayList.toList(
                check
                    .path
                    .intStream()
                    .map(edges.births::getInt)
                    .filter(it -> it != TimedEdges.NEVER))));
  }

  private boolean findsCycle(Optional<Integer> added, CheckScope scope) {
    int[] ofNode = Ranks.of(edges.nodes.count(), edges.tails, edges.heads, meter);
    IntPredicate isLevel =
        edge ->
            ofNode[edges.tails.getInt(edge)] == ofNode[edges.heads.getInt(edge)]
                && (added.isEmpty()
                    || ofNode[edges.tails.getInt(edge)] == ofNode[edges.tails.getInt(added.get())]);
    if (IntStream.range(0, edges.count()).noneMatch(isLevel)) {
      return false;
    }
    pairs = new Successions(edges, isLevel, scope);
    int[] ofEdge = Ranks.of(edges.count(), pairs.firsts, pairs.seconds, meter);
    ties = new Chains(edges.count(), pairs.firsts.size());
    for (int pair = 0; pair < pairs.firsts.size(); pair++) {
      if (ofEdge[pairs.firsts.getInt(pair)] == ofEdge[pairs.seconds.getInt(pair)]) {
        ties.add(pairs.firsts.getInt(pair), pair);
      }
    }
    // A cycle is found from the last of its edges in the list, and the added one is the last of
    // all.
    for (int root = added.orElse(0); root < edges.count(); root++) {
      if (ties.first(root) != Chains.END && closesFrom(root, added.isPresent())) {
        return true;
      }
    }
    return false;
  }

  private boolean closesFrom(int root, boolean isAdded) {
    hopeless = new IntOpenHashSet();
    return !diesBefore(root, root) && closes(root, isAdded);
  }

  /** The edge shares a cut with the path. If it leads on to a cycle, that is left as the path. */
  private boolean closes(int edge, boolean isAdded) {
    path.push(edge);
    int root = path.getInt(0);
    int head = edges.heads.getInt(edge);
    if (head == edges.tails.getInt(root) && !isAdded) {
      return true;
    }
    if (path.size() > CheckerLimits.LONGEST_PATH) {
      throw new CheckerLimitReached("the graph's paths are too long for the checker");
    }
    long clashesBefore = clashes;
    if (nodesOnPath.add(head)) {
      for (int pair = ties.first(edge); pair != Chains.END; pair = ties.after(pair)) {
        int next = pairs.seconds.getInt(pair);
        meter.charge(4);
        if (next < root && !hopeless.contains(next) && sharesCut(next) && closes(next, false)) {
          return true;
        }
      }
      nodesOnPath.remove(head);
    } else {
      clashes++;
    }
    if (clashes == clashesBefore) {
      hopeless.add(edge);
    }
    path.popInt();
    return false;
  }

  private boolean sharesCut(int edge) {
    for (int place = 0; place < path.size(); place++) {
      if (diesBefore(edge, path.getInt(place)) || diesBefore(path.getInt(place), edge)) {
        clashes += place > 0 ? 1 : 0;
        return false;
      }
    }
    return !diesBefore(edge, edge);
  }

  private boolean diesBefore(int edge, int other) {
    int death = edges.deaths.getInt(edge);
    int birth = edges.births.getInt(other);
    meter.charge(1);
    return death != TimedEdges.NEVER
        && birth != TimedEdges.NEVER
        && ordering.isNoLater(death, birth);
  }
}
