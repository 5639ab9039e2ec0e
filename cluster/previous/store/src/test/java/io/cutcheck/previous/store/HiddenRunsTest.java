package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import io.cutcheck.previous.store.bucket.Bucket;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No rebuild succeeds without a run that the bucket has, however wrong its listings are. */
@Isolated
class HiddenRunsTest {
  @ParameterizedTest
  @ValueSource(strings = {"at once", "checked", "restored", "nodes destroyed", "older version"})
  void aRebuildDoesNotSucceedWithoutARunThatEveryListingLeavesOut(String how) {
    play(
        history -> {
          long before = "restored".equals(how) ? history.backUp() : 0;
          if ("older version".equals(how)) {
            history.bucket().setGateway((_, _, _) -> history.bucket().lose("index/"));
          }
          RunClient run = history.upload("run");
          switch (how) {
            case "checked" -> {
              run.publish();
              history.sleep(700);
            }
            case "nodes destroyed" -> replaceNodes(history);
            case "older version" -> {
              replaceNodes(history);
              history.bucket().setGateway((_, _, _) -> {});
              history.sleep(700);
            }
            default -> {}
          }
          hideRuns(history);
          history.restore(before);
          assertThat(history.stores().rebuild().problems())
              .anyMatch(problem -> problem.contains("runs/run/manifest"));

          history.bucket().mixUpListings(prefix -> prefix);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void aRunThatOnlyTheListingOfAllLeavesOutIsFound() {
    play(
        history -> {
          RunClient run = history.upload("run");
          history.loseCatalog();
          history.bucket().mixUpListings(prefix -> "runs/".equals(prefix) ? "nothing/" : prefix);
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void runsThatWereDeletedOrHaveExpiredNeitherReturnNorHoldItUpAndNorDoesDamage() {
    Histories.play(
        Medium.BUCKET,
        Duration.ofMinutes(2),
        history -> {
          history.upload("expired").publish();
          history.sleep(400);
          history.upload("deleted").delete();
          history.loseCatalog();
          history.rebuild();
          assertThat(history.catalog().runs().names()).isEmpty();

          for (Bucket.ObjectInfo object : bucket(history).list("index/")) {
            bucket(history).put(object.key(), new byte[] {1});
          }
          history.loseCatalog();
          history.rebuild();
          history.upload("later").assertReadable();
        });
  }

  @Test
  void aRunWhoseDeletionIsHiddenTooDoesNotReturn() {
    play(
        history -> {
          history.sleep(10);
          RunClient run = history.upload("run");
          history.catalog().deleteRun("run");
          history.catalog().notes().awaitDeletions();
          history.loseCatalog();
          history.bucket().mixUpListings(prefix -> prefix.replaceFirst("^(runs|notes)/", "no/"));
          history.stores().rebuild(history.cluster().node("n0"), Optional.empty(), true);
          assertThat(run.entry().exists()).isFalse();
        });
  }

  @Test
  void theIndexKeepsEachRunOfManyAndForgetsTheRest() {
    play(
        history -> {
          var uploads = new ArrayList<Future<RunClient>>();
          for (int i = 0; i < 30; i++) {
            String name = "run" + i;
            uploads.add(history.cluster().clients().submit(() -> history.upload(name)));
          }
          for (Future<RunClient> upload : uploads) {
            upload.get();
          }
          for (int i = 0; i < 600; i++) {
            history.upload("brief" + i).delete();
          }
          history.sleep(130);
          assertThat(pagedKeysOfNothing(history)).hasSizeLessThan(100); // Of 600.
          replaceNodes(history);
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          history.sleep(4500);
          assertOnlyTheSearchsVersionsAreLeftOfAllButOneHead(history);

          hideRuns(history);
          history.loseCatalog();
          SimulatedNode last = history.cluster().node("n0");
          List<String> problems =
              history.stores().rebuild(last, Optional.empty(), false).problems();
          for (int i = 0; i < uploads.size(); i++) {
            assertThat(String.join("\n", problems)).contains("runs/run" + i + "/manifest");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"rebuilt", "restored", "older version"})
  void notesAndIssuesThatEveryListingLeavesOutAreFound(String how) {
    play(
        history -> {
          RunClient run = history.upload("run");
          new RunClient(history.cluster(), history.stores(), "other").uploadInto("batch");
          history.sleep(10);
          long before = "restored".equals(how) ? history.backUp() : 0;
          history.sleep(10);
          var rejected = new Rejected("bad", TextNode.valueOf("why"), 0);
          history.catalog().batches().rejectAndCopy("batch", rejected);
          history.catalog().issues().change("suite", "issue.mute", TextNode.valueOf("muted"), 1);
          run.ask();
          if ("older version".equals(how)) {
            history.bucket().lose("index/");
            replaceNodes(history);
            history.sleep(700);
          }
          history.upload("later");
          history.sleep(10);
          history.bucket().mixUpListings(prefix -> prefix.replaceFirst("^(notes|issues)/", "no/"));
          history.bucket().lose("shared-records");
          history.restore(before);
          if (before == 0) {
            history.rebuild();
            run.assertAsAcknowledged();
          } else {
            history.sleep(60);
          }
          assertThat(history.catalog().batches().rejected("batch", List.of())).hasSize(1);
          assertThat(history.catalog().issues().of("suite")).containsKey("issue.mute");
        });
  }

  @Test
  void aRestoredBatchDoesNotPassWithoutARunThatEveryListingLeavesOut() {
    play(
        history -> {
          new RunClient(history.cluster(), history.stores(), "first").uploadInto("batch");
          long before = history.backUp();
          new RunClient(history.cluster(), history.stores(), "run").uploadInto("batch");
          history.sleep(10);
          hideRuns(history);
          history.restore(before);
          history.sleep(60);
          assertThat(history.catalog().missing().awaitsSurvey()).isFalse();
          assertThatThrownBy(() -> history.catalog().missing().requireAllRunsOf("batch"))
              .isInstanceOf(Unavailable.class);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLatePutTakesNoRunOutOfTheIndex(boolean restarted) {
    play(history -> assertThat(outlastsLatePuts(history, 1, restarted)).isTrue());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 9})
  void norDoAnyNumberOfThem(int puts) {
    play(history -> assertThat(outlastsLatePuts(history, puts, false)).isTrue());
  }

  /** Every put of a head lands once more, the earliest last. The first process stored none. */
  @Test
  void norDoThoseOfEarlierProcessesOrThoseThatWereConfirmed() {
    play(
        history -> {
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          var late = new ArrayList<Runnable>();
          var failing = new AtomicBoolean(true);
          history.bucket().lose("index/");
          history
              .bucket()
              .setGateway(
                  (verb, key, effect) -> {
                    if ("PUT".equals(verb) && key.matches("index/(heads|versions)/.*")) {
                      late.add(effect);
                      if (failing.get()) {
                        throw new Unavailable("the request timed out");
                      }
                    }
                  });
          restart(history, () -> {});
          new RunClient(history.cluster(), history.stores(), "failed")
              .tryUploadOn(history.cluster().node("n0"));
          restart(history, () -> failing.set(false));
          history.upload("first");
          history.upload("run");
          restart(history, () -> late.reversed().forEach(Runnable::run));
          assertThat(hiddenManifests(history)).contains("runs/first/manifest", "runs/run/manifest");
        });
  }

  /** Every put that names or claims for nodes lands once more, the earliest last. */
  @Test
  void norDoThoseOfTheListOfNodes() {
    play(
        history -> {
          var late = new ArrayList<Runnable>();
          history
              .bucket()
              .setGateway(
                  (verb, key, effect) -> {
                    if ("PUT".equals(verb) && key.matches("index/(nodes|register/.*)")) {
                      late.add(effect);
                    }
                  });
          history.upload("first");
          stopAll(history);
          history.stores().start("new");
          history.sleep(30);
          history.upload("run");
          stopAll(history);
          late.reversed().forEach(Runnable::run);
          history.stores().start("n0");
          history.sleep(30);
          assertThat(hiddenManifests(history)).contains("runs/first/manifest", "runs/run/manifest");
        });
  }

  /** A node is held up before that put, while one that it has not heard of enrols and writes. */
  @ParameterizedTest
  @ValueSource(strings = {"claim", "closed", "nodes"})
  void aSlowNodeTakesNoOtherOffTheRegister(String part) {
    play(
        history -> {
          stopAll(history);
          history.bucket().lose("index/");
          var isHeld = new AtomicBoolean();
          var isPassed = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if ("PUT".equals(verb)
                        && key.equals("index/register/1-" + part)
                        && !isHeld.getAndSet(true)) {
                      while (!isPassed.get()) {
                        history.sleep(1);
                      }
                    }
                  });
          history.stores().start("n0");
          history.sleep(30);
          Future<?> slow =
              history
                  .cluster()
                  .node("n0")
                  .tasks()
                  .submit(() -> history.catalog().suites().put("other", "text"));
          history.sleep(3);
          assertThat(isHeld).isTrue();
          history.stores().start("new");
          history.sleep(10);
          new RunClient(history.cluster(), history.stores(), "run")
              .tryUploadOn(history.cluster().node("new"));
          history.cluster().node("new").leave();
          isPassed.set(true);
          slow.get();
          restart(history, () -> history.bucket().lose("index/nodes"));
          assertThat(hiddenManifests(history)).contains("runs/run/manifest");
        });
  }

  /** The sweep's deletions land once more, after the node has returned and written. */
  @Test
  void aLateDeletionDoesNotHitANodeThatHasReturned() {
    play(
        history -> {
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          for (int i = 0; i < 10; i++) {
            history.upload("early" + i);
          }
          stopAll(history);
          var late = new ArrayList<Runnable>();
          history
              .bucket()
              .setGateway(
                  (verb, key, effect) -> {
                    if ("DELETE".equals(verb) && key.startsWith("index/")) {
                      late.add(effect);
                    }
                  });
          history.stores().start("n1");
          history.sleep(4500);
          assertThat(late).isNotEmpty();
          stopAll(history);
          history.stores().start("n0");
          history.sleep(30);
          history.upload("run");
          restart(history, () -> late.forEach(Runnable::run));
          assertThat(hiddenManifests(history))
              .contains("runs/early0/manifest", "runs/early9/manifest", "runs/run/manifest");
        });
  }

  /** The other call waits for the same put, or an earlier process has acknowledged it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedCallLeavesItsKeyToAnotherThatStoredTheSame(boolean restarted) {
    play(
        history -> {
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          history.upload("first");
          history.sleep(5);
          Callable<?> store = () -> history.catalog().suites().put("other", "text");
          if (restarted) {
            history.cluster().node("n0").call(store);
            restart(history, () -> {});
          }
          var failing = new AtomicBoolean(true);
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if ("PUT".equals(verb) && "shared-records".equals(key)) {
                      throw new Unavailable("the request timed out");
                    }
                    if ("PUT".equals(verb)
                        && key.startsWith("index/versions/")
                        && failing.getAndSet(false)) {
                      history.cluster().clock().sleep(Duration.ofMillis(1500));
                      throw new Unavailable("the request timed out");
                    }
                  });
          SimulatedNode node = history.cluster().node("n0");
          Future<?> failed = node.tasks().submit(store);
          history.sleep(1);
          if (!restarted) {
            node.call(store);
          }
          assertThatThrownBy(failed::get).hasCauseInstanceOf(Unavailable.class);
          history.upload("later");

          history.bucket().lose("shared-records");
          history.bucket().mixUpListings(prefix -> prefix.replace("issues/", "nothing/"));
          history.loseCatalog();
          history.bucket().setGateway((_, _, _) -> {});
          assertThat(history.stores().rebuild(node, Optional.empty(), false).problems()).isEmpty();
          assertThat(history.catalog().suites().read("other")).contains("text");
        });
  }

  /** The head has gone as if adopted. The first call to see that is slow, and others pass it. */
  @Test
  void aSlowLookAtAHeadThatHasGoneDoesNotSetItsNumberBack() {
    play(
        history -> {
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          history.upload("first");
          history.sleep(5);
          history.bucket().lose("index/versions/");
          history.restore(history.backUp());
          history.sleep(5);
          var slow = new AtomicReference<Thread>();
          var isPassed = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if ("GET".equals(verb)
                        && key.startsWith("index/heads/")
                        && Thread.currentThread().equals(slow.get())) {
                      while (!isPassed.get()) {
                        history.sleep(1);
                      }
                    }
                  });
          Future<?> passed =
              history
                  .cluster()
                  .node("n0")
                  .tasks()
                  .submit(
                      () -> {
                        slow.set(Thread.currentThread());
                        return history.catalog().suites().put("other", "text");
                      });
          history.sleep(3);
          for (int i = 0; i < 8; i++) {
            history.upload("quick" + i);
          }
          isPassed.set(true);
          passed.get();
          history.upload("run");
          restart(history, () -> {});
          assertThat(hiddenManifests(history)).contains("runs/run/manifest");
        });
  }

  @Test
  void oldVersionsOfAHeadGoAndTheLatestIsStillFound() {
    play(
        history -> {
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          for (int round = 0; round < 3; round++) {
            for (int i = 0; i < 25; i++) {
              history.upload("run" + round + "-" + i);
            }
            history.sleep(3800);
            assertThat(bucket(history).list("index/versions/")).hasSizeLessThan(16);
            restart(history, () -> {});
          }
          String problems = hiddenManifests(history);
          for (int i = 0; i < 75; i++) {
            assertThat(problems).contains("runs/run" + i / 25 + "-" + i % 25 + "/manifest");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4500})
  void theHeadsOfAnEarlierVersionAreRead(int seconds) {
    play(
        history -> {
          history.upload("run");
          history.sleep(30);
          Bucket bucket = bucket(history);
          var latest = new TreeMap<String, byte[]>();
          for (Bucket.ObjectInfo version : bucket.list("index/versions/")) {
            String head = version.key().replace("versions", "heads").split("-")[0] + "-3";
            latest.put(head, bucket.get(version.key(), InputStream::readAllBytes).orElseThrow());
          }
          for (var head : latest.entrySet()) {
            bucket.put(head.getKey(), head.getValue());
          }
          history.bucket().lose("index/versions/");
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          hideRuns(history);
          restart(history, () -> {});
          history.sleep(seconds);
          assertThat(hiddenManifests(history)).contains("runs/run/manifest");
        });
  }

  /** What a rebuild complains of when all runs are hidden from listings. */
  static String hiddenManifests(Histories history) throws Exception {
    hideRuns(history);
    history.loseCatalog();
    SimulatedNode node = history.cluster().node("n0");
    return String.join("\n", history.stores().rebuild(node, Optional.empty(), false).problems());
  }

  /** So many puts of a head time out, and land once a later run's node has gone. */
  private static boolean outlastsLatePuts(Histories history, int puts, boolean restarted)
      throws Exception {
    history.cluster().node("n1").leave();
    history.cluster().node("n2").leave();
    history.upload("first");
    history.sleep(5);
    var late = new ArrayList<Runnable>();
    history
        .bucket()
        .setGateway(
            (verb, key, effect) -> {
              if ("PUT".equals(verb)
                  && key.matches("index/(heads|versions)/.*")
                  && late.size() < puts) {
                late.add(effect);
                throw new Unavailable("the request timed out");
              }
            });
    while (late.size() < puts) {
      new RunClient(history.cluster(), history.stores(), "failed" + late.size())
          .tryUploadOn(history.cluster().node("n0"));
    }
    if (restarted) {
      restart(history, () -> {});
    }
    history.upload("run");
    restart(history, () -> late.forEach(Runnable::run));
    hideRuns(history);
    history.loseCatalog();
    return history
        .stores()
        .rebuild(history.cluster().node("n0"), Optional.empty(), false)
        .problems()
        .stream()
        .anyMatch(problem -> problem.contains("runs/run/manifest"));
  }

  private static void restart(Histories history, Runnable meanwhile) throws Exception {
    history.cluster().node("n0").kill();
    meanwhile.run();
    history.stores().start("n0");
    history.sleep(30);
  }

  private static void stopAll(Histories history) throws InterruptedException {
    for (SimulatedNode node : history.cluster().nodes()) {
      node.leave();
    }
  }

  /** The others were adopted. They lose the rest too, to show that nothing rests on them. */
  private static void assertOnlyTheSearchsVersionsAreLeftOfAllButOneHead(Histories history)
      throws Exception {
    Bucket bucket = bucket(history);
    for (Bucket.ObjectInfo adopted : bucket.list("index/adopted/")) {
      String prefix = adopted.key().replace("adopted", "versions") + "-";
      List<Long> left =
          bucket.list(prefix).stream()
              .map(it -> Long.valueOf(it.key().substring(prefix.length())))
              .sorted()
              .toList();
      assertThat(left)
          .allMatch(n -> Long.bitCount(n) == 1 || n == (left.getLast() & -Long.lowestOneBit(n)));
      history.bucket().lose(prefix);
    }
    assertThat(bucket.list("index/versions/").stream().map(it -> it.key().split("-")[0]).distinct())
        .hasSize(1);
  }

  private static void replaceNodes(Histories history) throws Exception {
    for (SimulatedNode node : history.cluster().nodes()) {
      node.kill();
      history.stores().wipe(node.id());
      history.stores().start(node.id());
    }
    history.stores().awaitReady();
  }

  private static void hideRuns(Histories history) {
    history.bucket().mixUpListings(prefix -> prefix.replace("runs/", "nothing/"));
  }

  /** The keys in the index's pages whose objects have gone. Each page must be full. */
  private static List<String> pagedKeysOfNothing(Histories history) throws Exception {
    Bucket bucket = bucket(history);
    var keys = new ArrayList<String>();
    for (Bucket.ObjectInfo page : bucket.list("index/pages/")) {
      byte[] bytes = bucket.get(page.key(), InputStream::readAllBytes).orElseThrow();
      JsonNode paged = RecordCodec.decode(bytes, JsonNode.class).orElseThrow().get("keys");
      assertThat(paged.size()).as("the keys of a page").isGreaterThanOrEqualTo(100);
      paged.forEach(key -> keys.add(key.asText()));
    }
    bucket.list("").forEach(object -> keys.removeIf(object.key()::equals));
    return keys;
  }

  private static Bucket bucket(Histories history) {
    return history.bucket().seenBy(history.cluster().node("n0"));
  }

  private static void play(Histories.Scenario scenario) {
    Histories.play(Medium.BUCKET, Histories.FORTNIGHT, scenario);
  }
}
