package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.TreeComparison.Tree;
import org.junit.jupiter.api.Test;

class TreeComparisonTest {
  private final TreeComparison comparison = new TreeComparison();

  @Test
  void aDifferenceCountsOnlyPastAllThatASnapshotCouldHave() {
    comparison.applied(1, false);
    comparison.bound(comparison.unboundedDifference().orElseThrow(), 5);
    comparison.applied(5, false);
    assertThat(comparison.tree()).isNull();
    comparison.applied(6, false);
    assertThat(comparison.tree()).isEqualTo(Tree.OTHER);
    comparison.applied(7, true);
    assertThat(comparison.tree()).isEqualTo(Tree.SAME);
  }

  @Test
  void theBoundOfOneSnapshotIsNotTakenForTheNext() {
    comparison.applied(1, false);
    long first = comparison.unboundedDifference().orElseThrow();
    comparison.forget();
    comparison.applied(8, false);
    comparison.bound(first, 5);
    comparison.applied(9, false);
    assertThat(comparison.tree()).isNull();
  }
}
