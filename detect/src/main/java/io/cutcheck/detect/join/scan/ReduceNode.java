package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.Split;
import io.cutcheck.detect.join.interval.Splits;
import io.cutcheck.detect.range.Saturating;
import io.cutcheck.query.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * An aggregate inside a condition. Its members come from a pipeline like the join's own, in which
 * each remembers the row that it belongs to. They assume nothing about the cut: each counts surely,
 * perhaps or not at all.
 */
final class ReduceNode extends Node implements Nest {
  /** With more members than this to a row, it pays to look for rows that have the same. */
  private static final int MANY_MEMBERS = 16;

  private final Scalar.Reduction reduction;
  private final List<Node> arguments;
  private final int parentSlot;
  private final int[] ownRanges;
  private final Filter conditions;
  private final Node body;
  private final Halving halving;
  private final Stage pipeline;
  private final boolean hasManyMembers;
  private final Optional<Scalar.Reduce> overWholeZones;
  private final ReductionBounds totals;

  /** To propose splits, it goes through the members of the undecided rows again. */
  private boolean proposing;

  /** The batch that the intervals are of, if they may be used again. */
  private Batch evaluated;

  private final Batch undecided = new Batch();
  private final Batch openMembers = new Batch();
  private final int[] otherRows = new int[Batch.CAPACITY];
  private final int[] openRows = new int[Batch.CAPACITY];
  private final Splits ofMembers = new Splits();
  private final Splits ofRows = new Splits();

  private ReduceNode(Scalar.Reduce reduce, Scope outer) {
    super(false);
    Scope scope = outer.inner(reduce.names());
    this.arguments = outer.compile(AggregateCache.argumentsOf(reduce, false));
    this.reduction = reduce.reduction();
    this.parentSlot = scope.context.newSlots(1);
    this.totals = new ReductionBounds(reduction);
    this.ownRanges =
        reduce.names().stream()
            .filter(name -> name.sort() == BoundName.Sort.PAST_STATE)
            .mapToInt(scope::slotOf)
            .toArray();
    List<Scalar> needed =
        reduction == Scalar.Reduction.SUM ? reduce.operands() : reduce.conditions();
    Pipeline loops = new Pipeline(scope, reduce.names(), reduce.conditions(), needed);
    List<Node> membership =
        Lists.flatMap(
            reduce.names(), name -> scope.membership(name, reduction == Scalar.Reduction.SUM));
    this.conditions = new Filter(scope, loops.remainingConditions(), membership);
    this.body = scope.compile(reduce.body());
    this.halving =
        new Halving(
            scope,
            new Halving.Goal(_ -> {}, conditions, true, List.of(body), Halving.PARTS),
            this::fold);
    if (reduction == Scalar.Reduction.MIN || reduction == Scalar.Reduction.MAX) {
      halving.dropWhere(this::outdone);
    }
    this.pipeline = loops.asAggregate(this, ownRanges.length == 0 ? halving::pushWhole : halving);
    this.overWholeZones =
        Optional.of(reduce)
            .filter(_ -> loops.isDecidedByZones())
            .filter(
                it ->
                    it.body() instanceof Scalar.Literal
                        || Scalars.readsOnly(it.body(), it.names().getFirst()));
    this.hasManyMembers = loops.expectedTuples() > MANY_MEMBERS;
  }

  /**
   * An aggregate that reads no outer name is evaluated here, in case it is the same at all cuts.
   */
  static Node of(Scalar.Reduce reduce, Scope outer) {
    Map<Scalar, Long> constants = outer.context.constants;
    if (!constants.containsKey(reduce)) {
      Scalar.Reduce needed = reduce.withoutIdleProcesses();
      if (SortedAggregate.of(needed, outer).orElse(null) instanceof Node sorted) {
        return sorted;
      }
      ReduceNode node = new ReduceNode(needed, outer);
      if (!Scalars.freeNames(reduce).isEmpty()) {
        return node.hasManyMembers && outer.context.bounds.isSingleCut()
            ? new AggregateCache(node, reduce, outer)
            : node;
      }
      Batch anyCut = new Batch();
      anyCut.setSize(1);
      node.evaluate(anyCut);
      if (node.low[0] != node.high[0]) {
        return node;
      }
      constants.put(reduce, node.low[0]);
    }
    return Node.fixed(constants.get(reduce), constants.get(reduce));
  }

  @Override
  public void evaluate(Batch batch) {
    run(batch);
    for (int row = 0; row < batch.size(); row++) {
      totals.writeTo(row, this);
    }
    evaluated = batch;
  }

