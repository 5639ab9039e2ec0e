package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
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
import java.util.stream.Stream;

/**
 * The operators that bind a block's names, one step after another. Each conjunct is tested as soon
 * as its names are bound. Subclasses say what becomes of the cases that are left.
 */
abstract class LoopNest {

  private static final int MANY_CHANGES = 32;

  final BlockContext context;
  final EvaluatorCompiler compiler;

  /** Its first column has each row's mask of open conjuncts. */
  final int slot;

  final Block block;
  final List<Conjunct> conjuncts = new ArrayList<>();
  private final Map<JoinFormula, Evaluator> evaluators = new IdentityHashMap<>();

  /** Steps are made from the last to the first. This is the latest one's, if it has just one. */
  private TableJoin followingJoin;

  LoopNest(BlockContext context, JoinPlan plan, Block block) {
    this.context = context;
    this.compiler =
        new EvaluatorCompiler(
            context, it -> it instanceof Aggregate a ? evaluatorOf(a, plan) : null);
    this.slot = context.newSlot();
    List<JoinFormula> formulas = new ArrayList<>(new LinkedHashSet<>(block.neededConjuncts()));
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

  private Evaluator evaluatorOf(Aggregate aggregate, JoinPlan plan) {
    return RankedMembers.of(compiler, aggregate)
        .orElseGet(
            () ->
                RememberedExtreme.around(
                    new AggregateEvaluator(context, plan, aggregate), aggregate, compiler));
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

  /** May drop the cases in which the order of events makes one of the conjuncts false. */
  Sink byOrder(List<Conjunct> tests, Sink next) {
    return next;
  }

  /** Opens all conjuncts in all rows. */
  final RowBatch start(RowBatch batch) {
    Arrays.fill(batch.members(slot), 0, batch.size, Conjunct.mask(conjuncts));
    return batch;
  }

  /** Notes in all rows that these conjuncts are true. */
  final void settle(RowBatch batch, int mask) {
    int[] masks = batch.members(slot);
    for (int row = 0, size = batch.size; row < size; row++) {
      masks[row] &= ~mask;
    }
  }

  /**
   * @param value what else is read of the bindings
   */
  final Sink pipeline(List<Name> order, JoinFormula value, Sink last) {

    List<Conjunct> waiting = new ArrayList<>(conjuncts);
    // That the cut is within a range stops being true if the range is cut, so it is asked last.
    waiting.removeIf(
        it ->
            it.formula()
                .contains(
                    part ->
                        part instanceof Reached(StatePath(Name.States name, _, _))
                            && name.isCurrent()));
    List<Conjunct> initial = takeReady(waiting, order);
    return filter(initial, bind(order, waiting, isOutermost(), value, last));
  }

  /** The first step of all has a single case before it, and so needs no table to join with. */
  private Sink bind(
      List<Name> order, List<Conjunct> waiting, boolean isFirst, JoinFormula value, Sink last) {
    if (order.isEmpty()) {
      return last;
    }
    List<Access> accesses = accesses(order, value);
    List<Conjunct> earlier = takeReady(new ArrayList<>(conjuncts), order);
    List<Name> names = Lists.filter(accesses.getFirst().names(), order::contains);
    List<Name> rest = order.subList(names.size(), order.size());
    List<Conjunct> ready = takeReady(waiting, rest);
    List<TableSpec> specs =
        Lists.map(accesses, it -> TableSpec.of(this, it, ready, rest.isEmpty()));
    Sink next = tests(names, ready, rest.isEmpty(), bind(rest, waiting, false, value, last));
    if (!isFirst) {
      List<JoinFormula> differing =
          isOutermost() && accesses.size() == 1
              ? Disagreements.of(block, accesses.getFirst(), Lists.map(ready, Conjunct::formula))
              : List.of();
      Sink join = join(specs, differing, next);
      // A process has many keys, so the order is worth asking before a case meets them all.
      return accesses.getFirst().proves() ? join : byOrder(earlier, join);
    }
    int settled = specs.getFirst().settled();
    return scan(
        specs.getFirst(), settled == 0 ? next : Sink.of(batch -> settle(batch, settled), next));
  }

  private static List<Conjunct> takeReady(List<Conjunct> waiting, List<Name> unbound) {
    List<Conjunct> ready = new ArrayList<>();
    waiting.removeIf(it -> Collections.disjoint(it.formula().names(), unbound) && ready.add(it));
    return ready;
  }

  /** The tables that between them have each binding of the next name, or two names, once. */
  private List<Access> accesses(List<Name> unbound, JoinFormula value) {
    Name name = unbound.getFirst();
    Optional<Read> pair =
        unbound.size() > 1 ? BindingOrder.pairing(name, unbound.get(1), block) : Optional.empty();
    // An entry that needs no other unbound name leads to far fewer rows than all of a map's pairs.
    Predicate<Read> leadsToName =
        it ->
            it.names().size() > 1
                && it.names().stream().filter(unbound::contains).toList().equals(List.of(name));
    if (pair.isPresent() && BindingOrder.rarestEntry(block, leadsToName).isEmpty()) {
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
        .sorted(Comparator.comparingInt(LoopNest::toleranceOfAbsentKeys))
        .flatMap(JoinFormula::flattened)
        .filter(it -> it instanceof Read read && atKnownKey.test(read))
        .map(Read.class::cast)
        .findFirst()
        .map(it -> List.of(Access.holders(context, it, false), Access.nonHolders(context, it)))
        .orElseGet(() -> List.of(Access.members(context, name, block)));
  }

  private static int toleranceOfAbsentKeys(JoinFormula conjunct) {
    Operator operator = conjunct instanceof JoinFormula.Operation it ? it.operator() : null;
    return operator == Operator.EQUAL ? 0 : operator == Operator.NOT_EQUAL ? 2 : 1;
  }

  /** The operator that gives the rows of a table: those that may meet its own conjuncts. */
  final Sink scan(TableSpec spec, Sink next) {
    List<JoinFormula> single =
        Lists.concat(spec.keys(), erraticReads(spec.access().names().getFirst()));
    return spec.access()
        .scan()
        .apply(refine(spec.access().names(), spec.own(), steady(single, next)));
  }

  /**
   * The variables of a name for events that are compared with other names, and often fall. Bounds
   * on a range of those say little.
   */
  private List<JoinFormula> erraticReads(Name name) {
    if (!(name instanceof Name.States states && states.tense() == Name.Tense.EVENT)) {
      return List.of();
    }
    return block.conjuncts().stream()
        .filter(it -> it.names().size() > 1)
        .flatMap(JoinFormula::flattened)
        .filter(
            it ->
                it instanceof Read read
                    && read.state().equals(StatePath.of(name))
                    && read.table().isVariable()
                    && read.table().oftenFalls())
        .toList();
  }

  private Sink join(List<TableSpec> specs, List<JoinFormula> differing, Sink next) {
    TableJoin joins = null;
    for (TableSpec spec : specs.reversed()) {
      joins = new TableJoin(this, spec, differing, joins, followingJoin, next);
    }
    followingJoin = specs.size() == 1 ? joins : null;
    return steady(Lists.flatMap(specs, it -> it.probes()), joins);
  }

  /** After the last step of an aggregate, its own last operator does all the tests. */
  private Sink tests(List<Name> names, List<Conjunct> ready, boolean isLast, Sink next) {
    Sink sink = next;
    if (isOutermost() || !isLast) {
      List<Conjunct> dear = Lists.filter(ready, it -> it.formula().hasAggregate());
      sink = dear.isEmpty() ? sink : new OptionalFilter(context, newFilter(dear), isLast, sink);
      for (Name name : isOutermost() ? names : List.<Name>of()) {
        sink = Presence.assume(context, name, sink);
      }
      sink = refine(names, Lists.filter(ready, it -> !it.formula().hasAggregate()), sink);
    }
    for (Name name : names) {
      if (name instanceof Name.States it && it.isCurrent()) {
        var cuts = new CaseCuts(context);
        sink = Sink.of(batch -> cuts.narrow(batch, it.number(), null), sink);
      }
    }
    return sink;
  }

  /** Filters, and cuts ranges where a conjunct that is a single read changes its value. */
  private Sink refine(List<Name> names, List<Conjunct> tests, Sink next) {
    List<Conjunct> cutting =
        tests.stream()
            .filter(it -> it.bit() != 0)
            .filter(it -> it.soleRead().filter(read -> canSplit(read.state().name())).isPresent())
            .filter(it -> !wouldCutEachKey(it.soleRead().orElseThrow(), names))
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

  /**
   * Whether a busy variable would cut the ranges of keys that stay for good, which is quadratic.
   */
  private boolean wouldCutEachKey(Read read, List<Name> names) {
    List<Read> entries =
        conjuncts.stream()
            .flatMap(it -> it.soleRead().stream())
            .filter(it -> Lists.any(names, it::isAt) && it.state().equals(read.state()))
            .toList();
    return !read.isEntry()
        && read.table().steps() > MANY_CHANGES * context.run.processes()
        && !entries.isEmpty()
        && Lists.all(entries, it -> 2L * it.table().steps() < 3L * it.table().processes.length);
  }

  /** Cuts ranges, as far as it may, until each of the formulas has a single value in each row. */
  final Sink steady(List<JoinFormula> formulas, Sink next) {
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
