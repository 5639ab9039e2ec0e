package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Does to a run's znode what version 1.0 does. {@code scripts/test-upgrade} uses a real one. */
@Isolated
class MixedVersionsTest {
  private static final String PATH = CatalogPaths.run("r");
  private static final RunAnnotations SAID =
      RunAnnotations.NONE.withTags(Map.of("commit", "abc")).withPinned(true);

  @Test
  void pinsAndTagsOutliveARewriteByAnOldNode() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          catalog.change(catalog.runs().read("r")).put(record(1).with(SAID)).commit();

          ObjectNode stored = stored(catalog);
          stored.remove("annotations");
          catalog.znodes().commit(catalog.znodes().set(PATH, stored, -1));

          assertThat(catalog.runs().read("r").record()).isEqualTo(record(1).with(SAID));
        });
  }

  @Test
  void anOldNodeTakesAPinnedRunForAYoungOneUntilItIsUnpinned() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          catalog.change(catalog.runs().read("r")).put(record(1).with(SAID)).commit();
          assertThat(stored(catalog).path("clock").asLong()).isEqualTo(Long.MAX_VALUE);

          RunEntry run = catalog.runs().read("r");
          catalog.change(run).put(run.record().with(SAID.withPinned(false))).commit();

          assertThat(stored(catalog).path("clock").asLong()).isEqualTo(record(1).clock());
        });
  }

  @Test
  void aRunThatAnOldNodeStoresUnderADeletedNameInheritsNothing() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          catalog.change(catalog.runs().read("r")).put(record(1).with(SAID)).commit();

          ObjectNode other = CatalogJson.MAPPER.valueToTree(record(2));
          other.remove("annotations");
          catalog.znodes().commit(catalog.znodes().set(PATH, other, -1));

          assertThat(catalog.runs().read("r").record()).isEqualTo(record(2));
        });
  }

  private static ObjectNode stored(Catalog catalog) throws Unavailable {
    return catalog.znodes().read(PATH).orElseThrow().as(ObjectNode.class);
  }

  private static RunRecord record(long nonce) {
    return new RunRecord(
        Sha256.of(new byte[1]), List.of("a"), List.of(), 1, 1, 1, true, "", 7, nonce);
  }
}
