package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A hash join of cases with the table of an {@link Access}. A case first meets the summary of its
 * whole bucket, then those of ever smaller zones, and is paired only with the rows of the zones in
 * which no conjunct is surely false.
 */
final class TableJoin implements Sink {
  /** With no more rows than this in any bucket, summaries would only repeat them. */
  private static final int UNSUMMARISED = 2;

  /** The rows are put in order once cases have met each of them more often than this. */
  private static final int FEW_MEETINGS = 2;

  /** Pairing the rows of such buckets costs no more than putting them in order. */
  private static final int SMALL_BUCKET = 4;

  private final LoopNest nest;
  private final BlockContext context;
  private final TableSpec spec;
  private final Sink next;
  private final int zoneSlot;
  private final int[] kept;
  private final Evaluator[] probes;
  private final Map<JoinFormula, Summary> hulls = new HashMap<>();

  /** Its {@link Disagreements}. */
  private final List<JoinFormula> differing;

  /** The join with the table that has the rest of the name's bindings, or null. */
  private final TableJoin other;

  /** The next step's join, if {@link TableSpec#testsAhead} has any tests for it; or null. */
  private final TableJoin ahead;

  private Consumer<RowBatch> byPartners;
  private RowBatch copy;

  /** By depth in the tree of zones, the operator that goes on to their parts. */
  private final List<Sink> toParts = new ArrayList<>();

  private CandidateTable table;
  private ZoneTree tree;
  private int settled;
  private Consumer<RowBatch> byValues;
  private Consumer<RowBatch> byOrder;
  private Consumer<RowBatch> byNest;
  private Consumer<RowBatch> byPieces;
  private Sink binding;
  private Sink toRows;

  /** Null until the rows have been met often, and where it does not pay. */
  private OrderedRows ordered;

  private boolean hasTriedOrdering;
  private long rowsMet;

  /** Ends an outermost nest, once it is known that no case can pass one of its joins. */
  static final class NoMatches extends RuntimeException {
    NoMatches() {
      super(null, null, false, false);
    }
  }

  TableJoin(
      LoopNest nest,
      TableSpec spec,
      List<JoinFormula> differing,
      TableJoin other,
      TableJoin following,
      Sink next) {
    this.ahead = following == null || spec.testsAhead(following.spec).isEmpty() ? null : following;
    this.differing = differing;
    this.other = other;
    this.nest = nest;
    this.context = nest.context;
    this.spec = spec;
    this.next = next;
    this.zoneSlot = context.newSlot();
    this.kept = new int[context.sizes.batch()];
    this.probes = spec.probes().stream().map(nest.compiler::compile).toArray(Evaluator[]::new);
  }

  @Override
  public void push(RowBatch batch) {
    if (table == null) {
      build();
    }
    for (Evaluator probe : probes) {
      probe.evaluate(batch);
    }
    if (dropVaryingKeys(batch)) {
      push(batch);
      return;
    }
    context.charge(4L * batch.size);
    int[] buckets = batch.members(zoneSlot);
    table.index.find(probes, batch.size, false, buckets);
    if (other != null) {
      copy = copy == null ? context.newBatch() : copy;
      copy.copy(batch);
    }
    int count = 0;

    for (int row = 0; row < batch.size; row++) {
      kept[count] = row;
      count += buckets[row] == BucketIndex.ABSENT ? 0 : 1;
    }
    batch.keep(kept, count);
    nest.settle(batch, settled);
    descend(batch, 0);
    if (other != null && copy.size > 0) {
      other.push(copy);
    }
  }

  private boolean dropVaryingKeys(RowBatch batch) {
    int size = batch.size;
    for (Evaluator probe : probes) {
      if (!probe.isExact(size)) {
        int count = 0;
        for (int row = 0; row < size; row++) {
          if (probe.low[row] == probe.high[row]) {
            kept[count++] = row;
          } else {
            nest.keyVaries(batch, row, probe.hints[row]);
          }
        }
        batch.keep(kept, count);
        return true;
      }
    }
    return false;
  }

  private void build() {
    Evaluator[] keys = spec.keys().stream().map(nest.compiler::compile).toArray(Evaluator[]::new);
    table = new CandidateTable(context, spec.access().names(), nest.slot, keys);
    nest.scan(spec, ahead == null ? table : nest.steady(ahead.spec.probes(), table))
        .push(nest.start(context.unit()));
    tree = new ZoneTree(context, table);
    if (Lists.any(differing, it -> hull(it).isExactInEachZone())
        || tree.largestBucket > SMALL_BUCKET
            && Lists.any(
                differing,
                it -> Handovers.keepOneValue(context, table, nest.compiler.compile(it)))) {
      throw new NoMatches();
    }
    settled = spec.settled() | Conjunct.mask(spec.own()) & ~table.open;
    Map<Boolean, List<Conjunct>> tests =
        spec.onZones().stream().collect(Collectors.partitioningBy(Conjunct::needsOrder));
    EvaluatorCompiler zones = new EvaluatorCompiler(context, this::onZone);
    byValues = new ConjunctFilter(context, nest.slot, tests.get(false), zones::compile);
    byOrder = new ConjunctFilter(context, nest.slot, tests.get(true), zones::compile);
    byNest = nest.zonePruner(spec, zones, this::summary);
    byPieces = FinerRows.of(nest, spec, table, zoneSlot);
    var restriction = List.of(new Conjunct(spec.access().restriction(), 0));
    Sink restricted =
        spec.access().restriction().equals(Constant.TRUE) ? next : nest.filter(restriction, next);
    binding = Sink.of(batch -> table.bind(batch, batch.members(zoneSlot)), restricted);
    // Buckets of one row each are numbered as the rows are.
    toRows = tree.largestBucket == 1 ? binding : opener(true, binding);
  }

