package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.Operator;
import io.cutcheck.query.Relation;
import io.cutcheck.verify.interval.ArithmeticNodes;
import io.cutcheck.verify.interval.BeforeNode;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.KeyRead;
import io.cutcheck.verify.interval.LeafNodes;
import io.cutcheck.verify.interval.LogicNodes;
import io.cutcheck.verify.interval.LogicNodes.AndOrNode;
import io.cutcheck.verify.interval.LogicNodes.ComparisonNode;
import io.cutcheck.verify.interval.MapRead;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SeriesRead;
import io.cutcheck.verify.interval.StateLocator;
import io.cutcheck.verify.interval.ValueTest;
import io.cutcheck.verify.join.DomainBinder.BoundClauses;
import io.cutcheck.verify.join.QuantifierForms.AtLeast;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns expressions of the syntax tree into {@link IntervalNode}s. */
final class NodeCompiler {
  /** Past so many nodes, nothing more is duplicated for the sake of speed. */
  private static final int LARGE = 20_000;

  private static final int STEPS_PER_NODE = 20;

  final DomainBinder domains;
  private final CaseContext context;
  private final ReadCompiler reads;
  private final BlockExpander inner;
  private int nodes;

  NodeCompiler(CaseContext context) {
    this.context = context;
    this.domains = new DomainBinder(context);
    this.reads = new ReadCompiler(context);
    this.inner = new BlockExpander(this, domains, null);
  }

  void noteWork() {
    nodes++;
    context.charge(STEPS_PER_NODE);
  }

  boolean isLarge() {
    return nodes > LARGE;
  }

  boolean isText(Expr expr, NameScope scope) {
    return reads.isText(expr, scope);
  }

  IntervalNode compile(Expr expr, NameScope scope) {
    noteWork();
    if (scope.replacements().containsKey(expr)) {
      return scope.replacements().get(expr).get();
    }
    return switch (expr) {
      case Expr.IntegerLiteral it -> LeafNodes.constant(it.value());
      case Expr.BooleanLiteral it -> LeafNodes.constant(it.value() ? 1 : 0);
      case Expr.StringLiteral it -> LeafNodes.constant(context.run.code(it.value()));
      case Expr.VariableOf it -> reads.variable(domains.locate(it.state(), scope), it.variable());
      case Expr.NameOf it -> reads.processName(domains.locate(it.state(), scope));
      case Expr.StateProperty it ->
          reads.property(domains.locate(it.state(), scope), it.property());
      case Expr.FieldOf it -> reads.field(scope.get(it.message()), it.field());
      case Expr.EnvelopeOf it -> reads.envelope(scope.get(it.message()), it.part());
      case Expr.KeyName it -> new KeyRead(scope.get(it.name()), reads.isText(it, scope));
      case Expr.MapEntry it -> entry(it.map(), it.key(), scope);
      case Expr.MapSize it ->
          new SeriesRead(
              domains.locate(it.map().state(), scope), context.columns.size(it.map().map()), false);
      case Expr.Before it ->
          new BeforeNode(domains.locate(it.earlier(), scope), domains.locate(it.later(), scope));
      case Expr.Ended _ -> LeafNodes.ended(context);
      case Expr.Negate it ->
          ArithmeticNodes.of(
              Operator.SUBTRACT, LeafNodes.constant(0), compile(it.operand(), scope));
      case Expr.Abs it -> ArithmeticNodes.abs(compile(it.operand(), scope));
      case Expr.Arithmetic it ->
          combine(it, scope, parts -> ArithmeticNodes.of(it.operator(), parts[0], parts[1]));
      case Expr.Extreme it ->
          combine(it, scope, parts -> ArithmeticNodes.extreme(it.greatest(), parts));
      case Expr.Conditional it ->
          combine(it, scope, parts -> LogicNodes.choice(parts[0], parts[1], parts[2]));
      case Expr.Aggregate it when it.fold() != Fold.ANY && it.fold() != Fold.ALL -> fold(it, scope);
      case Expr.Aggregate _,
          Expr.Not _,
          Expr.And _,
          Expr.Or _,
          Expr.Comparison _,
          Expr.InList _,
          Expr.HasKey _,
          Expr.SameState _,
          Expr.SameMessage _ ->
          condition(expr, true, scope);
    };
  }