  /** Each row still has the number that it had then. */
  @Override
  public void reevaluate(Batch batch) {
    if (batch == evaluated) {
      int[] numbers = batch.column(parentSlot);
      for (int row = 0; row < batch.size(); row++) {
        low[row] = low[numbers[row]];
        high[row] = high[numbers[row]];
      }
    } else {
      evaluate(batch);
    }
    evaluated = null;
  }

  /** A range of an outer name comes first, and the members need not be asked for that. */
  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    ofRows.reset(splits.level());
    for (Node argument : arguments) {
      if (!argument.isExact()) {
        argument.evaluate(batch);
        argument.proposeSplits(batch, rows, count, ofRows);
      }
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      if (ofRows.of(rows[i]) instanceof Split split && split.slot() != Split.OF_CUT) {
        splits.propose(rows[i], split);
      } else {
        otherRows[left++] = rows[i];
      }
    }
    if (left > 0) {
      proposeByMembers(batch, otherRows, left, splits);
    }
  }

  private void proposeByMembers(Batch batch, int[] rows, int count, Splits splits) {
    undecided.copy(batch, rows, count);
    ofRows.reset(splits.level());
    proposing = true;
    run(undecided);
    proposing = false;
    for (int i = 0; i < count; i++) {
      splits.propose(rows[i], ofRows.of(i));
    }
  }

  private void run(Batch batch) {
    System.arraycopy(Batch.ALL_ROWS, 0, batch.column(parentSlot), 0, batch.size());
    totals.clear(batch.size());
    pipeline.push(batch);
  }

  private void fold(Batch members, int[] rows, int count) {

    int[] parents = members.column(parentSlot);
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long copies = 1;
      for (int range : ownRanges) {
        int states = members.column(range + 2)[row] - members.column(range + 1)[row] + 1;
        copies = Saturating.product(copies, states);
      }
      totals.add(parents[row], conditions.sure[row] != 0, body.low[row], body.high[row], copies);
    }
    if (proposing) {
      proposeFor(members, rows, count);
    }
  }

  /**
   * Whether no state of a range that has just been tested can be more extreme than a sure member.
   * The ranges of the batch that are sure count as such, so of a value that only rises just the
   * last is split.
   */
  private IntPredicate outdone(Batch members) {
    int[] parents = members.column(parentSlot);
    boolean greatest = reduction == Scalar.Reduction.MAX;
    for (int row = 0; row < members.size(); row++) {
      if (conditions.sure[row] != 0) {
        long certain = greatest ? body.low[row] : body.high[row];
        totals.add(parents[row], true, certain, certain, 1);
      }
    }
    return row -> totals.ignores(parents[row], body.low[row], body.high[row]);
  }

  private void proposeFor(Batch members, int[] rows, int count) {
    int open = 0;
    for (int i = 0; i < count; i++) {
      openRows[open] = rows[i];
      open += halving.isDecided(rows[i]) ? 0 : 1;
    }
    if (open > 0) {
      openMembers.copy(members, openRows, open);
      ofMembers.reset(ofRows.level());
      halving.proposeSplits(openMembers, ofMembers);
      passProposalsUp(openMembers, Batch.ALL_ROWS, open);
    }
  }

  private void passProposalsUp(Batch members, int[] rows, int count) {
    int[] parents = members.column(parentSlot);
    for (int i = 0; i < count; i++) {
      ofRows.propose(parents[rows[i]], ofMembers.of(rows[i]));
    }
  }

  @Override
  public void giveUp(Batch batch, int[] rows, int count, List<Node> keys) {
    for (int i = 0; i < count; i++) {
      totals.addUnknown(batch.column(parentSlot)[rows[i]]);
    }
    if (proposing) {
      ofMembers.reset(ofRows.level());
      keys.forEach(key -> key.proposeSplits(batch, rows, count, ofMembers));
      passProposalsUp(batch, rows, count);
    }
  }

  @Override
  public boolean stopsEarly() {
    return reduction == Scalar.Reduction.EXISTS;
  }

  @Override
  public boolean isSettled(Batch batch, int row) {
    return stopsEarly() && totals.hasSureMember(batch.column(parentSlot)[row]);
  }

  @Override
  public Optional<Scalar.Reduce> overWholeZones() {
    return overWholeZones;
  }

  @Override
  public void addZone(Batch batch, int row, long total) {
    totals.add(batch.column(parentSlot)[row], true, total, total, 1);
  }

  @Override
  public boolean needsSureMember(Batch batch, int row) {
    return stopsEarly() && totals.mayHaveMember(batch.column(parentSlot)[row]);
  }
}
