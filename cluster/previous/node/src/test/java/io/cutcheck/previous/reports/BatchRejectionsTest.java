package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.query.Suite;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch is never shown with neither a refused upload nor the run that mends it. */
class BatchRejectionsTest {
  private static final String REFUSED = "logs+0123";

  private LoneStore node;
  private Catalog catalog;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void whicheverOfAReadersStepsTheMendingUploadComesBefore() throws Exception {
    var suite = new NamedSuite("s", "s", Suite.parse("[q]\nquery = 'possibly true'"));
    for (int reads = 0; reads < 8; reads++) {
      String one = "summary" + reads;
      BatchSummary summary = BatchSummary.of(mendedAfter(reads, one), one, suite, 10);
      assertThat(summary.runs() + summary.rejected().size()).as(one).isGreaterThan(1);

      String other = "digest" + reads;
      BatchChecks checks = BatchChecks.read(mendedAfter(reads, other), other, suite);
      assertThat(checks.runs().size() + checks.rejected().size()).as(other).isGreaterThan(1);
    }
  }

  @Test
  void aRunThatIsDeletedMeanwhileIsNotCalledUnchecked() throws Exception {
    var suite = new NamedSuite("s", "s", Suite.parse("[q]\nquery = 'possibly true'"));
    store("gone", "batch");
    ZnodeTree tree = node.coordination().tree();
    InvocationHandler deleting =
        (_, method, arguments) -> {
          RunEntry run = catalog.runs().read("gone");
          if (run.exists() && Arrays.deepToString(arguments).contains("gone")) {
            catalog.runs().delete(run);
          }
          return method.invoke(tree, arguments);
        };
    Class<?>[] types = {ZnodeTree.class};
    var own =
        new Catalog(
            (ZnodeTree) Proxy.newProxyInstance(getClass().getClassLoader(), types, deleting),
            Clock.SYSTEM);

    assertThat(BatchSummary.of(own, "batch", suite, 10).unchecked()).isEmpty();
  }

  @Test
  void aBatchWhoseRunIsReplacedMeanwhileIsNotShownWithNeither() throws Exception {
    store("old", "batch");
    Catalog own =
        beforeReading(
            "old",
            () -> {
              store("new", "batch");
              catalog.runs().delete(catalog.runs().read("old"));
            });

    assertThat(BatchChecks.read(own, "batch", suite()).runs()).containsExactly("new");
  }

  @Test
  void norWithTheCheckOfAnotherRunThatHasTakenTheName() throws Exception {
    store("name", "batch");
    Catalog own =
        beforeReading(
            "name",
            () -> {
              catalog.runs().delete(catalog.runs().read("name"));
              store("name", "another");
              var check = new CheckRecord(null, null, null, "n", false);
              RunEntry run = catalog.runs().read("name");
              assertThat(catalog.change(run).add(new CheckId("name", "s"), check).commit())
                  .isTrue();
            });

    assertThat(BatchChecks.read(own, "batch", suite()).runs()).isEmpty();
  }

  private static NamedSuite suite() throws Exception {
    return new NamedSuite("s", "s", Suite.parse("[q]\nquery = 'possibly true'"));
  }

  /** A catalog in which that happens just before anything of the run is first read. */
  private Catalog beforeReading(String run, Executable change) {
    var done = new AtomicBoolean();
    ZnodeTree tree = node.coordination().tree();
    InvocationHandler changing =
        (_, method, arguments) -> {
          if (Arrays.deepToString(arguments).contains("/" + run) && !done.getAndSet(true)) {
            change.execute();
          }
          return method.invoke(tree, arguments);
        };
    Class<?>[] types = {ZnodeTree.class};
    return new Catalog(
        (ZnodeTree) Proxy.newProxyInstance(getClass().getClassLoader(), types, changing),
        Clock.SYSTEM);
  }

  @Test
  void norDoesARejectionOrAWarningExpireBeforeTheBatchsRuns() throws IOException {
    fill("batch");
    catalog.batches().reject("batch", Rejected.ofWarnings("batch-a", List.of("unsealed"), 0));
    catalog.batches().reject("empty", new Rejected(REFUSED, TextNode.valueOf("why"), 0));

    catalog.batches().expire("batch", Long.MAX_VALUE);
    catalog.batches().expire("empty", Long.MAX_VALUE);

    assertThat(catalog.batches().rejected("batch", List.of("batch-a"))).hasSize(1);
    assertThat(catalog.batches().warnings("batch", List.of("batch-a"))).hasSize(1);
    assertThat(catalog.batches().names()).containsExactly("batch");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatComesAgainWhileTheOldOneExpires(boolean afterItHasGone) throws IOException {
    catalog.batches().reject("batch", new Rejected(REFUSED, TextNode.valueOf("why"), 0));
    var again = new Rejected(REFUSED, TextNode.valueOf("why"), 9);
    var done = new AtomicBoolean();
    ZnodeTree tree = node.coordination().tree();
    InvocationHandler refusing =
        (_, method, arguments) -> {
          if (method.getName().equals("commit") && !done.getAndSet(true)) {
            if (afterItHasGone) {
              catalog.batches().expire("batch", 5);
            }
            catalog.batches().reject("batch", again);
          }
          return method.invoke(tree, arguments);
        };
    Class<?>[] types = {ZnodeTree.class};
    var own = (ZnodeTree) Proxy.newProxyInstance(getClass().getClassLoader(), types, refusing);

    new Catalog(own, Clock.SYSTEM).batches().expire("batch", 5);

    assertThat(catalog.batches().rejected("batch", List.of())).containsExactly(again);
  }

  /** A catalog in which the batch has a run and a rejection, until so many calls have been made. */
  private Catalog mendedAfter(int calls, String batch) throws IOException {
    fill(batch);
    var left = new AtomicInteger(-1);
    ZnodeTree tree = node.coordination().tree();
    InvocationHandler mending =
        (_, method, arguments) -> {
          if (left.getAndDecrement() == 0) {
            store(batch + "-b", batch);
            var versions = catalog.batches().rejectionVersions(batch, List.of(REFUSED));
            catalog.batches().forgetRejections(batch, versions);
          }
          return method.invoke(tree, arguments);
        };
    Class<?>[] types = {ZnodeTree.class};
    var own =
        new Catalog(
            (ZnodeTree) Proxy.newProxyInstance(getClass().getClassLoader(), types, mending),
            Clock.SYSTEM);
    left.set(calls);
    return own;
  }

  private void fill(String batch) throws IOException {
    store(batch + "-a", batch);
    catalog.batches().reject(batch, new Rejected(REFUSED, TextNode.valueOf("why"), 0));
  }

  private void store(String name, String batch) throws IOException {
    var record =
        new RunRecord(Sha256.of(new byte[1]), List.of(), List.of(batch), 1, 1, 1, true, "", 0, 1);
    assertThat(catalog.change(catalog.runs().read(name)).put(record).commit()).isTrue();
  }
}
