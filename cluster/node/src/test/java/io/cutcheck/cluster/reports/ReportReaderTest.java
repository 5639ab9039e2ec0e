package io.cutcheck.cluster.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.StoredRuns;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.lookup.CheckByName.Found;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.queue.AskQuery;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.repair.LostFiles;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedLeadership;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ReportReaderTest {
  private static final String QUESTION = "[query]\nquery = 'possibly true'\n";
  private static final Duration WAIT = Duration.ofMinutes(1);

  @TempDir private Path folder;

  @Test
  void aRunIsNotMixedWithTheCheckOfItsSuccessor() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode node = cluster.start("a", "");
          Catalog catalog = node.catalog();
          ReportReader reader = readerOn(node);
          Found first = checkedRun(catalog, 1);
          Future<Optional<Report>> waiting = node.tasks().submit(() -> reader.await(first, WAIT));
          Future<Optional<Report>> proving =
              node.tasks().submit(() -> reader.awaitWithProofs(first, WAIT, () -> false));
          cluster.clock().sleep(Duration.ofSeconds(1));

          catalog.execute(new DeleteRun(now(catalog), "run"));
          Found second = checkedRun(catalog, 2);
          cluster.clock().sleep(Duration.ofSeconds(3));

          assertThat(waiting.resultNow()).isEmpty();
          assertThat(proving.resultNow()).isEmpty();
          assertThat(reader.find(first.check().id())).isEmpty();
          assertThat(reader.await(second, Duration.ZERO).map(Report::events)).contains(2);
        });
  }

  @Test
  void thoseWhoWaitKeepNobodyFromACheckThatHasEnded() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode node = cluster.start("a", "");
          Catalog catalog = node.catalog();
          ReportReader reader = readerOn(node);
          StoredRuns.add(catalog, "run", 1, null);
          Found endless = reader.find(ask(catalog, QUESTION + "#".repeat(60_000))).orElseThrow();
          CheckId id = ask(catalog, QUESTION);
          catalog.execute(new CancelCheck(now(catalog), "run", id.name()));
          Found ended = reader.find(id).orElseThrow();
          // Each takes eight of the 2,048 places.
          for (int i = 0; i < 256; i++) {
            node.tasks().submit(() -> reader.await(endless, WAIT));
          }
          cluster.clock().sleep(Duration.ofSeconds(1));

          assertThatExceptionOfType(Unavailable.class)
              .isThrownBy(() -> reader.await(endless, WAIT));
          assertThat(reader.await(ended, WAIT)).isPresent();
        });
  }

  @Test
  void whatIsOpenWhenTheLogsAreLostHasFailedAndSaysWhy() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode node = cluster.start("a", "");
          ReportReader reader = readerOn(node);
          Found found = checkedRun(node.catalog(), 1);
          Future<Optional<Report>> waiting = node.tasks().submit(() -> reader.await(found, WAIT));
          cluster.clock().sleep(Duration.ofSeconds(1));

          cluster
              .keepers()
              .catalog()
              .commit(
                  tx -> {
                    LostFiles.lose(tx, found.run().logs().file());
                    return null;
                  });
          cluster.clock().sleep(Duration.ofSeconds(3));

          Verdict verdict = waiting.resultNow().orElseThrow().verdicts().getFirst();
          assertThat(verdict.status()).isEqualTo(Status.FAILED);
          assertThat(verdict.toBytes()).asString().contains("upload them again");
        });
  }

  @Test
  void aWaitThatBeganBeforeTheValidationEndsWithTheRunsFigures() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode node = cluster.start("a", "");
          ReportReader reader = readerOn(node);
          Found found = checkedRun(node.catalog(), 400);
          RunRow run = found.run();
          var reading =
              new Unvalidated(new NodeLimits(9, 9, 9, 9, 9), List.of(), false, false, true);
          RunRow unread = run.withLogs(run.logs(), RunFacts.guess(run.facts().tar(), 1, reading));
          Future<Optional<Report>> waiting =
              node.tasks().submit(() -> reader.await(new Found(unread, found.check()), WAIT));
          cluster.clock().sleep(Duration.ofSeconds(1));
          node.catalog().execute(new CancelCheck(now(node.catalog()), "run", "suite"));
          cluster.clock().sleep(Duration.ofSeconds(3));

          assertThat(waiting.resultNow().map(Report::events)).contains(400);
        });
  }

  private ReportReader readerOn(SimulatedNode node) throws IOException {
    var terms = new StoreSettings(1, Duration.ofDays(1), Duration.ZERO, 0);
    var jobs =
        JobServices.create(
            new CheckingSettings(
                1, 1 << 20, 0, Long.MAX_VALUE, Limits.DEFAULT, CheckOptions.DEFAULT),
            new SearchSettings(Duration.ofDays(1), Optional.empty()),
            Processor.SYSTEM,
            node.catalog(),
            node.peers(),
            new SimulatedLeadership(node.tasks().clock()).routeOf(node),
            RunStore.open(
                folder, terms, Optional.empty(), node.catalog(), node.peers(), node.tasks()),
            new SimpleMeterRegistry(),
            node.tasks());
    return new ReportReader(node.catalog(), jobs, null);
  }

  private static Found checkedRun(Catalog catalog, int events) throws Unavailable {
    catalog.execute(new StoreSuite(now(catalog), StoreSuite.Mode.PUT, "suite", QUESTION, 1, 1000));
    UploadOutcome stored = StoredRuns.add(catalog, "run", events, "suite");
    return new Found(stored.run(), stored.check());
  }

  private static CheckId ask(Catalog catalog, String question) throws Unavailable {
    return catalog.execute(new AskQuery(now(catalog), "run", question, 1 << 20)).orElseThrow().id();
  }

  private static Call now(Catalog catalog) throws Unavailable {
    return Call.at(catalog.barrier());
  }
}
