package io.cutcheck.verify.join;

import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.CaseCuts;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The operators that bind a block's names, one step after another. Each conjunct is tested as soon
 * as its names are bound. Subclasses say what becomes of the cases that are left.
 */
abstract class LoopNest {
  final BlockContext context;
  final EvaluatorCompiler compiler;

  /** Its first column has each row's mask of open conjuncts. */
  final int slot;

  final Block block;
  final List<Conjunct> conjuncts = new ArrayList<>();
  private final Map<JoinFormula, Evaluator> evaluators = new IdentityHashMap<>();

  LoopNest(BlockContext context, JoinPlan plan, Block block) {
    this.context = context;
    this.compiler =
        new EvaluatorCompiler(
            context,
            it -> it instanceof Aggregate a ? new AggregateEvaluator(context, plan, a) : null);
    this.slot = context.newSlot();
    List<JoinFormula> formulas = new ArrayList<>(new LinkedHashSet<>(block.conjuncts()));
    formulas.sort(Comparator.comparingInt(LoopNest::expense));
    if (formulas.size() > Integer.SIZE) {
      List<JoinFormula> surplus = formulas.subList(Integer.SIZE - 1, formulas.size());
      JoinFormula merged = JoinFormula.junction(Operator.AND, surplus);
      surplus.clear();
      formulas.add(merged);
    }
    formulas.forEach(formula -> conjuncts.add(new Conjunct(formula, 1 << conjuncts.size())));
    this.block = new Block(block.names(), formulas);
  }

  private static int expense(JoinFormula conjunct) {
    return conjunct.hasAggregate() ? 2 : new Conjunct(conjunct, 0).needsOrder() ? 1 : 0;
  }

  /** Whether its names' being in the cut is assumed, and not asked. */
  abstract boolean isOutermost();

  /** Whether a row may be divided by the name's states. */
  abstract boolean canSplit(Name name);

  /** Accounts for a row whose candidates can't be looked up, since its key has several values. */
  abstract void keyVaries(RowBatch batch, int row, long hint);

  /** Drops the rows whose zone needs no closer look, for reasons other than the conjuncts. */
  abstract Consumer<RowBatch> zonePruner(
      TableSpec spec,
      EvaluatorCompiler zones,
      BiFunction<JoinFormula, Summary.Rollup, Evaluator> rollups);

  /** Opens all conjuncts in all rows. */
  final RowBatch start(RowBatch batch) {
    Arrays.fill(batch.members(slot), 0, batch.size, Conjunct.mask(conjuncts));
    return batch;
  }

  /**
   * @param value what else is read of the bindings
   */
  final Sink pipeline(List<Name> order, JoinFormula value, Sink last) {
    List<Name> unbound = new ArrayList<>(order);
    List<Conjunct> waiting = new ArrayList<>(conjuncts);
    // That the cut is within a range stops being true if the range is cut, so it is asked last.
    waiting.removeIf(
        it ->
            it.formula()
                .contains(
                    part ->
                        part instanceof Reached(StatePath(Name.States name, _, _))
                            && name.isCurrent()));
    List<UnaryOperator<Sink>> stages = new ArrayList<>();
    List<Conjunct> initial = takeReady(waiting, unbound);
    stages.add(next -> filter(initial, next));
    while (!unbound.isEmpty()) {
      boolean isScan = isOutermost() && unbound.size() == order.size();
      List<Access> accesses = accesses(unbound, value);
      List<Name> names = accesses.getFirst().names().stream().filter(unbound::contains).toList();
      unbound.removeAll(names);
      List<Conjunct> ready = takeReady(waiting, unbound);
      List<TableSpec> specs =
          accesses.stream().map(it -> TableSpec.of(this, it, ready, unbound.isEmpty())).toList();
      stages.add(
          next -> isScan && isPlain(specs) ? scan(specs.getFirst(), next) : join(specs, next));
      addTests(names, ready, unbound.isEmpty(), stages);
    }
    return Sink.chain(stages, last);
  }

  private static boolean isPlain(List<TableSpec> specs) {
    return specs.size() == 1 && specs.getFirst().keys().isEmpty();
  }

  private static List<Conjunct> takeReady(List<Conjunct> waiting, List<Name> unbound) {
    Predicate<Conjunct> isReady = it -> Collections.disjoint(it.formula().names(), unbound);
    List<Conjunct> ready = waiting.stream().filter(isReady).toList();
    waiting.removeIf(isReady);
    return ready;
  }

