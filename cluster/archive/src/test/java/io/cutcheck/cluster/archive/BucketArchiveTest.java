package io.cutcheck.cluster.archive;

import static io.cutcheck.cluster.simulation.SimulatedCluster.play;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.MemoryBucket;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive in a bucket, whether or not that honours {@code If-None-Match}. */
@Isolated
class BucketArchiveTest {
  private static final OptionalLong ANY = OptionalLong.empty();

  private interface Story {
    void play(ScriptedLeader leader) throws Exception;
  }

  private SimulatedCluster cluster;
  private MemoryBucket bucket;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlockCostsOnePutAndOneRoundOfGets(boolean honours) {
    withLeader(
        honours,
        leader -> {
          var verbs = new ArrayList<String>();
          leader.archive =
              open(
                  (verb, _, _) -> {
                    verbs.add(verb);
                    cluster.clock().sleep(Duration.ofMillis(10));
                  });
          leader.write(1);
          verbs.clear();
          long start = cluster.clock().nanoTime();

          leader.write(1);

          assertThat(verbs).containsExactly("PUT", "GET", "GET", "GET");
          assertThat(cluster.clock().since(start)).isEqualTo(Duration.ofMillis(20));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blocksGoOnceTwoLaterSnapshotsAreNamedAndAnOldHeadIsStillNoticed(boolean honours) {
    withLeader(
        honours,
        leader -> {
          ScriptedLeader stale = leader.fork(open());
          leader.write(3).snapshot();
          assertThat(keys("log/")).hasSize(7);
          leader.write(3).snapshot().write(3).snapshot();

          assertThat(keys("log/")).hasSize(5);
          assertThat(keys("rows/")).hasSize(2);
          assertThat(keys("snapshots/")).hasSize(4);
          assertThatThrownBy(() -> requireNothingAfter(stale)).isInstanceOf(Diverged.class);
          assertThatThrownBy(() -> stale.write(1)).isInstanceOf(Diverged.class);
          assertThatThrownBy(() -> open().replay(stale.head.id(), leader.head, _ -> {}))
              .isInstanceOf(MissingBlocks.class);
          assertThat(TestRows.load(open(), leader.head)).isEqualTo(leader.rows);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHeadThatWentBackByOneIsNoticedAndOverwritesNothing(boolean honours) {
    withLeader(
        honours,
        leader -> {
          ScriptedLeader stale = leader.fork(open());
          requireNothingAfter(stale);
          leader.write(1);

          assertThatThrownBy(() -> requireNothingAfter(stale)).isInstanceOf(Diverged.class);
          assertThatThrownBy(() -> stale.write(1)).isInstanceOf(Diverged.class);
          assertThat(open().has(leader.head)).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderFromBeforeARebuildConfirmsNothingAndHarmsNothing(boolean honours) {
    withLeader(
        honours,
        old -> {
          ScriptedLeader next = old.fork(open());
          next.confirm(next.restart(next.archive.survey(ANY), 0));
          next.write(3);

          assertThatThrownBy(() -> old.write(1)).isInstanceOf(Diverged.class);
          assertThatThrownBy(old::snapshot).isInstanceOf(Diverged.class);
          assertFinds(next);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlockConfirmedJustBeforeTheRebuildsMarkIsNotLost(boolean honours) {
    withLeader(
        honours,
        old -> {
          ScriptedLeader next =
              old.fork(
                  open(
                      (verb, key, _) -> {
                        if (verb.equals("PUT") && key.startsWith("generations/")) {
                          old.write(1);
                        }
                      }));
          LongestChain chain = next.archive.survey(ANY);

          assertThatThrownBy(() -> next.restart(chain, 0)).isInstanceOf(Diverged.class);
          assertFinds(old);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateMarkOfAnotherRebuildLosesNothing(boolean honours) {
    withLeader(
        honours,
        old -> {
          var late = new ArrayList<Runnable>();
          ScriptedLeader cutShort =
              old.fork(
                  open(
                      (verb, key, effect) -> {
                        if (verb.equals("PUT") && key.startsWith("generations/")) {
                          late.add(effect);
                          throw new Unavailable("timed out");
                        }
                      }));
          assertThatThrownBy(() -> cutShort.restart(cutShort.archive.survey(ANY), 0))
              .hasMessage("timed out");
          ScriptedLeader next = old.fork(open());
          next.confirm(next.restart(next.archive.survey(ANY), 0));
          next.write(3);

          late.forEach(Runnable::run);

          assertFinds(next);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBucketThatIsStillWrittenIsNotTakenOver(boolean honours) {
    withLeader(
        honours,
        leader -> {
          cluster.clients().repeat("ticks", Duration.ofSeconds(19), () -> leader.write(1));
          cluster.clock().sleep(Duration.ofMillis(1));

          assertThatThrownBy(() -> open().survey(ANY)).hasMessageContaining("still writing");
          assertThat(keys("generations/")).hasSize(1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptyOrOldOrForeignBucketIsRefusedAndLeftAlone(boolean honours) {
    withLeader(
        honours,
        leader -> {
          var old = new MemoryBucket(honours);
          old.objects().putAll(bucket.objects());
          leader.write(2);
          var foreign = new MemoryBucket(honours);
          LogArchive theirs = openOn(foreign);
          theirs.confirm(theirs.found(1, Optional.empty(), 1, new byte[0]));

          for (MemoryBucket wrong : List.of(new MemoryBucket(honours), old, foreign)) {
            var before = new TreeMap<>(wrong.objects());
            ScriptedLeader misled = leader.fork(openOn(wrong));
            assertThatThrownBy(() -> requireNothingAfter(misled)).isInstanceOf(Unavailable.class);
            assertThatThrownBy(() -> misled.write(1)).isInstanceOf(Unavailable.class);
            assertThat(openOn(wrong).has(leader.head)).isFalse();
            assertThat(new TreeMap<>(wrong.objects())).isEqualTo(before);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyIsWrittenAtMostOnceASecond(boolean honours) {
    withLeader(
        honours,
        leader -> {
          var puts = new ArrayList<Long>();
          leader.archive =
              open(
                  (verb, _, _) -> {
                    if (verb.equals("PUT") && puts.add(cluster.clock().nanoTime())) {
                      throw new Unavailable("slow down");
                    }
                  });
          LogBlock block = leader.propose();
          for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> leader.confirm(block)).hasMessage("slow down");
          }

          assertThat(puts.stream().map(nanos -> (nanos - puts.getFirst()) / 1_000_000))
              .containsExactly(0L, 1000L, 2000L);
        });
  }

  /** Only the loss of the very last block can't be seen here. What nodes have heard shows that. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterDamageToAnyObjectARebuildFindsAllOrSaysThatItMayNot(boolean deletes) {
    withLeader(
        true,
        leader -> {
          leader.snapshot().write(2).snapshot().write(2).snapshot().write(4);
          String last = keys("log/").getLast();
          for (String key : keys("")) {
            byte[] sound = bucket.objects().remove(key);
            if (!deletes || key.equals(last)) {
              bucket.objects().put(key, Arrays.copyOf(sound, sound.length - 1));
            }

            LongestChain chain = open().survey(ANY);

            if (key.startsWith("log/") && chain.last().filter(leader.head::equals).isEmpty()) {
              assertThat(chain.doubts()).as(key).isNotEmpty();
            } else {
              assertThat(chain.last()).as(key).contains(leader.head);
              assertThat(TestRows.load(open(), chain)).as(key).isEqualTo(leader.rows);
            }
            bucket.objects().put(key, sound);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/", "rows/"})
  void aLostObjectIsNoticedAndPutBehindTwoNewSnapshots(String prefix) {
    withLeader(
        true,
        leader -> {
          leader.snapshot().write(100).snapshot().write(100);
          bucket.objects().remove(keys(prefix).get(keys(prefix).size() * 3 / 4));
          int snapshots = 0;

          for (int minute = 0; minute < 10; minute++) {
            cluster.clock().sleep(Duration.ofMinutes(1));
            leader.write(1).archive.trim(leader.head);
            if (leader.archive.wantsSnapshot(leader.head)) {
              assertThat(leader.archive.isUnderReplicated(leader.head)).isTrue();
              leader.snapshot();
              snapshots++;
            }
          }

          assertThat(snapshots).isEqualTo(2);
          assertFinds(leader);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutBlocksASnapshotIsWhatIsLeft(boolean honours) {
    withLeader(
        honours,
        leader -> {
          leader.snapshot().snapshot();
          keys("log/").forEach(bucket.objects()::remove);

          LongestChain chain = open().survey(ANY);

          assertThat(chain.snapshot()).contains(leader.head.snapshots().getFirst());
          assertThat(chain.last()).isEmpty();
          assertThat(chain.doubts()).isNotEmpty();
        });
  }

  @Test
  void aBlockThatIsListedAndDeniedIsDoubted() {
    withLeader(
        true,
        leader -> {
          String last = keys("log/").getLast();
          byte[] block = bucket.objects().get(last);
          BucketArchive misled =
              open(
                  (verb, _, _) -> {
                    if ("LIST".equals(verb)) {
                      bucket.objects().put(last, block);
                    } else {
                      bucket.objects().remove(last);
                    }
                  });
          assertThat(misled.survey(ANY).doubts()).singleElement().asString().contains(last);
          assertFinds(leader);
        });
  }

  @Test
  void aGatewaysPageInPlaceOfAMissingObjectShowsNoOtherHistory() {
    withLeader(
        true,
        leader -> {
          for (String key :
              List.of(
                  BucketKeys.generation(2),
                  BucketKeys.pointer(1, 2),
                  BucketKeys.block(1, leader.head.position() + 1))) {
            bucket.put(key, "<html>We will be right back</html>".getBytes(UTF_8));
            assertThatThrownBy(() -> requireNothingAfter(leader))
                .isInstanceOf(Unavailable.class)
                .isNotInstanceOf(Diverged.class);
            bucket.delete(key);
          }
          assertFinds(leader.write(1));
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 16", "1, 12", "1, 20", "2, 16"})
  void norDoesOneWrongAnswerForAMark(int generation, int length) {
    withLeader(
        true,
        leader -> {
          String key = BucketKeys.generation(generation);
          byte[] right = bucket.objects().get(key);
          byte[] wrong = Arrays.copyOf(bucket.objects().get(BucketKeys.generation(1)), length);
          wrong[11] ^= 1;
          bucket.objects().put(key, wrong);
          var readings = new AtomicInteger();
          leader.archive =
              open(
                  (verb, asked, _) -> {
                    if (verb.equals("GET") && asked.equals(key) && readings.incrementAndGet() > 1) {
                      bucket.objects().compute(key, (_, _) -> right);
                    }
                  });

          assertThatThrownBy(() -> requireNothingAfter(leader))
              .isInstanceOf(Unavailable.class)
              .isNotInstanceOf(Diverged.class);
          assertFinds(leader.write(1));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLatePutFromBeforeTheHeadWentBackBreaksNoChain(boolean honours) {
    withLeader(
        honours,
        old -> {
          var late = new ArrayList<Runnable>();
          ScriptedLeader cutShort =
              old.fork(
                  open(
                      (verb, key, effect) -> {
                        if ("PUT".equals(verb) && key.startsWith("log/")) {
                          late.add(effect);
                          throw new Unavailable("timed out");
                        }
                      }));
          assertThatThrownBy(() -> cutShort.write(1)).hasMessage("timed out");
          ScriptedLeader next = cutShort.fork(open());
          requireNothingAfter(next);
          next.archive.confirm(next.head);
          next.write(3);

          late.forEach(Runnable::run);

          assertFinds(next);
          List<String> spares = keys("spares/");
          next.snapshot().snapshot();
          assertThat(keys("spares/")).doesNotContainAnyElementsOf(spares);
        });
  }

  private void withLeader(boolean honours, Story story) {
    play(
        0,
        simulated -> {
          cluster = simulated;
          bucket = new MemoryBucket(honours);
          assertThat(open().isBlank(List.of())).isTrue();
          var leader = new ScriptedLeader(open()).write(3);
          assertThat(open().isBlank(List.of())).isFalse();
          story.play(leader);
        });
  }

  private void assertFinds(ScriptedLeader leader) throws Exception {
    LongestChain chain = open().survey(ANY);
    assertThat(chain.doubts()).isEmpty();
    assertThat(TestRows.load(open(), chain)).isEqualTo(leader.rows);
  }

  private List<String> keys(String prefix) {
    return bucket.objects().keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  private BucketArchive open() throws IOException {
    return openOn(bucket);
  }

  private BucketArchive open(MemoryBucket.Gateway gateway) throws IOException {
    return openOn(bucket.through(gateway));
  }

  private BucketArchive openOn(MemoryBucket objects) throws IOException {
    return new BucketArchive(objects, TestDisk.blank().folder(), cluster.clients());
  }

  private static void requireNothingAfter(ScriptedLeader leader) throws Exception {
    leader.archive.requireNothingAfter(leader.head, List.of(), Duration.ZERO);
  }
}
