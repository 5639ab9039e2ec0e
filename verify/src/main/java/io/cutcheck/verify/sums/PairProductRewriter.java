package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermRewriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/**
 * Writes sums of products of two local conditions as products of counts, with the same value. The
 * conditions are the nodes of a graph and the products its edges. A connected part with one weight
 * is factored if it has every edge, or every edge between two sides, that joins two processes.
 */
public final class PairProductRewriter extends TermRewriter {
  public PairProductRewriter(Meter meter) {
    super(meter);
  }

  private static final class Node {
    final Local condition;
    final Map<Node, Long> edges = new LinkedHashMap<>();

    /** 1 or -1 once visited. Each node is found from one of the other side. */
    int side;

    Node(Local condition) {
      this.condition = condition;
    }
  }

  /** Two locals that were built apart are one node if they are the same function. */
  private record Content(int process, boolean isTrueAtFirst, IntList changes) {
    static Content of(Local local) {
      IntList changes =
          IntArrayList.wrap(local.states()).subList(local.first() + 1, local.last() + 1);
      return new Content(local.process(), local.isTrueAt(0), changes);
    }
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (!(term instanceof Sum sum)
        || sum.parts().stream().noneMatch(PairProductRewriter::isProduct)) {
      return withRewrittenOperands(term);
    }
    Map<Content, Node> nodes = new LinkedHashMap<>();
    Map<GroundTerm, Node> seen = new IdentityHashMap<>();
    Function<GroundTerm, Node> nodeOf =
        operand ->
            seen.computeIfAbsent(
                operand,
                _ ->
                    nodes.computeIfAbsent(
                        Content.of((Local) operand), _ -> new Node((Local) operand)));
    List<Part> parts = new ArrayList<>();
    for (Part part : sum.parts()) {
      meter.charge(30);
      if (isProduct(part)) {
        Node a = nodeOf.apply(part.term().operands().getFirst());
        Node b = nodeOf.apply(part.term().operands().getLast());
        a.edges.merge(b, part.factor(), Math::addExact);
        b.edges.merge(a, part.factor(), Math::addExact);
      } else {
        parts.add(part);
      }
    }
    for (Node node : nodes.values()) {
      if (node.side == 0) {
        parts.addAll(factored(component(node)));
      }
    }
    return terms.sum(sum.constant(), parts);
  }

  /** The two are on different processes, since locals of one process are always merged. */
  private static boolean isProduct(Part part) {
    return part.term() instanceof Extreme(boolean greatest, List<GroundTerm> operands, _, _)
        && !greatest
        && operands.size() == 2
        && operands.stream().allMatch(it -> it instanceof Local && it.isBoolean());
  }

  private static List<Node> component(Node start) {
    List<Node> found = new ArrayList<>(List.of(start));
    start.side = 1;
    for (int i = 0; i < found.size(); i++) {
      for (Node other : found.get(i).edges.keySet()) {
        if (other.side == 0) {
          other.side = -found.get(i).side;
          found.add(other);
        }
      }
    }
    return found;
  }

  private List<Part> factored(List<Node> nodes) {
    meter.charge(10L * nodes.size() * nodes.size());
    long weight = nodes.getFirst().edges.values().iterator().next();
    for (boolean twoSided : new boolean[] {false, true}) {
      BiPredicate<Node, Node> isPair = (a, b) -> twoSided ? a.side != b.side : a != b;
      if (nodes.size() > 2 && hasJust(isPair, weight, nodes)) {
        List<Part> parts = new ArrayList<>(List.of(new Part(weight, pairsAmong(nodes, twoSided))));
        // Pairs on one process are no edges, so they are taken off again.
        addProducts(
            nodes,
            (a, b) -> isPair.test(a, b) && isOneProcess(a, b) ? Math.negateExact(weight) : 0,
            parts);
        return parts;
      }
    }
    List<Part> parts = new ArrayList<>();
    addProducts(nodes, (a, b) -> a.edges.getOrDefault(b, 0L), parts);
    return parts;
  }

  private static boolean hasJust(BiPredicate<Node, Node> isPair, long weight, List<Node> nodes) {
    return nodes.stream()
        .allMatch(
            a ->
                nodes.stream()
                    .allMatch(
                        b ->
                            a.edges.getOrDefault(b, 0L)
                                == (isPair.test(a, b) && !isOneProcess(a, b) ? weight : 0)));
  }

  private static boolean isOneProcess(Node a, Node b) {
    return a.condition.process() == b.condition.process();
  }

  private GroundTerm pairsAmong(List<Node> nodes, boolean twoSided) {
    if (twoSided) {
      return terms.binary(
          Basic.MULTIPLY, count(nodes, node -> node.side > 0), count(nodes, node -> node.side < 0));
    }
    GroundTerm count = count(nodes, _ -> true);
    GroundTerm ordered = terms.binary(Basic.MULTIPLY, count, terms.difference(count, Constant.ONE));
    return terms.binary(Basic.DIVIDE, ordered, new Constant(2));
  }

  private GroundTerm count(List<Node> nodes, Predicate<Node> which) {
    return terms.sum(
        0, nodes.stream().filter(which).map(node -> new Part(1, node.condition)).toList());
  }

  private void addProducts(
      List<Node> nodes, ToLongBiFunction<Node, Node> weights, List<Part> parts) {
    for (int i = 0; i < nodes.size(); i++) {
      for (int j = 0; j < i; j++) {
        long weight = weights.applyAsLong(nodes.get(i), nodes.get(j));
        if (weight != 0) {
          parts.add(new Part(weight, terms.and(nodes.get(i).condition, nodes.get(j).condition)));
        }
      }
    }
  }
}
