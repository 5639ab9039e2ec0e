package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run that can't fit a node must be rejected, since a client repeats a 503 without end. */
class SmallHeapTest {
  @TempDir private Path folder;

  @Test
  void smallUploadsThatWouldExhaustTheHeapAreTooLarge() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      cluster.node(0).kill();
      cluster.node(0).start(Map.of("_JAVA_OPTIONS", "-Xms256m -Xmx256m"));
      cluster.awaitReady(0);
      Api api = cluster.api(0);

      byte[] keys = runOf(1100, line -> "{\"m\":" + object(1000 * line, 1) + "}");
      assertThat(api.put("/v1/runs/keys", keys).is(422).text())
          .as("by the count, against three quarters of the heap")
          .contains("too_large", "" + (192 << 20));
      // Values that need all their bits take twice what they are counted as.
      String[] swings = {object(0, 1), object(0, 1L << 60)};
      byte[] values = runOf(14_000, line -> swings[line % 2]);
      assertThat(api.put("/v1/runs/values", values).is(422).text()).contains("too_large");

      Sample.of(folder, "run", 1).upload(api).assertIntact(api);
    }
  }

  /** The JVM's own error may strike any thread. Here it would end the node, whichever it struck. */
  @Test
  void aReaderGivesUpBeforeTheHeapIsFull() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      cluster.node(0).kill();
      cluster
          .node(0)
          .start(Map.of("_JAVA_OPTIONS", "-Xms256m -Xmx256m -XX:+ExitOnOutOfMemoryError"));
      cluster.awaitReady(0);

      String[] swings = {object(0, 1), object(0, 1L << 60)};
      byte[] values = runOf(14_000, line -> swings[line % 2]);
      assertThat(cluster.api(0).put("/v1/runs/values", values).is(422).text())
          .contains("too_large");
    }
  }

  @Test
  void aRunThatFitsSomeNodeIsAcknowledgedWhicheverNodeTakesIt() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3, "--cores", "1");
        var small = cluster.node(2).withFlags("--memory", "8")) {
      cluster.node(2).kill();
      small.start();
      cluster.awaitReady(0, 1, 2);
      byte[] run = runOf(200, line -> "{\"m\":" + object(1000 * line, 1) + "}");

      var statuses =
          IntStream.range(0, 12)
              .boxed()
              .gather(
                  Gatherers.mapConcurrent(
                      12, n -> cluster.api(n % 3).persist("PUT", "/v1/runs/r" + n, run).status()));

      assertThat(statuses).allMatch(status -> status == 200 || status == 201);
    }
  }

  private static String object(int firstKey, long value) {
    return IntStream.range(firstKey, firstKey + 1000)
        .mapToObj(key -> "\"k" + key + "\":" + value)
        .collect(joining(",", "{", "}"));
  }

  /** A tar of one log, whose events set these objects. */
  private static byte[] runOf(int events, IntFunction<String> set) throws Exception {
    var log = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(log, 1)) {
      for (int line = 0; line < events; line++) {
        out.write(("{\"set\":" + set.apply(line) + "}\n").getBytes(UTF_8));
      }
    }
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.ofFiles("run", Map.of("a.jsonl.zst", log.toByteArray())), tar);
    return tar.toByteArray();
  }
}