  /** The tables that between them have each binding of the next name, or two names, once. */
  private List<Access> accesses(List<Name> unbound, JoinFormula value) {
    Name name = unbound.getFirst();
    Optional<Read> pair =
        unbound.size() > 1 ? BindingOrder.pairing(name, unbound.get(1), block) : Optional.empty();
    if (pair.isPresent()) {
      Name key = name instanceof Name.Keys ? name : unbound.get(1);
      return List.of(Access.entries(context, pair.get(), key, canSplit(pair.get().state().name())));
    }
    if (!(name instanceof Name.States)) {
      Predicate<Read> hasKey = it -> it.isAt(name) && !unbound.contains(it.state().name());
      return List.of(
          BindingOrder.rarestEntry(block, hasKey)
              .map(entry -> Access.keysOf(context, entry, name))
              .orElseGet(() -> Access.members(context, name, block)));
    }
    Predicate<Read> atKnownKey =
        it ->
            it.isEntry()
                && it.state().name().equals(name)
                && Collections.disjoint(it.key().names(), unbound)
                && !it.key().names().isEmpty()
                && !it.key().contains(part -> part instanceof Aggregate || part instanceof Before);
    Optional<Read> needed = BindingOrder.rarestEntry(block, atKnownKey);
    if (needed.isPresent()) {
      return List.of(Access.holders(context, needed.get(), canSplit(name)));
    }
    return Stream.concat(block.conjuncts().stream(), Stream.of(value))
        .filter(it -> !it.hasAggregate())
        .flatMap(JoinFormula::flattened)
        .filter(it -> it instanceof Read read && atKnownKey.test(read))
        .map(Read.class::cast)
        .findFirst()
        .map(it -> List.of(Access.holders(context, it, false), Access.nonHolders(context, it)))
        .orElseGet(() -> List.of(Access.members(context, name, block)));
  }

  /** The operator that gives the rows of a table: those that may meet its own conjuncts. */
  final Sink scan(TableSpec spec, Sink next) {
    return spec.access().scan().apply(refine(spec.own(), steady(spec.keys(), next)));
  }

  /** The first join removes the rows whose key varies, which are then accounted for. */
  private Sink join(List<TableSpec> specs, Sink next) {
    Sink joins = _ -> {};
    for (TableSpec spec : specs.reversed()) {
      joins = Sink.of(new TableJoin(this, spec, next)::push, joins);
    }
    return steady(specs.stream().flatMap(it -> it.probes().stream()).toList(), joins);
  }

  /** After the last step of an aggregate, its own last operator does all the tests. */
  private void addTests(
      List<Name> names, List<Conjunct> ready, boolean isLast, List<UnaryOperator<Sink>> stages) {
    for (Name name : names) {
      if (name instanceof Name.States it && it.isCurrent()) {
        var cuts = new CaseCuts(context);
        stages.add(next -> Sink.of(batch -> cuts.narrow(batch, it.number()), next));
      }
    }
    if (isOutermost() || !isLast) {
      Map<Boolean, List<Conjunct>> byCost =
          ready.stream().collect(Collectors.partitioningBy(it -> it.formula().hasAggregate()));
      stages.add(next -> refine(byCost.get(false), next));
      if (isOutermost()) {
        names.forEach(name -> stages.add(next -> Presence.assume(context, name, next)));
      }
      stages.add(next -> filter(byCost.get(true), next));
    }
  }

  /** Filters, and cuts ranges where a conjunct that is a single read changes its value. */
  private Sink refine(List<Conjunct> tests, Sink next) {
    List<Conjunct> cutting =
        tests.stream()
            .filter(it -> it.bit() != 0)
            .filter(it -> it.soleRead().filter(read -> canSplit(read.state().name())).isPresent())
            // A key's entry changes least, and so leaves the others less to cut.
            .sorted(Comparator.comparing(it -> !it.soleRead().orElseThrow().isEntry()))
            .toList();
    Sink sink = next;
    for (Conjunct conjunct : cutting.reversed()) {
      Sink skipping = sink;
      boolean isLast = conjunct == cutting.getLast();
      Sink splitting =
          RangeSplitter.at(
              conjunct.soleRead().orElseThrow(),
              compiler,
              filter(isLast ? tests : List.of(conjunct), sink));
      sink =
          batch -> {
            boolean isOpen = (ConjunctFilter.open(batch, slot) & conjunct.bit()) != 0;
            (isOpen ? splitting : skipping).push(batch);
          };
    }
    return filter(tests, sink);
  }

  /** Cuts ranges, as far as it may, until each of the formulas has a single value in each row. */
  private Sink steady(List<JoinFormula> formulas, Sink next) {
    Sink sink = next;
    for (Read read :
        formulas.stream()
            .flatMap(it -> RangeSplitter.readsIn(it, context).stream())
            .distinct()
            .toList()
            .reversed()) {
      var name = (Name.States) read.state().name();
      boolean cuts = canSplit(name) && !read.table().isSteadyOn(name.processes());
      sink = cuts ? RangeSplitter.at(read, compiler, sink) : sink;
    }
    return sink;
  }

  final Sink filter(List<Conjunct> tests, Sink next) {
    return tests.isEmpty() ? next : Sink.of(newFilter(tests), next);
  }

  /** Filters may share evaluators, since each is done with them before it passes a batch on. */
  final ConjunctFilter newFilter(List<Conjunct> tests) {
    return new ConjunctFilter(
        context, slot, tests, formula -> evaluators.computeIfAbsent(formula, compiler::compile));
  }
}
