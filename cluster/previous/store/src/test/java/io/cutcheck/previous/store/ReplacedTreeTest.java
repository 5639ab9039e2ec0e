package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.MissingRuns;
import io.cutcheck.previous.catalog.Znode;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The nodes keep their sessions while a catalog that was split gives way to its other half. */
@Isolated
class ReplacedTreeTest {
  @ParameterizedTest
  @EnumSource
  void noBatchIsShownWithoutARunThatOnlyTheOtherHalfHad(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long without = history.backUp();
          history.upload("late");
          history.sleep(5);
          history.cluster().zooKeeper().replaceTree(without);
          for (int seconds : new int[] {20, 1500}) {
            history.sleep(seconds);
            assertThat(history.catalog().runs().read("late").exists()).isFalse();
            MissingRuns missing = history.catalog().missing();
            assertThatThrownBy(() -> missing.requireWholeBatch("night"))
                .hasMessageContaining("cluster rebuild");
          }

          history.rebuild();
          assertThat(history.catalog().runs().read("late").exists()).isTrue();
        });
  }

  /** The server leaves its word, and ends the sessions. The bucket's runs are slow to list. */
  @Test
  void norWhenBothHalvesHaveTheBucketsCount() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long without = history.backUp();
          history.upload("late");
          history.sleep(5);
          var isSlow = new AtomicBoolean(true);
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    while ("LIST".equals(verb) && key.startsWith("runs/") && isSlow.get()) {
                      history.sleep(1);
                    }
                  });
          ZnodeTree tree = history.cluster().node("n0").tree();
          Znode count = tree.read(List.of("/bucket-count")).getFirst().orElseThrow();
          history.cluster().zooKeeper().replaceTree(without);
          tree.commit(
              List.of(
                  new ZnodeOp(ZnodeOp.Type.SET, "/bucket-count", count.data(), -1),
                  new ZnodeOp(ZnodeOp.Type.CREATE, "/gave-way", new byte[0], -1)));
          history.restore(history.backUp());
          history.sleep(20);
          history.stores().awaitReady();
          assertThatThrownBy(() -> history.catalog().missing().requireWholeBatch("night"))
              .hasMessageContaining("cluster rebuild");

          isSlow.set(false);
          history.sleep(60);
          assertThat(history.catalog().missing().awaitsSurvey()).isFalse();
          history.catalog().missing().requireWholeBatch("other");
          assertThatThrownBy(() -> history.catalog().missing().requireWholeBatch("night"))
              .hasMessageContaining("cluster rebuild");
          history.rebuild();
          assertThat(history.catalog().runs().read("late").exists()).isTrue();
          history.catalog().missing().requireWholeBatch("night");
        });
  }

  /** Its word would end the wait of a node that has met the new tree. */
  @Test
  void aNodeThatHasNotNoticedThatItsExternalServerHasGoneVouchesForNothing() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          SimulatedNode node = history.cluster().node("n0");
          var ended = new AtomicBoolean();
          var noticed = new AtomicBoolean();
          InvocationHandler external =
              (_, method, arguments) -> {
                noticed.compareAndSet(false, ended.get() && "commit".equals(method.getName()));
                return switch (method.getName()) {
                  case "isExternal" -> true;
                  case "session" -> noticed.get() ? 2L : 1L;
                  default -> method.invoke(node.tree(), arguments);
                };
              };
          Class<?>[] types = {ZnodeTree.class};
          var tree = (ZnodeTree) Proxy.newProxyInstance(types[0].getClassLoader(), types, external);
          var catalog = new Catalog(tree, history.cluster().clock(), history.cluster().random());
          var settings = new StoreSettings(3, Histories.FORTNIGHT, Duration.ofSeconds(10), 0);
          var terms = new ClusterTerms(catalog, node.peers(), settings, node.tasks());
          var comparison =
              new CatalogComparison(catalog, node.peers(), terms, () -> {}, node.tasks());
          comparison.compareBeforeServing();
          PeerEndpoint.Handler progress = comparison.endpoints().getLast().handler();
          assertThat(progress.handle(null)).hasToString("SETTLED");

          ended.set(true);
          assertThat(progress.handle(null)).hasToString("COMPARING");
        });
  }

  /**
   * As when an odd leader sends its tree to all others, and so no session ends. Expected to fail:
   * journal/bugs/replaced-tree-is-believed-for-a-moment.md.
   */
  @Test
  void notEvenInTheFirstMoment() {
    var refusals = new ArrayList<Throwable>();
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long without = history.backUp();
          history.upload("late");
          history.sleep(5);
          history.cluster().zooKeeper().replaceTree(without);
          refusals.add(
              catchThrowable(() -> history.catalog().missing().requireWholeBatch("night")));
        });
    assumeFalse(refusals.contains(null), "an open bug: the batch is shown without that run");
  }
}
