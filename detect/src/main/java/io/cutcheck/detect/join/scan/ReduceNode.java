package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.OperatorNodes;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.SplitCandidates;
import java.util.ArrayList;
import java.util.List;

/**
 * An aggregate inside a condition. Its members come from a pipeline with the same indexes as the
 * join's, but assume nothing about the cut: each counts surely, perhaps or not at all.
 */
final class ReduceNode extends ScalarNode {
  private final Scalar.Reduction reduction;
  private final int level;
  private final StepAccount steps;
  private final ScalarNode condition;
  private final ScalarNode body;
  private final int memberCost;
  private final NameCursor[] ownRanges;
  private final CaseSplitter splitter;
  private final SplitCandidates ofMember;
  private final SplitCandidates ofAll;
  private final Stage addMember = this::addMember;
  private final Stage pipeline;
  private final ReductionBounds total;

  private ReduceNode(Scalar.Reduce reduce, ScalarCompiler scope) {
    this.reduction = reduce.reduction();
    this.level = scope.level();
    this.steps = scope.context().steps();
    this.total = new ReductionBounds(reduction);
    this.splitter = new CaseSplitter(scope);
    this.ofMember = new SplitCandidates(level);
    this.ofAll = new SplitCandidates(level);
    List<Scalar> needed =
        reduction == Scalar.Reduction.SUM ? reduce.operands() : reduce.conditions();
    PipelineBuilder builder =
        new PipelineBuilder(
            scope, reduce.names(), reduce.conditions(), needed, this::giveUpOnMembers);
    List<ScalarNode> tests = new ArrayList<>();
    reduce.names().forEach(name -> tests.addAll(scope.membership(name)));
    tests.addAll(scope.compile(builder.remainingConditions()));
    this.condition =
        tests.isEmpty() ? ScalarNode.fixed(1, 1) : OperatorNodes.of(ScalarOperator.AND, tests);
    this.body = scope.compile(reduce.body());
    this.memberCost = ScalarCompiler.costOf(reduce.operands());
    this.ownRanges =
        reduce.names().stream()
            .filter(name -> name.sort() == BoundName.Sort.PAST_STATE)
            .map(scope::cursorOf)
            .toArray(NameCursor[]::new);
    this.pipeline = builder.endingIn(addMember);
  }

  /**
   * An aggregate that reads no outer name is evaluated here, in case it is the same at all cuts.
   */
  static ScalarNode of(Scalar.Reduce reduce, ScalarCompiler outer) {
    ScalarNode node = new ReduceNode(reduce, outer.with(reduce.names(), outer.level() + 1));
    if (!Scalars.freeNames(reduce).isEmpty()) {
      return AggregateCache.around(node, reduce, outer);
    }
    node.evaluate();
    return node.isPoint() ? ScalarNode.fixed(node.min(), node.max()) : node;
  }

  @Override
  public void evaluate() {
    total.clear();
    ofAll.clear();
    pipeline.run();
    total.writeTo(this);
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    candidates.proposeAll(ofAll, level);
  }

  private boolean addMember() {
    steps.charge(memberCost);
    condition.evaluate();
    if (condition.isFalse()) {
      return false;
    }
    body.evaluate();
    if (!condition.isPoint() || !body.isPoint()) {
      ofMember.clear();
      condition.proposeSplits(ofMember);
      body.proposeSplits(ofMember);
      if (ofMember.weight(level) > 0) {
        return splitter.inHalves(ofMember, addMember);
      }
      ofAll.proposeAll(ofMember, level);
    }
    long copies = 1;
    for (NameCursor range : ownRanges) {
      copies = saturatedProduct(copies, range.to() - range.from() + 1L);
    }
    total.add(condition.isTrue(), body, copies);
    return reduction == Scalar.Reduction.EXISTS && condition.isTrue();
  }

  /** The members can't be looked up until an outer level has split the case. */
  private boolean giveUpOnMembers(SplitCandidates candidates) {
    ofAll.proposeAll(candidates, level);
    total.addUnknown();
    return true;
  }
}
