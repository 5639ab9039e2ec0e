package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Validate;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.catalog.team.BatchEnds;
import io.cutcheck.cluster.catalog.team.HookEvent;
import io.cutcheck.cluster.catalog.team.HookRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No batch passes with a run that is not validated, or that was then rejected. */
class UnvalidatedMembersTest {
  private static final NodeLimits LIMITS = new NodeLimits(9, 9, 9, 9, 9);
  private static final List<Baseline> BASELINES =
      List.of(
          Baseline.NONE, MAIN, new Baseline(null, "main", null), new Baseline(null, null, "old"));

  /**
   * Every combination of: its baseline, a suite, a cancellation, a declared size, an excused
   * failure.
   */
  @Test
  void whateverElseWouldLetItPass() throws Exception {
    for (int choices = 0; choices < 16 * BASELINES.size(); choices++) {
      Baseline baseline = BASELINES.get(choices / 16);
      var played = new PlayedCatalog();
      played.night("old", 10).gate("old", MAIN);
      played.night("b", (choices & 1) == 0 || baseline.equals(Baseline.NONE) ? 0 : 10);
      if ((choices & 2) != 0) {
        played.batches.declare(played.now(), "b", Baseline.NONE, 20);
      }
      assertThat(exit(played, baseline)).as("without it: %d", choices).isZero();

      RunRow run = upload(played, (choices & 4) == 0 ? null : SuiteChoice.of("s"));
      if ((choices & 8) != 0) {
        played.catalog.execute(new CancelCheck(played.now(), run.name(), "s"));
      }
      assertThat(exit(played, baseline)).as("unvalidated: %d", choices).isNotZero();
      reject(played, run);
      assertThat(exit(played, baseline)).as("rejected: %d", choices).isNotZero();
    }
  }

  @Test
  void noHookHearsOfItsEndBeforeThat() throws Exception {
    var played = new PlayedCatalog();
    played.catalog.execute(
        new HookRow.Create(
            played.now(),
            new HookRow(
                "h",
                URI.create("http://localhost"),
                "json",
                "",
                HookEvent.TYPES,
                Prefixes.ANY,
                null)));
    played.night("b", 0);
    played.batches.declare(played.now(), "b", Baseline.NONE, 21);
    RunRow run = upload(played, null);
    assertThat(played.catalog.read(new BatchEnds(0)).ended()).isEmpty();
    reject(played, run);
    assertThat(played.catalog.read(new BatchEnds(0)).ended()).hasSize(1);
  }

  @Test
  void noCallOnItsBatchShowsARunWhoseUploadStillWaits() throws Exception {
    var played = new PlayedCatalog();
    played.night("b", 0);
    upload(played, SuiteChoice.of("s"), false);

    assertThat(played.batches.describe("b", 100).runs()).hasSize(20);
    assertThat(played.batches.list(Prefixes.ANY, null, null, false, 1).getFirst().runs())
        .isEqualTo(20);
    assertThat(played.batches.verdicts().page("b", "s", null, 100).runs()).hasSize(20);
    assertThat(exit(played, Baseline.NONE)).isNotZero();
    // The other members have no run for an order to count.
    for (var kind : List.of(OrderRow.Kind.CHECK, OrderRow.Kind.CANCEL, OrderRow.Kind.DELETE)) {
      var order = new StartOrder(played.now(), kind, "b", SuiteChoice.of("s"));
      assertThat(played.catalog.execute(order).orElseThrow().tally().done()).isZero();
    }
  }

  private static int exit(PlayedCatalog played, Baseline baseline) throws Exception {
    return played
        .gate(played.now(), "b", new DigestService.Request(baseline, false, false))
        .digest()
        .gate()
        .exit();
  }

  private static RunRow upload(PlayedCatalog played, SuiteChoice suite) throws Unavailable {
    return upload(played, suite, true);
  }

  private static RunRow upload(PlayedCatalog played, SuiteChoice suite, boolean acknowledged)
      throws Unavailable {
    Blob tar = Sha256.of(new byte[1]);
    var file = new StoredFile("unread", tar, List.of(), played.catalog.position());
    var facts =
        RunFacts.guess(tar, 1, new Unvalidated(LIMITS, List.of(), true, false, acknowledged));
    var upload =
        new RunUpload(
            played.now(),
            "unread",
            1,
            0,
            file.whole(),
            facts,
            tar.hash(),
            played.time().toString(),
            "b",
            suite,
            Map.of(),
            Map.of(),
            List.of());
    return played.catalog.execute(new Upload(file, List.of(upload))).getFirst().run();
  }

  private static void reject(PlayedCatalog played, RunRow run) throws Unavailable {
    var problems = JsonNodeFactory.instance.arrayNode().add(Rejections.problem("malformed", "bad"));
    played.catalog.execute(
        new Validate(
            Validation.rejected(
                new CheckId(run.id(), run.name(), "s@v1"), run.facts().tar(), problems, LIMITS)));
  }
}
