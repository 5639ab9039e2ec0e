package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.AskCheck;
import io.cutcheck.cluster.catalog.check.CancelCheck;
import io.cutcheck.cluster.catalog.check.ChangeClaims;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.cluster.Join;
import io.cutcheck.cluster.catalog.cluster.Leave;
import io.cutcheck.cluster.catalog.cluster.NodeLimits;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.net.URI;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The run's replicas are too small for it, and only one other node is not. */
class UnequalNodesTest {
  private static final Join LARGE =
      new Join(new NodeRow("large", 1, URI.create("http://large"), "", true, 1, true));

  private final Client client = new Client();

  @BeforeEach
  void start() {
    client.run(LARGE);
    client.run(client.upload("r", null));
    CheckRow check = client.checks().getFirst();
    client.run(ChangeClaims.of(check, check.claim().withAttempts(5, "out of memory")));
    Client.NODES.forEach(node -> announce(node, 0));
    announce("large", 1);
  }

  private void announce(String node, long memoryBytes) {
    client.run(new NodeLimits.Announce(node, new NodeLimits(9, 9, 9, 9, memoryBytes)));
  }

  private JobClaim claim() {
    return client.checks().getFirst().claim();
  }

  @Test
  void aStrandedJobMovesThereAfreshInsteadOfBeginningAgain() {
    assertThat(
            client.run(
                ChangeClaims.of(
                    client.checks().getFirst(), claim().withAttempts(6, "out of memory"))))
        .isEmpty();

    assertThat(claim().owner()).isEqualTo("large");
    assertThat(claim().isSetAside()).isFalse();
  }

  @Test
  void whateverMovesTheJobItIsThatNodesWhileThatIsUpAndElseNobodys() {
    client.run(new AskCheck(client.now(), "r", "s"));
    var random = new Random(1);
    for (int step = 0; step < 200; step++) {
      CheckRow check = client.checks().getFirst();
      switch (random.nextInt(4)) {
        case 0 -> client.run(new Leave("large", 1));
        case 1 -> client.run(LARGE);
        case 2 ->
            client.run(ChangeClaims.of(check, claim().movedTo("n" + (1 + random.nextInt(3)))));
        default -> {
          client.run(new CancelCheck(client.now(), "r", "s"));
          client.run(new AskCheck(client.now(), "r", "s"));
        }
      }

      boolean isUp = client.catalog.inspect(rows -> NodeRow.isUp(rows, "large"));
      assertThat(claim().owner()).as("step %d", step).isEqualTo(isUp ? "large" : "");
    }
    assertThat(client.problems()).isEmpty();
  }

  /** Its trace takes one byte, and 3.0 did not count what reading it takes. */
  @ParameterizedTest
  @CsvSource({"4, true", "1000, false"})
  void aRunOfVersion3ThatKeepsFailingMovesToALargerNodeUnlessItIsTiny(long limit, boolean moves) {
    Client.NODES.forEach(node -> announce(node, limit));
    announce("large", 4 * limit);

    client.run(
        ChangeClaims.of(client.checks().getFirst(), claim().withAttempts(6, "out of memory")));
    assertThat(claim().isSetAside()).isEqualTo(!moves);
    assertThat("large".equals(claim().owner())).isEqualTo(moves);

    client.run(new CancelCheck(client.now(), "r", "s"));
    client.run(new AskCheck(client.now(), "r", "s"));
    assertThat("large".equals(claim().owner())).as("its next job").isEqualTo(moves);
    assertThat(client.problems()).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "q: java.lang.IllegalStateException")
  void killsAndOtherFailuresSayNothingOfItsSize(String failure) {
    Client.NODES.forEach(node -> announce(node, 4));
    announce("large", 16);

    client.run(ChangeClaims.of(client.checks().getFirst(), claim().withAttempts(6, failure)));
    assertThat(claim().owner()).isNotEqualTo("large");
  }

  @Test
  void aRunThatIsBeyondEveryNodesLimitsIsStillTried() {
    client.run(new AskCheck(client.now(), "r", "s"));
    announce("large", 0);
    client.run(new Leave("large", 1));

    assertThat(claim().owner()).isIn(Client.NODES);
  }

  @Test
  void aNodeThatCouldHoldTheTraceButNotReadItDoesNotGetTheJob() {
    Client.NODES.forEach(node -> announce(node, 2));
    announce("large", 3);
    RunRow run = client.stored("r").orElseThrow();
    var facts = new RunFacts(run.facts().tar(), 1, 1, 1, true, 3);
    client.catalog.commit(tx -> RunTable.put(tx, run, run.withLogs(run.logs(), facts)));

    client.run(new AskCheck(client.now(), "r", "s"));
    assertThat(claim().owner()).isEqualTo("large");
  }
}
