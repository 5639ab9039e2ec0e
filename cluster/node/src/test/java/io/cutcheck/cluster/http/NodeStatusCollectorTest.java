package io.cutcheck.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.LoneServer;
import io.cutcheck.cluster.Neighbour;
import io.cutcheck.cluster.StoredRuns;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code /v1/cluster} says when nodes, or the links to them, are bad. */
class NodeStatusCollectorTest {
  private final List<Neighbour> nodes = new ArrayList<>();
  private final Catalog catalog = new MemoryCatalog();
  @TempDir private Path folder;
  private LoneServer founder;

  @BeforeEach
  void start() throws IOException {
    founder = LoneServer.start(folder);
    // The node that runs ZooKeeper is a member too, and needs a port to be asked on.
    nodes.add(new Neighbour(founder, catalog, folder));
    add(3);
  }

  @AfterEach
  void stop() throws IOException {
    for (Neighbour node : nodes.reversed()) {
      node.close();
    }
  }

  @Test
  void aNodeThatIsCutOffFromTheAskedOneIsHeardThroughAnother() throws IOException {
    store(0, 1, 2);
    nodes.get(2).lose(1);
    JsonNode answer = ask();
    assertThat(answer.findValuesAsText("answers")).containsOnly("true");
    assertThat(answer.at("/replicas/under_replicated").asInt(-1)).isZero();
  }

  @Test
  void aNodeThatNeverAnswersIsNotWaitedForNorTakenToBeSound() throws IOException {
    store(0, 1, 2);
    nodes.get(3).onCall(() -> Thread.sleep(Duration.ofMinutes(2)));
    JsonNode answer = ask();
    assertThat(answer.findValuesAsText("answers")).containsOnlyOnce("false");
    assertThat(answer.at("/replicas/unheard").asInt()).isOne();
    assertThat(answer.at("/replicas/under_replicated").asInt()).isOne();
  }

  @Test
  void aRunThatNobodyHoldsIsMissed() throws IOException {
    store();
    assertThat(ask().at("/replicas/under_replicated").asInt()).isOne();
  }

  @Test
  void theGroupOfABadDelegateIsHeardThroughAnother() throws IOException {
    add(30);
    nodes.get(11).lose(Integer.MAX_VALUE); // The groups are pairs: 1 and 2, 3 and 4, and so on.
    // On a starved machine a sound node may miss one survey.
    Eventually.holds("all the others", () -> ask().at("/replicas/unheard").asInt() == 1);
  }

  private void add(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      nodes.add(new Neighbour(founder, catalog, folder, "n%02d".formatted(nodes.size())));
    }
    for (Neighbour node : nodes) {
      Eventually.holds("the members", () -> node.peers().all().size() == nodes.size());
    }
    Eventually.holds("all to answer", () -> !ask().findValuesAsText("answers").contains("false"));
  }

  private void store(int... replicas) throws IOException {
    for (int replica : replicas) {
      nodes.get(replica).keepRun();
    }
    StoredRuns.add(catalog, "run", 1, null);
  }

  private JsonNode ask() throws IOException {
    var url = nodes.getFirst().peers().self().url().resolve("/v1/cluster").toURL();
    try (InputStream in = url.openStream()) {
      return HttpJson.MAPPER.readTree(in);
    }
  }
}
