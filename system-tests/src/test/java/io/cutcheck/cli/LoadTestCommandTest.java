package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.night.NightRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadTestCommandTest {
  @TempDir private static Path scratch;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(scratch.resolve("cluster"), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void sharesAddUpToANightWithEveryRunDecided() throws Exception {
    Ran first = night(1, cluster.servers(), "--share", "1/2", "--json", "--rate", 20);
    Ran second = night(1, cluster.servers(), "--share", "2/2", "--json", "--stream");
    assertThat(NightRecord.parse(first.out()).score().decided()).as(first.err()).isEqualTo(4);
    Path one = Files.writeString(scratch.resolve("1.json"), first.out());
    Path two = Files.writeString(scratch.resolve("2.json"), second.out());

    Ran merged = cutcheck("load-test", "--merge", one, two);
    assertThat(merged.exit()).as(second.err()).isZero();
    assertThat(merged.out()).contains("8 of 8 runs decided", "wrong verdicts: 0");
    assertThat(cutcheck("night", "--merge", one).exit()).as("by its name in 1.0").isEqualTo(4);
  }

  @Test
  void skewedUploadsGetPastADeadServer() {
    Ran night = night(2, "http://127.0.0.1:1," + cluster.servers(), "--skew", .8, "--parallel", 8);
    assertThat(night.out()).as(night.err()).contains("8 of 8 runs decided");
  }

  @Test
  void aVerdictThatDiffersFromTheTruthFailsTheNight() throws Exception {
    Path runs = scratch.resolve("runs");
    assertThat(night(3, cluster.servers(), "--dir", runs, "--prepare").exit()).isZero();
    try (Stream<Path> files = Files.list(runs)) {
      Path truth =
          files.filter(file -> file.toString().endsWith(".json")).findFirst().orElseThrow();
      Files.writeString(truth, "{\"client_holds\": \"held\"}");
    }
    Ran night = night(3, cluster.servers(), "--dir", runs);
    assertThat(night.exit()).as(night.err()).isOne();
    assertThat(night.out()).contains("7 of 8 runs decided", "wrong verdicts: 1");
  }

  private static Ran night(int seed, String servers, Object... more) {
    Stream<Object> usual =
        Stream.of(
            "load-test",
            "--server",
            servers,
            "--seed",
            seed,
            "--runs",
            8,
            "--processes",
            24,
            "--events",
            5_000);
    return cutcheck(Stream.concat(usual, Stream.of(more)).toArray());
  }
}
