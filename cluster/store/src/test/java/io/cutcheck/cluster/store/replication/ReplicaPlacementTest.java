package io.cutcheck.cluster.store.replication;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
  @Test
  void copiesGoToOtherZonesEvenIfThoseAreSmall() {
    List<Member> nodes =
        IntStream.range(0, 30).mapToObj(i -> node(i, i < 2 ? "small-" + i : "large")).toList();
    for (int run = 0; run < 100; run++) {
      assertThat(twoMore(nodes.getLast(), "r" + run, nodes))
          .containsExactlyInAnyOrder(nodes.get(0), nodes.get(1));
    }
  }

  @Test
  void runsWithSimilarNamesSpreadEvenly() {
    List<Member> nodes = IntStream.range(0, 101).mapToObj(i -> node(i, "")).toList();
    Map<Member, Long> copies =
        IntStream.range(0, 20_000)
            .mapToObj(run -> twoMore(nodes.getFirst(), "night-" + run, nodes))
            .flatMap(List::stream)
            .collect(groupingBy(member -> member, counting()));
    assertThat(copies).hasSize(100).doesNotContainKey(nodes.getFirst());
    assertThat(copies.values()).allMatch(count -> count > 320 && count < 480);
  }

  private static List<Member> twoMore(Member first, String run, List<Member> nodes) {
    return ReplicaPlacement.candidates(List.of(first), Peers.rank(run, nodes)).subList(0, 2);
  }

  private static Member node(int index, String zone) {
    return new Member("node-" + index, 1, URI.create("http://host"), zone, false);
  }
}
