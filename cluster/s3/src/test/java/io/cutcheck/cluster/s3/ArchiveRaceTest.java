package io.cutcheck.cluster.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LongestChain;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.testkit.TestS3;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Leaders and rebuilds race on a server that ignores {@code If-None-Match}, and one that doesn't.
 */
class ArchiveRaceTest {
  private static final int RACES = 20;
  private static final int LEADERS = 4;
  private static final int ATTEMPTS = 5;

  private final BackgroundTasks tasks =
      new BackgroundTasks(new ShortSleeps(), Thread.ofVirtual().factory(), new Random(1));
  @TempDir private Path home;
  private Machine server;
  private S3Service service;

  @AfterEach
  void stop() {
    tasks.close();
    if (service != null) {
      service.close();
    }
    if (server != null) {
      server.kill();
    }
  }

  @Test
  void onS3Proxy() throws Exception {
    TestS3 proxy = TestS3.start(Path.of("../.."), home, FreePorts.freeBlock(1));
    server = proxy.server();
    service = new S3Service(Optional.of(proxy.endpoint()));

    assertThat(secondConditionalPutSucceeds()).isTrue();
    leadersFinishTheSameBlocks();
    aRebuildOrAnOldLeaderWins();
  }

  @Test
  void onMinio() throws Exception {
    startMinio();

    assertThat(secondConditionalPutSucceeds()).isFalse();
    leadersFinishTheSameBlocks();
    aRebuildOrAnOldLeaderWins();
    oneOfSeveralBlocksTakesASlot();
  }

  private boolean secondConditionalPutSucceeds() throws IOException {
    assertThat(bucket("probe").putIfAbsent("key", new byte[1])).isTrue();
    return bucket("probe").putIfAbsent("key", new byte[2]);
  }

  /** Each finishes the head, as deposed leaders do beside the new one. */
  private void leadersFinishTheSameBlocks() throws Exception {
    List<LogArchive> leaders = archives("same", LEADERS);
    LogArchive first = leaders.getFirst();
    LogBlock head = null;
    Optional<Snapshot> stored = Optional.empty();
    for (int race = 0; race < RACES; race++) {
      byte[] payload = new byte[race * 1000];
      LogBlock block =
          head == null ? first.found(1, stored, 1, payload) : first.next(head, stored, 1, payload);
      assertThat(race(leaders.stream().map(leader -> () -> confirms(leader, block))))
          .containsOnly(true);
      head = block;
      first.trim(head);
      if (race % 5 == 0) {
        stored = Optional.of(first.store(head.id(), 1, Optional.empty(), out -> out.write(7)));
      }
    }
    assertEndsAt(leaders.getLast(), head);
  }

  private void aRebuildOrAnOldLeaderWins() throws Exception {
    List<LogArchive> both = archives("rebuilt", 2);
    LogArchive leader = both.getFirst();
    LogArchive rebuilder = both.getLast();
    LogBlock head = leader.found(1, Optional.empty(), 1, new byte[0]);
    leader.confirm(head);
    for (int race = 0; race < RACES; race++) {
      LongestChain chain = rebuilder.survey(OptionalLong.empty());
      Snapshot base = rebuilder.store(head.id(), 1, Optional.empty(), out -> out.write(7));
      LogBlock late = leader.next(head, Optional.empty(), 1, new byte[1]);
      Duration lead = Duration.ofMillis(2L * race);
      Future<Boolean> old =
          tasks.submit(
              () -> {
                Clock.SYSTEM.sleep(lead);
                return confirms(leader, late);
              });
      try {
        head = rebuilder.restart(chain, base, 1, new byte[2]);
        assertThat(old.get()).as("confirmed behind a rebuild's back").isFalse();
      } catch (Diverged grown) {
        old.get();
        LongestChain longer = assertEndsAt(rebuilder, late);
        base = rebuilder.store(late.id(), 1, Optional.empty(), out -> out.write(7));
        head = rebuilder.restart(longer, base, 1, new byte[2]);
      }
      leader.confirm(head);
    }
    assertEndsAt(rebuilder, head);
  }

