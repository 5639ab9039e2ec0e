package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.job.Validate;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.lookup.ListRuns;
import io.cutcheck.cluster.catalog.lookup.RunByName;
import io.cutcheck.cluster.catalog.lookup.RunFilter;
import io.cutcheck.cluster.catalog.lookup.SameRun;
import io.cutcheck.cluster.catalog.node.Leave;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.UploadOrigin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Uploads that are acknowledged before anybody has read their logs. */
class UnvalidatedRunsTest {
  private static final int SEEDS = Integer.getInteger("histories", 150);
  private static final int STEPS = 200;
  private static final String BAD = "bad";
  private static final JsonNode MALFORMED = problems("malformed", "bad");
  private static final JsonNode NO_MEMORY = problems("too_large", "over so many bytes of memory");
  private static final SuiteChoice SUITE = SuiteChoice.of("s");

  private final Client client = new Client();

  @Test
  void noBatchPassesWithAnUploadThatIsUnreadOrBad() {
    int guarded = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var client = new Client();
      var onTheWay = new ArrayList<Command<?>>();
      // By a batch's id, the names of the bad runs that it has acknowledged, and nobody has
      // withdrawn.
      var owed = new TreeMap<Long, Set<String>>();
      for (int step = 0; step < STEPS; step++) {
        onTheWay.add(draw(random, client));
        while (!onTheWay.isEmpty() && random.nextInt(4) > 0) {
          int at = random.nextInt(onTheWay.size());
          play(client, random.nextInt(8) == 0 ? onTheWay.get(at) : onTheWay.remove(at), owed);
        }
        String where = "seed %d, step %d".formatted(seed, step);
        assertThat(client.problems()).as(where).isEmpty();
        for (var batch : owed.entrySet()) {
          for (String run : batch.getValue()) {
            assertThat(client.catalog.<Boolean>inspect(rows -> isHeldUp(rows, batch.getKey(), run)))
                .as("%s: %s", where, run)
                .isTrue();
            guarded++;
          }
        }
      }
    }
    assertThat(guarded).isGreaterThan(SEEDS);
  }

  @Test
  void anUploadThatIsReadAtOnceLeavesWhatOneDoesThatWasReadFirst() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var first = new Client();
      var later = new Client();
      for (int step = 0; step < STEPS / 2; step++) {
        long draw = random.nextLong();
        String run = "r" + random.nextInt(5);
        String batch = "b" + random.nextInt(3);
        boolean isBad = random.nextBoolean();
        if (random.nextInt(3) > 0 || first.stored(run).isPresent()) {
          for (Client each : List.of(first, later)) {
            Command<?> command =
                draw % 9 == 0 ? new Tick(60_000) : CommandHistoriesTest.any(new Random(draw), each);
            each.run(command);
          }
        } else {
          // A rejected upload also binds its suite's name, so it is sent without one.
          SuiteChoice suite = isBad || random.nextBoolean() ? null : SUITE;
          Function<Client, Command<?>> readFirst =
              it -> isBad ? it.reject(run, batch) : it.upload(run, "logs", batch, suite, Map.of());
          first.run(readFirst.apply(first));
          Upload upload = later.upload(run, isBad ? BAD : "logs", batch, suite, Map.of());
          if (later.send(Client.unread(upload, later.now())) == UploadOutcome.Kind.CREATED) {
            later.run(validation(later.stored(run).orElseThrow()));
          } else {
            later.run(readFirst.apply(later));
          }
        }
        assertThat(later.catalog.<List<String>>inspect(PlainCatalog::describe))
            .as("seed %d, step %d", seed, step)
            .isEqualTo(first.catalog.inspect(PlainCatalog::describe));
      }
    }
  }

  @Test
  void aVerdictIsRecordedOnlyWithItsRunsValidation() {
    send("r", "logs", "b", SUITE, null);
    Publish publish = client.publish(client.checks().getFirst(), "nn");
    assertThat(client.run(publish)).containsExactly(Publish.Outcome.NOT_NEEDED);

    publish = client.publish(client.checks().getFirst(), "nn");
    Publish.Item item = publish.reports().getFirst();
    Validation found = validation(client.stored("r").orElseThrow()).validation();
    var both =
        new Publish.Item(
            item.check(), null, item.report(), item.findings(), List.of(), found, null);
    assertThat(client.run(new Publish(publish.file(), List.of(both))))
        .containsExactly(Publish.Outcome.RECORDED);
    assertThat(client.stored("r").orElseThrow().isValidated()).isTrue();
  }

  @Test
  void aRejectionStandsInEveryBatchAndFreesTheName() {
    send("r", BAD, "a", SUITE, null);
    send("r", BAD, "b", null, null);
    read("r");
    assertThat(client.stored("r")).isEmpty();
    assertThat(client.checks()).isEmpty();
    assertThat(rejected()).isPresent();
    assertThat(List.of(rejections("a"), rejections("b"))).containsOnly(List.of("r"));

    send("r", "logs", "a", SUITE, null);
    assertThat(rejections("a")).as("an unread upload mends nothing").containsExactly("r");
    read("r");
    assertThat(rejections("a")).isEmpty();
    assertThat(rejections("b")).containsExactly("r");
  }

  @Test
  void anotherShardsRunOfThatNameMendsNothingThoughItsLogsAreLostMeanwhile() {
    send("r", BAD, "b", SUITE, UploadOrigin.hashed("one", "one/r", "r"));
    read("r");
    var other = UploadOrigin.hashed("two", "two/r", "r");
    send("r", "logs", "b", SUITE, other);
    client.run(new CommandHistoriesTest.Lose(client.stored("r").orElseThrow().logs().file()));
    send("r", "logs", "b", SUITE, other);
    read("r");
    assertThat(rejections("b")).containsExactly("r+again");
  }

  @Test
  void aRunByAnotherPathWaitsUntilItCanBeToldFromTheFirst() {
    send("r", "logs", "b", SUITE, UploadOrigin.hashed("one", "runs/r", "r"));
    var link = UploadOrigin.hashed("one", "runs/r", "latest");
    assertThat(send("latest", "logs", "b", SUITE, link)).isEqualTo(UploadOutcome.Kind.REFUSED);
    read("r");
    assertThat(send("latest", "logs", "b", SUITE, link)).isEqualTo(UploadOutcome.Kind.NEEDS_DIGEST);
    assertThat(client.catalog.inspect(new SameRun("b", link, Client.blob("logs").hash())::read))
        .isEqualTo(client.stored("r"));
  }

  @Test
  void anExpiredFailureIsReplacedOnlyByAValidatedRun() {
    client.run(client.upload("r", "b"));
    client.run(client.publish(client.checks().getFirst(), "hn"));
    client.run(client.upload("pinned", "b"));
    client.run(new Pin(client.now(), "pinned", true));
    client.pass(Client.RETENTION.plusMinutes(1));
    assertThat(send("r", BAD, "b", SUITE, null)).isEqualTo(UploadOutcome.Kind.NEEDS_VALIDATION);
    assertThat(client.stored("r")).isEmpty();
  }

  @Test
  void aRunWhoseUploadWaitsIsShownToNobodyUntilAClientIsToldOfIt() {
    client.run(client.upload("other", "b"));
    Upload upload = client.upload("r", BAD, "b", SUITE, Map.of("k", "v"));
    client.run(Client.unread(upload, client.now(), false));
    assertThat(client.problems()).isEmpty();
    assertThat(client.catalog.inspect(new RunByName("r")::read)).isEmpty();
    assertThat(client.run(new Pin(client.now(), "r", true))).isFalse();
    assertThat(listed(null, Map.of())).isEqualTo(listed("b", Map.of())).containsExactly("other");
    assertThat(listed(null, Map.of("k", "v"))).isEmpty();

    send("r", BAD, "b", SUITE, null);
    assertThat(client.problems()).isEmpty();
    assertThat(listed("b", Map.of("k", "v"))).containsExactly("r");
  }

  private List<String> listed(String batch, Map<String, String> tags) {
    var filter = new RunFilter(batch, Prefixes.ANY, tags, null);
    ListRuns.Page page = client.catalog.inspect(new ListRuns(filter, "", 9, false, true)::read);
    assertThat(page.count()).isEqualTo(page.names().size());
    return page.names();
  }

  @Test
  void aRunIsTooLargeOnlyIfItIsForEveryNode() {
    var large = new NodeLimits(10, 10, 10, 10, 5000);
    client.run(new NodeLimits.Announce("n1", Client.LIMITS));
    client.run(new NodeLimits.Announce("n2", large));
    client.run(new Leave("n2", 1));
    send("r", "logs", "b", SUITE, null);
    CheckId job = client.checks().getFirst().id();
    client.run(
        new Validate(Validation.rejected(job, Client.blob("logs"), NO_MEMORY, Client.LIMITS)));
    RunFacts facts = client.stored("r").orElseThrow().facts();
    assertThat(facts.leastMemoryBytes()).isEqualTo(1001);
    assertThat(facts.unvalidated().limits()).isEqualTo(large);

    client.run(new Validate(Validation.rejected(job, Client.blob("logs"), NO_MEMORY, large)));
    assertThat(rejections("b")).containsExactly("r");
  }

  @Test
  void aValidationWaitsInTheLineOfItsRunsBatch() {
    send("r", "logs", "b", null, null);
    assertThat(client.checks()).singleElement().extracting(it -> it.claim().line()).isEqualTo("b");
  }

  @Test
  void aFaultyRunThatASmallMachineHasReadInPartGetsTheRejectionOfALargerOne() {
    var large = new NodeLimits(10, 10, 10, 10, 5000);
    client.run(new NodeLimits.Announce("n1", large));
    send("r", BAD, "b", SUITE, null);
    CheckId job = client.checks().getFirst().id();
    JsonNode inPart =
        JsonNodeFactory.instance.arrayNode().add(MALFORMED.get(0)).add(NO_MEMORY.get(0));

    client.run(new Validate(Validation.rejected(job, Client.blob(BAD), inPart, Client.LIMITS)));
    assertThat(rejections("b")).isEmpty();
    assertThat(client.stored("r").orElseThrow().facts().leastMemoryBytes()).isEqualTo(1001);

    client.run(new Validate(Validation.rejected(job, Client.blob(BAD), MALFORMED, large)));
    assertThat(rejected().orElseThrow().problems()).isEqualTo(MALFORMED);
  }

  /** As after a restore, which gives the same ids out again. */
  @Test
  void whatWasFoundOfANamesakeNeitherRejectsARunNorDecidesItsCheck() {
    send("r", "logs", "b", SUITE, null);
    CheckId job = client.checks().getFirst().id();
    var rejection =
        new Validate(Validation.rejected(job, Client.blob(BAD), MALFORMED, Client.LIMITS));
    client.run(rejection);
    assertThat(rejections("b")).isEmpty();
    read("r");
    client.run(rejection);
    assertThat(client.alarms()).isEmpty();

    JobInputs own =
        client.catalog.inspect(
            rows ->
                JobInputs.of(
                    rows,
                    RunTable.RUNS.get(rows, "r").orElseThrow(),
                    CheckTable.get(rows, job).orElseThrow()));
    assertThat(publish(new JobInputs(Client.blob(BAD), own.questions())))
        .containsExactly(Publish.Outcome.NOT_NEEDED);
    assertThat(publish(new JobInputs(own.tar(), "another text's")))
        .containsExactly(Publish.Outcome.NOT_NEEDED);
    assertThat(publish(own)).containsExactly(Publish.Outcome.RECORDED);
  }

  private List<Publish.Outcome> publish(JobInputs inputs) {
    Publish publish = client.publish(client.checks().getFirst(), "nn");
    Publish.Item item = publish.reports().getFirst();
    var named =
        new Publish.Item(
            item.check(), null, item.report(), item.findings(), List.of(), null, inputs);
    return client.run(new Publish(publish.file(), List.of(named)));
  }

  @Test
  void aRunThatIsFoundBothValidAndNotRaisesTheAlarm() {
    send("r", "logs", "b", SUITE, null);
    read("r");
    client.run(
        new Validate(
            Validation.rejected(
                client.checks().getFirst().id(), Client.blob("logs"), MALFORMED, Client.LIMITS)));
    assertThat(client.alarms()).hasSize(1);
  }

  @Test
  void whyARunWasRejectedIsForgottenInTime() {
    send("r", BAD, null, null, null);
    read("r");
    client.pass(Duration.ofMinutes(59));
    assertThat(rejected()).isPresent();
    client.pass(Duration.ofMinutes(2));
    assertThat(rejected()).isEmpty();
  }

  @Test
  void aRejectionIsNotThatOfALaterRunWhichHasGone() {
    send("r", BAD, null, null, null);
    read("r");
    send("r", "logs", null, null, null);
    read("r");
    client.pass(Client.RETENTION.multipliedBy(3));

    assertThat(client.stored("r")).isEmpty();
    assertThat(rejected()).isEmpty();
    var byHash = new RejectedRuns.Acknowledged("r", Client.blob(BAD).hash());
    assertThat(client.catalog.inspect(byHash::read)).isPresent();

    send("r", BAD, null, null, null);
    read("r");
    assertThat(rejected()).isPresent();
  }

  @Test
  void aLateDeletionErasesNoLaterRejection() {
    var late = new DeleteRun(client.now(), "r");
    send("r", BAD, null, null, null);
    read("r");
    CommandHistoriesTest.runUnlessRefused(client, late);

    assertThat(rejected()).isPresent();
  }

  private UploadOutcome.Kind send(
      String run, String logs, String batch, SuiteChoice suite, UploadOrigin origin) {
    return client.send(
        Client.unread(client.upload(run, logs, batch, suite, Map.of()), client.now().from(origin)));
  }

  private void read(String run) {
    client.run(validation(client.stored(run).orElseThrow()));
    assertThat(client.problems()).isEmpty();
  }

  private Optional<RejectedRuns.Entry> rejected() {
    return client.catalog.inspect(new RejectedRuns.Acknowledged("r", null)::read);
  }

  private List<String> rejections(String batch) {
    long id = client.batch(batch).orElseThrow().id();
    return client.catalog.inspect(
        rows -> Rejections.REJECTIONS.values(rows, id).map(Rejection::name).toList());
  }

  private static Command<?> draw(Random random, Client client) {
    List<RunRow> unread =
        client.catalog.inspect(
            rows -> RunTable.RUNS.values(rows).filter(it -> !it.isValidated()).toList());
    int choice = random.nextInt(10);
    if (choice < 2 && !unread.isEmpty()) {
      return validation(unread.get(random.nextInt(unread.size())));
    }
    if (choice < 5) {
      Upload upload =
          client.upload(
              "r" + random.nextInt(5),
              random.nextBoolean() ? BAD : "logs",
              random.nextInt(6) == 0 ? null : "b" + random.nextInt(3),
              random.nextInt(3) == 0 ? null : SUITE,
              Map.of());
      return Client.unread(upload, client.now(), random.nextBoolean());
    }
    return choice == 5
        ? CommandHistoriesTest.fault(random, client)
        : CommandHistoriesTest.any(random, client);
  }

  private static void play(Client client, Command<?> command, Map<Long, Set<String>> owed) {
    if (command instanceof Upload upload) {
      RunUpload run = upload.runs().getFirst();
      if (client.run(upload).getFirst().acknowledges() && run.batch() != null) {
        client
            .batch(run.batch())
            .ifPresent(
                batch -> {
                  Set<String> names = owed.computeIfAbsent(batch.id(), _ -> new TreeSet<>());
                  if (run.receivedHash().equals(Client.blob(BAD).hash())) {
                    names.add(run.run());
                  } else {
                    names.remove(run.run());
                  }
                });
      }
    } else {
      CommandHistoriesTest.runUnlessRefused(client, command);
    }
    if (command instanceof DeleteRun deletion) {
      owed.values().forEach(names -> names.remove(deletion.run()));
    }
    owed.keySet()
        .removeIf(
            id ->
                client.catalog.inspect(
                    rows ->
                        BatchTable.BY_ID
                            .get(rows, id)
                            .flatMap(name -> BatchTable.BATCHES.get(rows, name))
                            .filter(it -> !it.deleted())
                            .isEmpty()));
  }

  /** A pass needs no rejection, and final verdicts from every member. */
  private static boolean isHeldUp(Rows rows, long batch, String run) {
    return Rejections.REJECTIONS.has(rows, batch, run)
        || Rejections.REJECTIONS.has(rows, batch, run + "+again")
        || MemberTable.MEMBERS.has(rows, batch, run)
            && ResultTable.versions(rows, batch).stream()
                .flatMap(version -> ResultTable.RESULTS.get(rows, batch, version, run).stream())
                .noneMatch(result -> result.results().anyFinal());
  }

  private static Validate validation(RunRow run) {
    var job = new CheckId(run.id(), run.name(), "any");
    Blob tar = run.facts().tar();
    return new Validate(
        tar.equals(Client.blob(BAD))
            ? Validation.rejected(job, tar, MALFORMED, Client.LIMITS)
            : Validation.valid(job, new RunFacts(tar, 1, 1, 1, true), tar.hash()));
  }

  private static JsonNode problems(String code, String message) {
    return JsonNodeFactory.instance.arrayNode().add(Rejections.problem(code, message));
  }
}