  /** What is read of the table alone comes from a summary. What mixes it in may be anything. */
  private Evaluator onZone(JoinFormula formula) {
    Set<Name> names = formula.names();
    if (formula instanceof Aggregate it) {
      return it.fold() == Fold.ANY
          ? Evaluator.between(context, 0, 1)
          : Evaluator.between(context, Long.MIN_VALUE, Long.MAX_VALUE);
    }
    if (Collections.disjoint(names, table.names)) {
      return null;
    }
    if (table.names.containsAll(names) && !formula.readsCut()) {
      return hull(formula);
    }
    return formula instanceof Read it && table.names.contains(it.state().name())
        ? Evaluator.between(context, it.table().least, it.table().greatest)
        : null;
  }

  private Summary hull(JoinFormula formula) {
    return hulls.computeIfAbsent(formula, _ -> summary(formula, Summary.Rollup.HULL));
  }

  private Summary summary(JoinFormula formula, Summary.Rollup rollup) {
    return new Summary(
        context, () -> nest.compiler.compile(formula), rollup, table, tree, zoneSlot);
  }

  /** Drops the zones in which no row has a partner that could pass the next step's tests. */
  private Consumer<RowBatch> partnerFilter() {
    if (!knowsPartners()) {
      return _ -> {};
    }
    var zones = new EvaluatorCompiler(context, this::onZoneWithPartners);
    return new ConjunctFilter(context, nest.slot, spec.testsAhead(ahead.spec), zones::compile);
  }

  /** Whether each row leads to just one bucket of the next step, or to none. */
  private boolean knowsPartners() {
    if (ahead.table == null) {
      ahead.build();
    }
    boolean[] isExact = {true};
    table.forEachBatch(
        (rows, _) -> {
          for (Evaluator probe : ahead.probes) {
            probe.evaluate(rows);
            isExact[0] &= probe.isExact(rows.size);
          }
        });
    return isExact[0] && ahead.table.size() > 0;
  }

  private Evaluator ofPartners(JoinFormula formula) {
    return new PartnerBounds(
        context, ahead.probes, ahead.table.index, ahead.zoneSlot, ahead.hull(formula));
  }

  private Evaluator onZoneWithPartners(JoinFormula formula) {
    Set<Name> names = formula.names();
    if (Collections.disjoint(names, ahead.table.names)) {
      return onZone(formula);
    }
    if (ahead.table.names.containsAll(names)) {
      Supplier<Evaluator> ofRows = () -> ofPartners(formula);
      return hulls.computeIfAbsent(
          formula, _ -> new Summary(context, ofRows, Summary.Rollup.HULL, table, tree, zoneSlot));
    }
    return formula instanceof Read it
        ? Evaluator.between(context, it.table().least, it.table().greatest)
        : null;
  }

  private void descend(RowBatch batch, int depth) {
    if (batch.size > 0 && tree.largestBucket > UNSUMMARISED) {
      byValues.accept(batch);
      if (tree.isRefined()) {
        boolean wasOrdered = batch.ordered;
        batch.ordered = wasOrdered || nest.isOutermost();
        byOrder.accept(batch);
        batch.ordered = wasOrdered;
        if (ahead != null) {
          byPartners = byPartners == null ? partnerFilter() : byPartners;
          byPartners.accept(batch);
        }
      }
      byNest.accept(batch);
      if (depth == 0) {
        byPieces.accept(batch);
        byRequirements(batch);
      }
    }
    if (batch.size > 0) {
      tree.expect(batch.members(zoneSlot), batch.size);
      toRows.push(batch);
      if (tree.isRefined()) {
        if (depth == toParts.size()) {
          toParts.add(opener(false, parts -> descend(parts, depth + 1)));
        }
        toParts.get(depth).push(batch);
      }
    }
  }

  /**
   * Takes out the cases that {@link OrderedRows} can pair. For one requirement a summary does as
   * much.
   */
  private void byRequirements(RowBatch batch) {
    if (!hasTriedOrdering) {
      int[] buckets = batch.members(zoneSlot);
      for (int row = 0; row < batch.size; row++) {
        rowsMet += tree.end(buckets[row]) - tree.first(buckets[row]) - 1;
      }
      if (rowsMet > (long) FEW_MEETINGS * table.size()) {
        hasTriedOrdering = true;
        var found =
            new Requirements(
                nest,
                spec,
                ahead != null && knowsPartners()
                    ? new Requirements.Ahead(
                        ahead.table.names, spec.testsAhead(ahead.spec), this::ofPartners)
                    : Requirements.Ahead.NONE);
        ordered =
            found.cheap.size() + found.dear.size() < 2
                ? null
                : new OrderedRows(context, table, found, zoneSlot, binding);
      }
    }
    if (ordered != null) {
      ordered.take(batch);
      ordered = ordered.pays() ? ordered : null;
    }
  }

  /** The operator that pairs each case with the rows of its leaf, or else the parts of its zone. */
  private Sink opener(boolean leaves, Sink then) {
    var buffer = new RowBuffer(context, zoneSlot, false, then);
    return buffer.filledBy(
        batch -> {
          int[] zones = batch.members(zoneSlot);
          int[] rows = tree.order();
          for (int row = 0; row < batch.size; row++) {
            if (tree.isLeaf(zones[row]) == leaves) {
              for (int at = tree.first(zones[row]), end = tree.end(zones[row]); at < end; at++) {
                buffer.add(row, leaves ? rows[at] : at);
              }
            }
          }
        });
  }
}