  /** A boolean expression, or its negation. */
  IntervalNode condition(Expr expr, boolean positive, NameScope scope) {
    for (boolean asWritten : new boolean[] {true, false}) {
      AtLeast form = QuantifierForms.atLeast(expr, asWritten);
      if (form != null && form.members() == 1) {
        return exists(inner.some(form, scope), asWritten == positive);
      }
    }
    return switch (expr) {
      case Expr.Not it -> condition(it.operand(), !positive, scope);
      case Expr.And _, Expr.Or _ ->
          new AndOrNode(
              expr instanceof Expr.And == positive,
              List.of(
                  prepared(expr.children().stream().map(it -> condition(it, positive, scope)))));
      case Expr.Comparison it -> comparison(it, positive, scope);
      case Expr.InList it -> inList(it, positive != it.negated(), scope);
      case Expr.HasKey it -> {
        IntervalNode entry = entry(it.map(), it.key(), scope);
        yield signed(
            entry instanceof MapRead read ? read.presence() : entry, positive != it.negated());
      }
      case Expr.SameState it ->
          sameState(
              domains.locate(it.left(), scope),
              domains.locate(it.right(), scope),
              positive != it.negated());
      case Expr.SameMessage it ->
          new ComparisonNode(
              positive != it.negated() ? Relation.EQUAL : Relation.NOT_EQUAL,
              LeafNodes.identity(context, scope.get(it.left())),
              LeafNodes.identity(context, scope.get(it.right())));
      default -> signed(compile(expr, scope), positive);
    };
  }

  private static IntervalNode signed(IntervalNode condition, boolean positive) {
    return positive ? condition : LogicNodes.not(condition);
  }

  private IntervalNode entry(Expr.MapRef map, Expr key, NameScope scope) {
    StateLocator state = domains.locate(map.state(), scope);
    return context
        .columns
        .map(map.map())
        .<IntervalNode>map(
            it -> MapRead.value(state, it, compile(key, scope), reads.isText(key, scope)))
        .orElse(LeafNodes.constant(0));
  }

  /** A key that meets a string is compared as its text. */
  private IntervalNode side(Expr expr, Expr other, NameScope scope) {
    return expr instanceof Expr.KeyName key && reads.isText(other, scope)
        ? new KeyRead(scope.get(key.name()), true)
        : compile(expr, scope);
  }

  private IntervalNode comparison(Expr.Comparison it, boolean positive, NameScope scope) {
    Relation relation = positive ? it.relation() : QuantifierForms.negated(it.relation());
    IntervalNode left = side(it.left(), it.right(), scope);
    IntervalNode right = side(it.right(), it.left(), scope);
    if (isConstant(right)) {
      return LogicNodes.test(left, ValueTest.of(relation, valueOf(right)));
    }
    if (isConstant(left)) {
      return LogicNodes.test(
          right, ValueTest.of(QuantifierForms.mirrored(relation), valueOf(left)));
    }
    IntervalNode[] sides = prepared(Stream.of(left, right));
    return new ComparisonNode(relation, sides[0], sides[1]);
  }

  /** A key may be looked for among both strings and integers, which are tested apart. */
  private IntervalNode inList(Expr.InList it, boolean positive, NameScope scope) {
    List<IntervalNode> tests = new ArrayList<>();
    for (List<Expr> literals :
        it.literals().stream()
            .collect(Collectors.partitioningBy(Expr.StringLiteral.class::isInstance))
            .values()) {
      if (!literals.isEmpty()) {
        ValueTest test =
            ValueTest.among(
                literals.stream().mapToLong(one -> valueOf(compile(one, scope))).toArray());
        tests.add(
            LogicNodes.test(
                side(it.value(), literals.getFirst(), scope), positive ? test : test.negated()));
      }
    }
    return tests.size() == 1 ? tests.getFirst() : new AndOrNode(!positive, tests);
  }

  private static boolean isConstant(IntervalNode node) {
    return node.names().isEmpty() && !node.readsCut();
  }

  private static long valueOf(IntervalNode constant) {
    constant.evaluate();
    return constant.min;
  }

  private IntervalNode sameState(StateLocator left, StateLocator right, boolean same) {
    Relation relation = same ? Relation.EQUAL : Relation.NOT_EQUAL;
    IntervalNode processes = DomainBinder.compareProcesses(relation, left, right);
    if (Stream.of(left, right)
        .allMatch(it -> it.isBare() && it.name.kind == QuantifiedName.NameKind.CURRENT_STATE)) {
      return processes;
    }
    return new ComparisonNode(relation, LeafNodes.place(left), LeafNodes.place(right));
  }

  IntervalNode ascending(QuantifiedName lower, QuantifiedName upper) {
    return lower.kind == QuantifiedName.NameKind.CURRENT_STATE
        ? DomainBinder.compareProcesses(Relation.LESS, domains.state(lower), domains.state(upper))
        : new ComparisonNode(
            Relation.LESS, LeafNodes.identity(context, lower), LeafNodes.identity(context, upper));
  }

  private IntervalNode combine(
      Expr expr, NameScope scope, Function<IntervalNode[], IntervalNode> make) {
    return make.apply(prepared(expr.children().stream().map(child -> compile(child, scope))));
  }

