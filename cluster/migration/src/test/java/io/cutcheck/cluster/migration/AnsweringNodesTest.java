package io.cutcheck.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.migration.OldRecords.Holder;
import io.cutcheck.cluster.migration.OldRecords.Roster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnsweringNodesTest {
  @TempDir Path folder;

  /** The later two had a fourth node, which was drained. */
  @ParameterizedTest
  @ValueSource(strings = {"d6bdd11-disks", "54240ace-disks", "5939ae0c-disks"})
  void oneOfThreeNodesMayBeSilent(String name) throws Exception {
    try (var fixture = new Fixture(name, folder)) {
      AnsweringNodes quorum = AnsweringNodes.of(fixture.catalog, 3);

      assertThat(quorum.named()).containsExactly("node-0", "node-1", "node-2");
      assertThat(quorum.canDoWithout(List.of("node-1"))).isTrue();
      assertThat(quorum.canDoWithout(List.of("node-1", "node-2"))).isFalse();
    }
  }

  @Test
  void noneMayIfARunHasASingleCopy() throws Exception {
    try (var fixture = new Fixture("d6bdd11-disks", folder)) {
      assertThat(AnsweringNodes.of(fixture.catalog, 1).canDoWithout(List.of("node-1"))).isFalse();

      fixture.edit(OldCatalog.runPath("late"), run -> run.putArray("holders").add("node-0"));
      assertThat(AnsweringNodes.of(fixture.catalog, 3).canDoWithout(List.of("node-1"))).isFalse();
    }
  }

  @Test
  void soMayAllNodesOfOneMachineAmongSeveral() {
    var nodes = new TreeMap<String, Holder>();
    List.of("a1", "a2", "b1", "c1")
        .forEach(node -> nodes.put(node, new Holder(node.substring(0, 1), "HOLDS")));
    var quorum =
        new AnsweringNodes(new TreeSet<>(nodes.keySet()), new Roster(nodes, null, Map.of()), false);

    assertThat(quorum.canDoWithout(List.of("a1", "a2"))).isTrue();
    assertThat(quorum.canDoWithout(List.of("a1", "b1"))).isFalse();
  }
}
