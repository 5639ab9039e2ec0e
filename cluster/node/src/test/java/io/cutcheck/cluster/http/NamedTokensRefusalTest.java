package io.cutcheck.cluster.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.NamedToken;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class NamedTokensRefusalTest {
  @Test
  void withoutACatalogTheRefusalNamesTheTokenThatWorks() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode node = cluster.start("a", "");
          var tokens = new NamedTokens(node.catalog(), cluster.clock());
          cluster.zooKeeper().setDown(true);

          assertThatThrownBy(() -> node.call(() -> tokens.find(NamedToken.PREFIX + "x")))
              .hasStackTraceContaining("admin.token");
        });
  }
}
