package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.Name;
import java.util.List;
import java.util.function.Consumer;

/**
 * Drops cases before they meet a table that is one bucket of a few long ranges. Once it has let
 * through more pairs than the ranges have states, it cuts a copy of them wherever a compared value
 * changes. A case for which {@link OrderedRows} finds no piece has no match in any range.
 */
final class FinerRows implements Consumer<RowBatch> {
  private static final int MANY_STATES_A_ROW = 8;

  private final LoopNest nest;
  private final TableSpec spec;
  private final int bucketSlot;
  private final int rows;
  private long pairsLeft;

  /** Null until then, and once it does not pay. */
  private OrderedRows pieces;

  private FinerRows(LoopNest nest, TableSpec spec, int bucketSlot, int rows, long states) {
    this.nest = nest;
    this.spec = spec;
    this.bucketSlot = bucketSlot;
    this.rows = rows;
    this.pairsLeft = states;
  }

  /** For any other table, it does nothing. */
  static Consumer<RowBatch> of(
      LoopNest nest, TableSpec spec, CandidateTable table, int bucketSlot) {
    long[] states = {0};
    if (nest.isOutermost()
        && spec.keys().isEmpty()
        && table.names.size() == 1
        && table.names.getFirst() instanceof Name.States name) {
      table.forEachBatch(
          (batch, _) -> {
            for (int row = 0; row < batch.size; row++) {
              states[0] += batch.to(name.number())[row] - batch.from(name.number())[row] + 1;
            }
          });
    }
    return states[0] > (long) MANY_STATES_A_ROW * table.size()
        ? new FinerRows(nest, spec, bucketSlot, table.size(), states[0])
        : _ -> {};
  }

  @Override
  public void accept(RowBatch batch) {
    if (pairsLeft < 0) {
      pairsLeft = Long.MAX_VALUE;
      pieces = cut();
    }
    pairsLeft -= (long) batch.size * rows;
    if (pieces != null) {
      pieces.take(batch);
      pieces = pieces.pays() ? pieces : null;
    }
  }

  private OrderedRows cut() {
    List<Name> names = spec.access().names();
    List<JoinFormula> reads =
        spec.onZones().stream()
            .map(Conjunct::formula)
            .filter(it -> Requirements.isInequality(it) && !names.containsAll(it.names()))
            .flatMap(JoinFormula::flattened)
            .filter(it -> it instanceof JoinFormula.Read && names.containsAll(it.names()))
            .toList();
    var found = new Requirements(nest, spec, Requirements.Ahead.NONE);
    if (reads.isEmpty() || found.cheap.size() < 2) {
      return null;
    }
    var table = new CandidateTable(nest.context, names, nest.slot, new Evaluator[0]);
    nest.scan(spec, nest.steady(reads, table)).push(nest.start(nest.context.unit()));
    return new OrderedRows(nest.context, table, found, bucketSlot, null);
  }
}