  /** ZooKeeper never lets this happen. Where the condition holds, it is a second guard. */
  private void oneOfSeveralBlocksTakesASlot() throws Exception {
    List<LogArchive> leaders = archives("rivals", LEADERS);
    LogBlock head = leaders.getFirst().found(1, Optional.empty(), 1, new byte[0]);
    leaders.getFirst().confirm(head);
    for (int race = 0; race < RACES; race++) {
      var blocks = new ArrayList<LogBlock>();
      for (LogArchive leader : leaders) {
        blocks.add(leader.next(head, Optional.empty(), 1, new byte[blocks.size()]));
      }
      List<Boolean> won =
          race(leaders.stream().map(l -> () -> confirms(l, blocks.get(leaders.indexOf(l)))));
      assertThat(won).containsOnlyOnce(true);
      head = blocks.get(won.indexOf(true));
    }
    assertEndsAt(leaders.getFirst(), head);
  }

  /** As a leader does, it tries again while the bucket says "not now". */
  private static boolean confirms(LogArchive leader, LogBlock block) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        leader.confirm(block);
        return true;
      } catch (Diverged refused) {
        return false;
      } catch (Unavailable e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private static LongestChain assertEndsAt(LogArchive archive, LogBlock last) throws Exception {
    LongestChain chain = archive.survey(OptionalLong.empty());
    assertThat(chain.doubts()).isEmpty();
    assertThat(chain.last()).contains(last);
    return chain;
  }

  private List<Boolean> race(Stream<Callable<Boolean>> runners) throws Exception {
    var results = new ArrayList<Boolean>();
    for (Future<Boolean> result : runners.map(tasks::submit).toList()) {
      results.add(result.get());
    }
    return results;
  }

  private List<LogArchive> archives(String prefix, int count) throws IOException {
    var archives = new ArrayList<LogArchive>();
    while (archives.size() < count) {
      archives.add(new BucketArchive(bucket(prefix), home.resolve("scratch"), tasks));
    }
    return archives;
  }

  private S3Bucket bucket(String prefix) {
    return service.open(S3Location.parse("s3://store/" + prefix));
  }

  private void startMinio() throws IOException {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(folder -> Path.of(folder, "minio"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(program.isPresent(), "minio is not on the PATH; conda-forge has minio-server");
    Path data = Files.createDirectories(home.resolve("minio/store")).getParent();
    String address = "127.0.0.1:" + FreePorts.freeBlock(1);
    var command =
        List.of(
            program.get().toString(),
            "server",
            "--address=" + address,
            "--certs-dir=" + home.resolve("certs"),
            data.toString());
    server = new Machine(command, data, home.resolve("minio.log"));
    server.start(
        Map.of(
            "MINIO_ROOT_USER",
            System.getenv("AWS_ACCESS_KEY_ID"),
            "MINIO_ROOT_PASSWORD",
            System.getenv("AWS_SECRET_ACCESS_KEY"),
            "MINIO_BROWSER",
            "off",
            "MINIO_UPDATE",
            "off"));
    service = new S3Service(Optional.of(URI.create("http://" + address)));
    Eventually.holds("MinIO", () -> bucket("probe").list("").isEmpty());
  }

  /** So that a rebuild's 20 s of silence take 20 ms. */
  private static final class ShortSleeps implements Clock {
    @Override
    public long nanoTime() {
      return SYSTEM.nanoTime();
    }

    @Override
    public Instant now() {
      return SYSTEM.now();
    }

    @Override
    public void sleep(Duration time) throws InterruptedException {
      SYSTEM.sleep(time.dividedBy(1000));
    }

    @Override
    public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
      return SYSTEM.await(limit, wait);
    }
  }
}
