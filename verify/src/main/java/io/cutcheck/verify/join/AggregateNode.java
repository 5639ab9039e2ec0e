package io.cutcheck.verify.join;

import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.LeafNodes;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SplitHint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An aggregate inside an expression. Its <em>parameters</em> are the values that it takes from
 * outer names. While the box stays the same, it remembers each costly result by its parameters.
 */
final class AggregateNode extends IntervalNode {
  private static final int LEAST_STEPS_REMEMBERED = 200;

  private record Remembered(long min, long max, long hint, long undecided) {}

  private final CaseContext context;
  private final List<IntervalNode> inside;
  private final FoldLoop loop;
  private final QuantifiedName[] outerNames;
  private final List<IntervalNode> parameters = new ArrayList<>();
  private final long[] arguments;
  private final List<Remembered> results = new ArrayList<>();
  private TupleIndex known;
  private long version;

  AggregateNode(CaseContext context, BindingPlan plan, Fold fold, IntervalNode value) {
    super(List.of(), outerNames(plan, value), readsCut(plan, value));
    this.context = context;
    this.inside = Stream.concat(Stream.of(plan.conjuncts), Stream.of(value)).toList();
    this.loop = new FoldLoop(context, plan, fold, value);
    this.outerNames = names().toArray(QuantifiedName[]::new);
    inside.forEach(this::findParameters);
    this.arguments = new long[parameters.size()];
  }

  private static Set<QuantifiedName> outerNames(BindingPlan plan, IntervalNode value) {
    Set<QuantifiedName> names = new LinkedHashSet<>(value.names());
    Stream.of(plan.conjuncts).forEach(conjunct -> names.addAll(conjunct.names()));
    Stream.of(plan.steps).forEach(step -> names.remove(step.name));
    return names;
  }

  /**
   * An aggregate over the history or keys of one process's current state is a function of that
   * state, and may be tabulated like any other. All others are taken to read the cut.
   */
  private static boolean readsCut(BindingPlan plan, IntervalNode value) {
    List<QuantifiedName> outer = List.copyOf(outerNames(plan, value));
    return outer.size() != 1
        || outer.getFirst().kind != QuantifiedName.NameKind.CURRENT_STATE
        || value.readsCut()
        || Stream.of(plan.conjuncts).anyMatch(IntervalNode::readsCut)
        || Stream.of(plan.steps)
            .anyMatch(step -> step.name.kind == QuantifiedName.NameKind.CURRENT_STATE);
  }

  private void findParameters(IntervalNode node) {
    if (Collections.disjoint(node.names(), names())) {
      return;
    }
    if (names().containsAll(node.names()) && !node.readsCut()) {
      parameters.add(node);
    } else if (node instanceof AggregateNode nested) {
      nested.inside.forEach(this::findParameters);
    } else {
      node.operands().forEach(this::findParameters);
      node.namesReadDirectly().stream()
          .filter(names()::contains)
          .forEach(name -> parameters.add(LeafNodes.identity(context, name)));
    }
  }

  @Override
  protected void compute() {
    for (QuantifiedName name : outerNames) {
      if (name.slice != null) {
        loop.assumeNothing();
        set(loop.min, loop.max, SplitHint.NONE);
        return;
      }
    }
    if (version != context.box.version()) {
      version = context.box.version();
      known = null;
      results.clear();
    }
    int place = known != null && evaluateParameters() ? known.find(arguments) : TupleIndex.ABSENT;
    if (place == TupleIndex.ABSENT) {
      fold();
    } else {
      Remembered result = results.get(place);
      set(result.min, result.max, result.hint);
      context.undecidedMembers += result.undecided;
    }
  }

  private void fold() {
    long undecided = context.undecidedMembers;
    long steps = context.steps();
    loop.evaluate();
    set(loop.min, loop.max, loop.split);
    context.undecidedMembers = min == max ? undecided : context.undecidedMembers;
    if (context.steps() - steps >= LEAST_STEPS_REMEMBERED && evaluateParameters()) {
      known = known == null ? new TupleIndex(arguments.length) : known;
      known.add(arguments);
      results.add(new Remembered(min, max, hint, context.undecidedMembers - undecided));
    }
  }

  /** False unless each parameter has a single value. */
  private boolean evaluateParameters() {
    for (int i = 0; i < arguments.length; i++) {
      IntervalNode parameter = parameters.get(i);
      parameter.evaluate();
      arguments[i] = parameter.min;
      if (parameter.min != parameter.max) {
        return false;
      }
    }
    return true;
  }
}
