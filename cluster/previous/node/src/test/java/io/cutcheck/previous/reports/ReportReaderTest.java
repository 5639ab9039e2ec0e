package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.JobOrigin;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.VerdictPublisher;
import io.cutcheck.query.Report;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportReaderTest {
  private static final CheckId ID = new CheckId("run", "the-suite");

  @Test
  void aRunIsNotMixedWithTheCheckOfItsSuccessor(@TempDir Path folder) throws Exception {
    try (var node = LoneStore.start(folder)) {
      node.store().bind();
      node.catalog().suites().put(ID.name(), "[q]\nquery = 'possibly true'");
      store(node, 1);
      ZnodeTree tree = node.coordination().tree();
      var replaced = new AtomicBoolean();
      InvocationHandler delayed =
          (_, method, arguments) -> {
            if (arguments != null
                && arguments[0].toString().contains(ID.name())
                && !replaced.getAndSet(true)) {
              node.catalog().deleteRun(ID.run());
              store(node, 2);
            }
            return method.invoke(tree, arguments);
          };
      Object slowTree =
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {ZnodeTree.class}, delayed);
      var catalog = new Catalog((ZnodeTree) slowTree, Clock.SYSTEM);
      var reader =
          new ReportReader(
              catalog,
              LoneStore.peers(node.coordination()),
              new VerdictPublisher(catalog, node.store(), new SimpleMeterRegistry()),
              new SuiteCache(catalog),
              null,
              null,
              Clock.SYSTEM);

      assertThat(reader.await(ID, Duration.ZERO)).isEmpty();
      assertThat(reader.await(ID, Duration.ZERO).map(Report::events)).contains(2);
    }
  }

  /** A run with so many events, and a job for a node that has left. */
  private static void store(LoneStore node, int events) throws IOException {
    var record =
        new RunRecord(
            node.keep(ID.run(), "logs " + events),
            List.of(node.self()),
            List.of(),
            1,
            events,
            1,
            true,
            "",
            0,
            events);
    var job = CheckRecord.pending(null, new JobClaim("gone", JobOrigin.UPLOAD, 0, null));
    Catalog catalog = node.catalog();
    assertThat(catalog.change(catalog.runs().read(ID.run())).put(record).add(ID, job).commit())
        .isTrue();
  }
}