  /** Tabulates each operand that is about one state, unless their parent is too and will be. */
  private IntervalNode[] prepared(Stream<IntervalNode> operands) {
    IntervalNode[] all = operands.toArray(IntervalNode[]::new);
    boolean oneOwner =
        Stream.of(all).noneMatch(IntervalNode::readsCut)
            && Stream.of(all).flatMap(it -> it.names().stream()).distinct().count() <= 1;
    return oneOwner ? all : Stream.of(all).map(this::tabulated).toArray(IntervalNode[]::new);
  }

  private IntervalNode tabulated(IntervalNode node) {
    return node.owner() != null && node.owner().isState() && variableParts(node) > 1
        ? SeriesRead.tabulating(context, node, false)
        : node;
  }

  private static int variableParts(IntervalNode node) {
    int inside = node.operands().stream().mapToInt(NodeCompiler::variableParts).sum();
    return inside == 0 && !isConstant(node) ? 1 : inside;
  }

  private IntervalNode exists(List<ExistentialBlock> blocks, boolean positive) {
    List<IntervalNode> parts = new ArrayList<>();
    for (ExistentialBlock block : blocks) {
      List<IntervalNode> conjuncts = block.compile();
      QuantifiedName name = block.names().getFirst();
      if (!positive
          && block.declared().size() == 1
          && name.kind == QuantifiedName.NameKind.CURRENT_STATE
          && conjuncts.stream().allMatch(it -> it.owner() == name)) {
        IntervalNode none = LogicNodes.not(BindingPlan.allOf(conjuncts));
        parts.add(new EveryProcessNode(context, name, BindingPlan.tabulated(context, none)));
      } else {
        var plan = new BindingPlan(context, block.names(), conjuncts, false, false);
        parts.add(
            signed(new AggregateNode(context, plan, Fold.ANY, LeafNodes.constant(1)), positive));
      }
    }
    return parts.size() == 1 ? parts.getFirst() : new AndOrNode(!positive, parts);
  }

  private IntervalNode fold(Expr.Aggregate aggregate, NameScope scope) {
    BoundClauses bound = domains.bind(aggregate, scope);
    Expr body = aggregate.body();
    ExistentialBlock conditions = ExistentialBlock.TRUE;
    if (aggregate.fold() == Fold.COUNT) {
      conditions = flattened(body, bound.scope());
      body = new Expr.IntegerLiteral(1, body.span());
    } else if (aggregate.fold() == Fold.SUM
        && body
            instanceof
            Expr.Conditional(Expr condition, Expr then, Expr.IntegerLiteral(long otherwise, _), _)
        && otherwise == 0) {
      conditions = flattened(condition, bound.scope());
      body = then;
    }
    IntervalNode value = tabulated(compile(body, bound.scope()));
    // A member without the key adds nothing, so only the key's holders need be visited.
    if (body instanceof Expr.MapEntry entry
        && value instanceof MapRead read
        && !read.key.readsCut()
        && !(entry.key() instanceof Expr.KeyName
            && bound.block().names().contains(read.key.owner()))
        && (aggregate.fold() == Fold.SUM
            || aggregate.fold() == Fold.MAX && read.isNeverNegative())) {
      Expr present = new Expr.HasKey(entry.map(), entry.key(), false, entry.span());
      conditions = conditions.and(flattened(present, bound.scope()));
    }
    return new AggregateNode(context, plan(bound, conditions), aggregate.fold(), value);
  }

  /** The plan that visits each selected member which also meets the conditions, once. */
  BindingPlan plan(BoundClauses bound, ExistentialBlock conditions) {
    ExistentialBlock block = bound.block();
    for (DomainBinder.ScopedFilter filter : bound.filters()) {
      block = block.and(flattened(filter.condition(), filter.scope()));
    }
    return new BindingPlan(context, block.names(), block.and(conditions).compile(), false, false);
  }

  /** A condition's conjuncts, with no quantifier pulled out. */
  ExistentialBlock flattened(Expr condition, NameScope scope) {
    return flattened(condition, true, scope);
  }

  ExistentialBlock flattened(Expr condition, boolean positive, NameScope scope) {
    if (condition instanceof Expr.Not not) {
      return flattened(not.operand(), !positive, scope);
    }
    if (positive ? condition instanceof Expr.And : condition instanceof Expr.Or) {
      return condition.children().stream()
          .map(operand -> flattened(operand, positive, scope))
          .reduce(ExistentialBlock.TRUE, ExistentialBlock::and);
    }
    ExistentialBlock block = ExistentialBlock.TRUE;
    if (positive && condition instanceof Expr.Or or && !isLarge()) {
      for (Expr factor : RepeatedConditions.commonFactors(or)) {
        block = block.and(flattened(factor, scope));
      }
    }
    return block.and(ExistentialBlock.of(() -> condition(condition, positive, scope)));
  }
}
