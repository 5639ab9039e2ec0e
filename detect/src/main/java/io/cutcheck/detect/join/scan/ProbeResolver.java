package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.SplitCandidates;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Splits the case until the values that the next stage looks up are single. */
final class ProbeResolver implements Stage {
  private final int level;
  private final ScalarNode[] probes;
  private final CaseSplitter splitter;
  private final SplitCandidates candidates;
  private final Stage again;
  private final Predicate<SplitCandidates> unresolved;
  private final Stage next;

  /**
   * @param filtered puts the conditions known so far before a stage, to drop halves early
   * @param unresolved is told when only an outer level can split further; it returns as a stage
   *     does
   */
  ProbeResolver(
      ScalarCompiler scope,
      List<ScalarNode> probes,
      UnaryOperator<Stage> filtered,
      Predicate<SplitCandidates> unresolved,
      Stage next) {
    this.level = scope.level();
    this.probes = probes.toArray(ScalarNode[]::new);
    this.splitter = new CaseSplitter(scope);
    this.candidates = new SplitCandidates(level);
    this.again = filtered.apply(this);
    this.unresolved = unresolved;
    this.next = next;
  }

  @Override
  public boolean run() {
    for (ScalarNode probe : probes) {
      probe.evaluate();
      if (!probe.isPoint()) {
        candidates.clear();
        probe.proposeSplits(candidates);
        return candidates.weight(level) > 0
            ? splitter.inHalves(candidates, again)
            : unresolved.test(candidates);
      }
    }
    return next.run();
  }
}
