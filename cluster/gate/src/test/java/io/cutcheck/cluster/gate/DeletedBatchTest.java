package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.StopBatch;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What pins keep of a deleted batch does not pass for that batch. */
class DeletedBatchTest {
  private final PlayedCatalog played = new PlayedCatalog();

  @Test
  void itsRemainsAreShortUntilARunIsUploaded() throws Exception {
    uploadPassing("kept");
    played.catalog.execute(new Pin(played.now(), "kept", true));
    assertThat(played.add("b", 2, "hn").gate("b", Baseline.NONE)).isOne();

    for (int deletion = 0; deletion < 2; deletion++) {
      played.catalog.execute(new StartOrder(played.now(), OrderRow.Kind.DELETE, "b", null));

      assertThat(played.batches.describe("b", 9).kept()).containsExactly("kept");
      assertThat(played.batches.summary("b", "s", 0).shortfall().message())
          .isEqualTo("it was deleted, and the runs that pins have kept count in no batch");
      assertThat(played.digest("b").gate().exit()).isEqualTo(3);
    }
    played.batches.declare(played.now(), "b", Baseline.NONE, 1);
    assertThat(played.gate("b", PlayedCatalog.MAIN)).isEqualTo(3);

    uploadPassing("new");
    assertThat(played.gate("b", PlayedCatalog.MAIN)).isZero();
  }

  @Test
  void aPinnedRunFillsNoPlaceInTheNextBatchOfItsName() throws Exception {
    uploadPassing("kept");
    pinAndDelete();

    played.batches.declare(played.now(), "b", Baseline.NONE, 2);
    uploadPassing("first");
    assertThat(played.gate("b", Baseline.NONE)).isEqualTo(3);
    uploadPassing("second");
    assertThat(played.gate("b", Baseline.NONE)).isZero();
  }

  @Test
  void theNextBatchOfItsNameIsTheLinesNextNight() throws Exception {
    assertThat(played.night("broken", 10).gate("broken", PlayedCatalog.MAIN)).isOne();
    uploadPassing("kept");
    assertThat(played.night("b", 10).gate("b", PlayedCatalog.MAIN)).isZero();
    assertThat(played.night("fixed", 0).gate("fixed", PlayedCatalog.MAIN)).isZero();
    pinAndDelete();

    uploadPassing("new");
    assertThat(played.night("b", 10).gate("b", PlayedCatalog.MAIN)).isOne();
  }

  @Test
  void theNextBatchOfItsNameIsNotStopped() throws Exception {
    uploadPassing("kept");
    played.catalog.execute(new StopBatch(played.now(), "b"));
    pinAndDelete();

    uploadPassing("new");
    assertThat(played.gate("b", Baseline.NONE)).isZero();
  }

  @Test
  void theNextBatchOfItsNameIsNotBoundToTheOldOnesDraft() throws Exception {
    played.use(PlayedCatalog.SUITE.replace("p.y", "p.z"));
    played.add("b", 1, "nn");
    assertThat(uploadPassing("kept")).contains("draft");
    pinAndDelete();

    assertThat(List.of(uploadPassing("first"), uploadPassing("second"))).containsOnly("s@v1");
  }

  @Test
  void aPinnedRunExcusesNothingThroughSince() throws Exception {
    upload("kept", "hn", PlayedCatalog.failures("hn"));
    pinAndDelete();
    uploadPassing("new");
    played.add("trial", 1, "hn");
    assertThat(played.gate("trial", new Baseline(null, null, "b"))).isOne();
  }

  @Test
  void aPinnedRunMeetsNoSometimes() throws Exception {
    played.use(
        "[q]\nquery = 'possibly true'\nexpect = 'sometimes'\n[r]\nquery = 'possibly false'\n");
    played.add("b", 1, "nn");
    upload("kept", "hn", List.of());
    assertThat(played.gate("b", Baseline.NONE)).isZero();
    pinAndDelete();
    played.add("b", 1, "nn");
    assertThat(played.gate("b", Baseline.NONE)).isOne();
    upload("kept", "hn", List.of());
    assertThat(played.gate("b", Baseline.NONE)).as("once it is sent again").isZero();
  }

  @Test
  void theNextBatchOfItsNameDoesNotInheritItsLine() throws Exception {
    assertThat(played.night("broken", 10).gate("broken", PlayedCatalog.MAIN)).isOne();
    uploadPassing("kept");
    assertThat(played.night("b", 10).gate("b", PlayedCatalog.MAIN)).isZero();
    pinAndDelete();
    uploadPassing("new");
    assertThat(played.night("b", 10).gate("b", Baseline.NONE)).isOne();
  }

  private void pinAndDelete() throws Unavailable {
    played.catalog.execute(new Pin(played.now(), "kept", true));
    played.catalog.execute(new StartOrder(played.now(), OrderRow.Kind.DELETE, "b", null));
  }

  /** Returns the version that it was asked. */
  private String uploadPassing(String run) throws Unavailable {
    return upload(run, "nn", List.of());
  }

  private String upload(String run, String statuses, List<Failure> failures) throws Unavailable {
    Blob blob = Sha256.of(new byte[1]);
    var file = new StoredFile(run, blob, List.of(), played.catalog.position());
    var upload =
        new RunUpload(
            played.now(),
            run,
            1,
            0,
            file.whole(),
            new RunFacts(blob, 1, 1, 1, true),
            blob.hash(),
            "2027-01-04T00:00:00Z",
            "b",
            SuiteChoice.of("s"),
            Map.of(),
            Map.of(),
            List.of());
    CheckRow check = played.catalog.execute(new Upload(file, List.of(upload))).getFirst().check();
    var found = new Findings(check.results().withStatuses(statuses), failures, null, Map.of());
    played.catalog.execute(
        new Publish(
            file, List.of(new Publish.Item(check.id(), null, file.whole(), found, List.of()))));
    return check.id().name();
  }
}
