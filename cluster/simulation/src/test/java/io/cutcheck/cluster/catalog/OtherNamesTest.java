package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.lookup.UploadTargets;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.NameRule;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An expired member counts once, whether it comes back as RUN or as RUN@BATCH. */
class OtherNamesTest {
  private final Client client = new Client();

  static Stream<Arguments> names() {
    return Stream.of("r1", "r".repeat(127), "r@" + "r".repeat(126))
        .flatMap(
            bare ->
                Stream.of(
                    Arguments.of(bare, NameRule.qualified(bare, "b")),
                    Arguments.of(NameRule.qualified(bare, "b"), bare)));
  }

  private void expire(String run, String statuses) {
    client.run(client.upload(run, "b"));
    client.run(client.publish(client.checks().getFirst(), statuses));
    client.run(client.upload("pinned", "logs", "b", null, Map.of()));
    client.run(new Pin(client.now(), "pinned", true));
    client.pass(Client.RETENTION.plusMinutes(1));
    assertThat(counts()).isEqualTo(new BatchRow.Counts(1, 1, 0, 0));
  }

  private BatchRow.Counts counts() {
    assertThat(client.problems()).isEmpty();
    return client.batch("b").orElseThrow().counts();
  }

  @ParameterizedTest
  @MethodSource("names")
  void theSameLogsTakeItsPlaceAndAreAskedWhatItWas(String first, String second) {
    expire(first, "hn");
    client.run(client.upload(second, "logs", "b", null, Map.of()));
    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 0, 0));
    client.run(client.publish(client.checks().getFirst(), "hn"));
    assertThat(
            client.catalog.<List<String>>inspect(
                rows ->
                    ResultTable.RESULTS
                        .values(rows)
                        .map(it -> it.run() + it.results().statuses())
                        .toList()))
        .containsExactly(second + "hn");
  }

  @ParameterizedTest
  @MethodSource("names")
  void otherLogsDoNotHideItsFailure(String first, String second) {
    expire(first, "hn");
    client.run(client.upload(second, "other", "b", null, Map.of()));
    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 1, 0));
  }

  @ParameterizedTest
  @MethodSource("names")
  void aStoredRunUnderBothNamesIsARejectionUntilTheSecondIsDeleted(String first, String second) {
    client.run(client.upload(first, "b"));
    client.run(client.upload(second, "b"));
    client.run(client.upload(first, "b"));
    client.run(client.upload(second, "b"));
    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 1, 0));
    client.run(new DeleteRun(client.now(), second));
    assertThat(counts()).isEqualTo(new BatchRow.Counts(1, 0, 0, 0));
  }

  @Test
  void anUploadThatWasHeldBackWhileItsOtherNameJoinedIsLate() {
    Upload heldBack = client.upload("r1@b", "b");
    client.run(client.upload("r1", "b"));
    assertThat(client.send(heldBack)).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(counts()).isEqualTo(new BatchRow.Counts(1, 0, 0, 0));
  }

  @Test
  void anotherTarThatFailsAsTheExpiredOneDidTakesItsPlace() {
    expire("r", "hn");

    client.run(client.upload("r", "packed anew", "b", null, Map.of()));
    client.run(client.publish(client.checks().getFirst(), "hn"));

    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 0, 0));
  }

  @Test
  void oneThatPassesDoesNot() {
    expire("r", "hn");

    client.run(client.upload("r", "other", "b", null, Map.of()));
    client.run(client.publish(client.checks().getFirst(), "nn"));

    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 1, 0));
  }

  @Test
  void deletingAnExpiredRunTakesItOutOfItsBatch() {
    expire("r", "nn");

    assertThat(client.run(new DeleteRun(client.now(), "r"))).isTrue();

    assertThat(counts()).isEqualTo(new BatchRow.Counts(1, 0, 0, 0));
  }

  @Test
  void deletingALaterRunOfItsNameDoesNotEvenIfRepeated() {
    expire("r", "hn");
    client.run(client.upload("r", "other", "later", null, Map.of()));

    client.run(new DeleteRun(client.now(), "r"));
    client.run(new DeleteRun(client.now(), "r"));

    assertThat(counts()).isEqualTo(new BatchRow.Counts(1, 1, 0, 0));
  }

  @Test
  void aPinnedRunThatTakesItsPlaceKeepsItsOwnVerdicts() {
    client.run(client.upload("r", "b"));
    client.run(client.publish(client.checks().getFirst(), "hh"));
    client.run(new Pin(client.now(), "r", true));
    client.run(client.order(OrderRow.Kind.DELETE, "b"));
    client.run(client.upload("r@b", "fixed", "b", SuiteChoice.of("s"), Map.of()));
    client.run(client.publish(client.checks().getLast(), "nn"));
    client.pass(Client.RETENTION.plusMinutes(1));

    client.run(client.upload("r", "logs", "b", null, Map.of()));

    assertThat(
            client.catalog.<List<ResultRow>>inspect(
                rows -> ResultTable.RESULTS.values(rows).toList()))
        .map(it -> it.run() + " " + it.results().statuses())
        .containsExactly("r hh");
  }

  @Test
  void otherLogsDoNotAnswerForARunThatExpiredUnasked() {
    expire("r", "nn");
    client.run(client.edit("second"));
    client.run(new StartOrder(client.now(), OrderRow.Kind.CHECK, "b", SuiteChoice.of("s@v2")));
    client.run(client.upload("r", "other", "b", SuiteChoice.of("s@v2"), Map.of()));
    client.checks().forEach(check -> client.run(client.publish(check, "nn")));

    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 1, 0));
  }

  @Test
  void itsOwnLogsDoInAnyTar() {
    expire("r", "nn");
    client.run(client.edit("second"));
    client.run(new StartOrder(client.now(), OrderRow.Kind.CHECK, "b", SuiteChoice.of("s@v2")));
    client.run(client.upload("r", "logs" + Client.ANEW, "b", SuiteChoice.of("s@v2"), Map.of()));

    assertThat(counts()).isEqualTo(new BatchRow.Counts(2, 0, 0, 0));
  }

  @Test
  void aRunThatIsInAllTheBatchesThatItMayBeGetsItsOtherName() {
    for (int night = 0; night < 100; night++) {
      client.run(client.upload("r", "n" + night));
    }

    assertThat(
            Stream.of("n7", "b")
                .map(
                    batch ->
                        client
                            .catalog
                            .inspect(
                                new UploadTargets(List.of("r"), batch, null, true, Map.of())::read)
                            .places()
                            .getFirst()
                            .forTar(Client.blob("logs").hash())
                            .name()))
        .containsExactly("r", "r@b");
  }
}
