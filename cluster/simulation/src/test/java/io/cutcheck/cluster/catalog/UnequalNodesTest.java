package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.job.AmendClaim;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.queue.AskCheck;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import java.net.URI;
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

    Client.NODES.forEach(node -> announce(node, 0));
    announce("large", 1);
  }

  private void announce(String node, long memoryBytes) {
    client.run(new NodeLimits.Announce(node, new NodeLimits(9, 9, 9, 9, memoryBytes)));
  }

  private JobClaim claim() {
    return client.checks().getFirst().claim();
  }

  private void fail(String failure, long memoryBytes) {
    CheckRow check = client.checks().getFirst();
    client.run(new AmendClaim(check.id(), claim(), claim().withAttempts(6, failure), memoryBytes));
  }

  private long neededBytes() {
    return client.stored("r").orElseThrow().facts().leastMemoryBytes();
  }

  @Test
  void whatHasFailedOnANodeThatIsTooSmallDoesNotCount() {
    fail("out of memory", 0);

    assertThat(claim().isSetAside()).isFalse();
  }

  /** Its trace takes one byte, and 3.0 did not count what reading it takes. */
  @ParameterizedTest
  @CsvSource({"4, true", "1000, false"})
  void aRunOfVersion3ThatKeepsFailingMovesToALargerNodeUnlessItIsTiny(long limit, boolean moves) {
    Client.NODES.forEach(node -> announce(node, limit));
    announce("large", 4 * limit);

    fail("out of memory", limit);
    assertThat(claim().isSetAside()).isEqualTo(!moves);
    assertThat(neededBytes() > limit).isEqualTo(moves);

    client.run(new CancelCheck(client.now(), "r", "s"));
    client.run(new AskCheck(client.now(), "r", "s"));
    assertThat(neededBytes() > limit).as("its next job").isEqualTo(moves);
    assertThat(client.problems()).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "q: java.lang.IllegalStateException")
  void killsAndOtherFailuresSayNothingOfItsSize(String failure) {
    Client.NODES.forEach(node -> announce(node, 4));
    announce("large", 16);

    fail(failure, 4);
    assertThat(neededBytes()).isOne();
  }
}
