package io.cutcheck.cluster.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.trace.EventDigest;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunValidatorTest {
  private static final long MIB = 1 << 20;
  private static final long NODE_BYTES = 1024 * MIB;
  private static final String EVENT = "{\"set\":{\"x\":1,\"y\":2,\"z\":3}}\n";
  private static final RunSource LARGE = logs(EVENT.repeat(2_000_000));

  @TempDir private Path folder;
  private LoneNode node;

  @BeforeEach
  void start() throws IOException {
    node = LoneNode.start(folder);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  /** The reader counts what it may come to hold, and for some runs that is well over the guess. */
  @Test
  void onlyAllTheMemoryCanRejectARunAndOneThatOutgrowsItsGuessIsStillReadOnce() throws Exception {
    long counted = Traces.read(LARGE).readingBytes();
    long overSlack = counted - RunValidator.SLACK_BYTES;
    assertThat(overSlack).as("what makes this run large enough").isGreaterThan(8 * MIB);
    RunRow run = store(LARGE);

    assertThat(read(run, overSlack * 2 / 3, NODE_BYTES).isValid()).isTrue();
    assertThat(read(run, 1, NODE_BYTES))
        .isEqualTo(Validation.underestimated(job(run), run.facts().tar()));
    // The permit of a job with this guess leaves room for others, which may have filled the heap.
    assertThat(read(run, counted / 4, counted / 2))
        .isEqualTo(Validation.underestimated(job(run), run.facts().tar()));
    Validation alone = read(run, counted / 2, counted / 2);
    assertThat(Validation.lacksMemory(alone.problems())).isTrue();
    assertThat(alone.limits().memoryBytes()).isEqualTo(counted / 2);
  }

  @Test
  void validLogsGetTheFactsAndTheDigestOfALocalReading() throws Exception {
    RunSource logs = logs(EVENT.repeat(3));
    Validation found = read(store(logs), 1, NODE_BYTES);
    assertThat(found.facts().events()).isEqualTo(3);
    assertThat(found.digest()).isEqualTo(EventDigest.of(Traces.read(logs)));
  }

  @ParameterizedTest
  @CsvSource({"1, !1", "1, :0", "100000, !1", "100000, :0"})
  void logsThatTheDiskHasChangedAreNeitherBlamedOnTheClientNorJudged(int events, String damage)
      throws Exception {
    RunRow run = store(logs(EVENT.repeat(events)));
    Path file = folder.resolve("store").resolve(run.logs().file());
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replaceFirst(":1", damage), ISO_8859_1);
    assertThatIOException().isThrownBy(() -> read(run, MIB, NODE_BYTES));
  }

  private RunRow store(RunSource logs) throws Exception {
    try (ReceivedUpload tar = node.store().scratch().upload(out -> Traces.writeTar(logs, out))) {
      return node.rows().addRun("run", node.store().storeTrace("run", tar.hashed()));
    }
  }

  private Validation read(RunRow run, long guess, long nodeBytes) throws IOException {
    var how = new Unvalidated(RunValidator.limits(Limits.DEFAULT), List.of(), true, false, false);
    RunRow unread = run.withLogs(run.logs(), RunFacts.guess(run.facts().tar(), guess, how));
    return RunValidator.read(job(run), unread, new TraceLoader(node.store(), nodeBytes, nodeBytes))
        .validation();
  }

  private static CheckId job(RunRow run) {
    return new CheckId(run.id(), run.name(), "s@v1");
  }

  private static RunSource logs(String text) {
    return RunSource.ofLogs("run", Map.of("p.jsonl", text));
  }
}
